package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.SaltedLookup;
import org.driftpost.core.carry.Share;
import org.driftpost.core.carry.SlotSet;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.CompactCopies;
import org.driftpost.core.encounter.wire.HintLevels;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/** What follows the claims between two carriers: fetching, offers, copies and vaccines. */
final class PhoneExchange implements Round {
  private final LinkSession session;
  private final NodeParts node;
  private final HandoffReceiver handoffs;
  private final Forwarding forwarding;
  private final Fetcher fetcher;
  private final OfferSender offers;
  private final VaccineSender vaccines;
  private final AddressPrf peerSalt;
  private final SaltedLookup lookup;

  /** The unsent records that answer the peer's offer. */
  private final ArrayDeque<byte[]> answerRecords = new ArrayDeque<>(2);

  private HintLevels offerHints = HintLevels.NONE;
  private int receivedOfferCount;

  /** Announcement bytes minus all other bulk bytes; the kind that is behind goes next. */
  private long announcementLeadBytes;

  /** What both sides have stated. Only two residents can have more than the base. */
  final Revision revision;

  PhoneExchange(
      LinkSession session,
      int roundNumber,
      Role peerRole,
      Forwarding forwarding,
      Revision revision) {
    this.revision = revision;
    this.session = session;
    this.forwarding = forwarding;
    node = session.node();
    handoffs = session.receiver();
    offers = new OfferSender(session, roundNumber, forwarding, revision);
    peerSalt = session.createSalt(roundNumber, false);
    lookup = new SaltedLookup(node.copies(), peerSalt, node.random());
    vaccines =
        new VaccineSender(
            node.copies(),
            forwarding.disclosure().labels(),
            forwarding.getPayloadBudgetBytes(),
            session.link());
    fetcher = new Fetcher(session, roundNumber, peerRole, forwarding, vaccines, lookup, revision);
    if (revision == Revision.EXTENDED) {
      fetcher.passQueried(offers::excludeQueried);
    }
  }

  @Override
  public Revision getRevision() {
    return revision;
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    switch (kind) {
      case RecordKind.OFFER -> handleOffer(OfferFormat.FIXED, body);
      case RecordKind.OFFER_ANSWER -> offers.handleAnswer(OfferFormat.FIXED, body);
      case RecordKind.COMPACT_OFFER,
          RecordKind.COMPACT_ANSWER,
          RecordKind.OFFER_HINTS,
          RecordKind.ANSWER_HINTS ->
          handleCompactRecord(kind, body);
      case RecordKind.COPIES -> handleCopies(Batch.decodeCopies(retainBody(body)));
      case RecordKind.COMPACT_COPIES -> {
        if (revision == Revision.EXTENDED) {
          handleCopies(CompactCopies.decode(body));
        }
      }
      case RecordKind.DECLINED -> offers.handleDeclined(body);
      case RecordKind.BATCH -> handleBatch(Batch.decodeHandoffs(retainBody(body)));
      case RecordKind.REPLY -> handleReply(RecordKind.readBytes(body, body.remaining()));
      case RecordKind.VACCINES -> handleVaccines(RecordKind.readBytes(body, body.remaining()));
      default -> fetcher.handleRecord(kind, body);
    }
  }

