package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.Share;
import org.driftpost.core.crypto.AddressPrf;

/** The two encodings of an {@link Offer} and its answer. */
public enum OfferFormat {
  /** Both lengths depend only on the number of entries. */
  FIXED(RecordKind.OFFER, RecordKind.OFFER_ANSWER, Offer.VALUE_BITS),

  /** A quarter shorter, for {@link Revision#EXTENDED}. See {@link CompactOffer}. */
  COMPACT(RecordKind.COMPACT_OFFER, RecordKind.COMPACT_ANSWER, CompactOffer.VALUE_BITS);

  public final byte offerKind;
  public final byte answerKind;
  public final int valueBits;

  OfferFormat(byte offerKind, byte answerKind, int valueBits) {
    this.offerKind = offerKind;
    this.answerKind = answerKind;
    this.valueBits = valueBits;
  }

  /** Returns the part of a result of {@link Offer#computeValues} that an offer lists. */
  public int truncateValue(int value) {
    return value & ((1 << valueBits) - 1);
  }

  /** Returns the code of {@code share}, whose weight {@code randomByte} rounds. */
  public byte encodeShare(Share share, byte randomByte) {
    byte code = share.encode(randomByte);
    return this == FIXED ? code : CompactOffer.roundToOctave(code, randomByte);
  }

  /** Returns the answer {@link Offer#HELD_AT_RELAY} for {@code address}, with any check bits. */
  public byte createRelayAnswer(AddressPrf salt, long address) {
    return this == FIXED
        ? Offer.HELD_AT_RELAY
        : CompactOffer.createRelayAnswer(salt.apply(address));
  }

  public Offer.Encoded encodeOffer(Offer offer) {
    return this == FIXED ? offer.encode() : CompactOffer.encode(offer);
  }

  /** Decodes what follows the kind byte. */
  public Offer decodeOffer(ByteBuffer body) {
    return this == FIXED ? Offer.decode(body) : CompactOffer.decode(body);
  }

  public byte[] encodeAnswers(byte[] answers) {
    return this == FIXED ? Offer.encodeAnswers(answers) : CompactOffer.encodeAnswers(answers);
  }

  /** Decodes what follows the kind byte, into the order of the entries of {@code offer}. */
  public byte[] decodeAnswers(Offer.Encoded offer, ByteBuffer body) {
    return this == FIXED ? offer.decodeAnswers(body) : CompactOffer.decodeAnswers(offer, body);
  }
}