  @Override
  public void handleLostRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.COPIES) {
      offers.handleLostCopies(Batch.decodeCopies(body));
    } else if (kind == RecordKind.COMPACT_COPIES) {
      offers.handleLostCopies(CompactCopies.decode(body));
    } else if (kind == RecordKind.BATCH) {
      offers.handleLostCopies(Batch.decodeHandoffs(body));
    }
  }

  /** Any other peer must see what release 0.5.0 would do, which skips these kinds. */
  private void handleCompactRecord(byte kind, ByteBuffer body) {
    if (revision != Revision.EXTENDED) {
      return;
    }
    switch (kind) {
      case RecordKind.OFFER_HINTS -> offerHints = HintLevels.decode(body);
      case RecordKind.ANSWER_HINTS -> offers.handleAnswerHints(HintLevels.decode(body));
      case RecordKind.COMPACT_OFFER -> handleOffer(OfferFormat.COMPACT, body);
      default -> offers.handleAnswer(OfferFormat.COMPACT, body);
    }
  }

  private void handleOffer(OfferFormat format, ByteBuffer body) {
    Offer offer = format.decodeOffer(body);
    if (!answerRecords.isEmpty()) {
      throw new MalformedDataException("offer before the answer to the previous one");
    }
    if (receivedOfferCount == Offer.MAX_COUNT_PER_ROUND) {
      throw new MalformedDataException("more than " + receivedOfferCount + " offers in one round");
    }
    receivedOfferCount++;
    byte[] codes = new byte[offer.values().length];
    if (forwarding.disclosure().carriedCopies()) {
      SaltedLookup.Matches matches = lookup.findMatches(offer.values(), format.valueBits);
      vaccines.addOffered(matches, codes);
      for (Label label : Label.VALUES) {
        mergeHeld(label, matches, format, offer, codes);
      }
      if (format == OfferFormat.COMPACT) {
        answerHints(matches, codes.length);
      }
    }
    answerRecords.add(format.encodeAnswers(codes));
  }

  /** Answers the hint levels of held copies that exceed the offered ones. */
  private void answerHints(SaltedLookup.Matches matches, int entryCount) {
    byte[] offeredLevels = offerHints.expandOffered(entryCount);
    offerHints = HintLevels.NONE;
    byte[] answeredLevels = new byte[entryCount];
    long[] hashes = new long[entryCount];
    for (Label label : Label.VALUES) {
      CopyIndex index = node.copies().getCopies(label);
      int[] slots = matches.getSlots(index);
      for (int i : matches.listPositions(index)) {
        int level = forwarding.getHintLevel(index, slots[i]);
        if (level > Math.max(offeredLevels[i], answeredLevels[i])
            && !index.hasFlag(slots[i], CopyIndex.QUARANTINED)) {
          answeredLevels[i] = (byte) level;
          hashes[i] = peerSalt.apply(index.getAddress(slots[i]));
        }
      }
    }
    byte[] record = HintLevels.encodeAnswered(answeredLevels, entry -> hashes[entry]);
    if (record != null) {
      answerRecords.add(record);
    }
  }

  /** Answers the wanted entries that {@code label} holds, and takes their weight. */
  private void mergeHeld(
      Label label, SaltedLookup.Matches matches, OfferFormat format, Offer offer, byte[] codes) {
    CopyIndex index = node.copies().getCopies(label);
    SlotSet peerCopies = offers.getPeerCopies(label);
    peerCopies.update();
    int[] slots = matches.getSlots(index);
    for (int i : matches.listPositions(index)) {
      if (codes[i] == Offer.WANTED && !index.hasFlag(slots[i], CopyIndex.QUARANTINED)) {
        Share share = Share.decode(offer.shares()[i]);
        if (forwarding.needsOfferedCopy(index, slots[i], share)) {
          continue;
        }
        Share ownShare = forwarding.getShare(index, slots[i]);
        // The plain answer is the shorter one, and the peer already has a flag that it offers.
        boolean atRelay = ownShare.atRelay() && !share.atRelay();
        codes[i] =
            atRelay ? format.createRelayAnswer(peerSalt, index.getAddress(slots[i])) : Offer.HELD;
        forwarding.mergeOffer(index, slots[i], share);
        // A peer that lacks the urgent bit learns it from this node's offer.
        if (share.urgent() || !ownShare.urgent()) {
          peerCopies.add(slots[i]);
        }
      }
    }
  }

  private void handleCopies(Batch batch) {
    applyRecord(batch.buffer().length, () -> handoffs.handleCopies(batch, forwarding));
  }

  private void handleBatch(Batch batch) {
    // Whether a count is admitted depends on the store, and the acknowledgment shows it.
    if (forwarding.disclosure().carriedCopies()) {
      handoffs.handleBatch(batch, forwarding);
    } else {
      handoffs.declineBatch(batch);
      handleCopies(batch);
    }
  }

  private void handleReply(byte[] envelope) {
    if (envelope.length == 0 || Envelope.getLength(envelope[0]) != envelope.length) {
      throw new MalformedDataException(
          "reply of " + envelope.length + " bytes is not one envelope");
    }
    applyRecord(envelope.length, () -> node.receiver().deliverIfOwn(envelope, 0));
  }

  private void handleVaccines(byte[] items) {
    if (items.length % Vaccine.BYTES != 0) {
      throw new MalformedDataException(items.length + " bytes are not whole vaccines");
    }
    applyRecord(
        items.length,
        () -> {
          if (forwarding.disclosure().carriedCopies()) {
            node.receiver().applyVaccines(items);
            return;
          }
          for (int offset = 0; offset < items.length; offset += Vaccine.BYTES) {
            node.receiver().applyUntrustedVaccine(items, offset);
          }
        });
  }

  /** Runs {@code action} now, or with the next batch if the peer may not see the store. */
  private void applyRecord(int recordBytes, Runnable action) {
    if (forwarding.disclosure().carriedCopies()) {
      action.run();
    } else {
      session.deliveries().addRecord(recordBytes, action);
    }
  }

  /** Returns a body that stays valid while it is queued. The link reuses its buffer. */
  private ByteBuffer retainBody(ByteBuffer body) {
    return forwarding.disclosure().carriedCopies()
        ? body
        : ByteBuffer.wrap(RecordKind.readBytes(body, body.remaining()));
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    byte[] record = answerRecords.poll();
    return record != null ? record : fetcher.pollUrgent();
  }

  /**
   * The query follows the side protocols, which it would starve on a slow link. Pages share the
   * airtime evenly with offers, copies and vaccines.
   */
  @Override
  public byte @Nullable [] pollBulk() {
    byte[] query = fetcher.pollQuery();
    if (query != null) {
      return query;
    }
    byte[] record = announcementLeadBytes < 0 ? fetcher.pollPage() : null;
    record = record != null ? record : pollReplication();
    record = record != null ? record : fetcher.pollPage();
    if (record != null) {
      announcementLeadBytes += record[0] == RecordKind.PAGE ? record.length : -record.length;
    }
    return record;
  }

  /** A vaccine is a fourteenth of a copy, and saves one from spreading. */
  private byte @Nullable [] pollReplication() {
    byte[] record = offers.pollOffer();
    record = record != null ? record : vaccines.pollRecord();
    return record != null ? record : offers.pollCopies();
  }

  @Override
  public boolean isComplete() {
    return offers.isComplete() && fetcher.isComplete();
  }
}
