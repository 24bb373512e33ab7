package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayDeque;
import java.nio.ByteBuffer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Forwarding;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/**
 * The giver's side of a round: offers copies in order of value, and sends those that are wanted.
 */
final class OfferSender {
  /** The first offer takes about this long, so that the best copies leave in a short encounter. */
  private static final double FIRST_OFFER_SECONDS = 1;

  private static final int MIN_OFFER_COUNT = 32;

  /** The next offer goes out while this many wanted copies remain, to keep the link busy. */
  private static final int PIPELINE_COUNT = 8;

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final HandoffGiver giver;
  private final Forwarding forwarding;
  private final RandomSource random;
  private final AddressPrf salt;
  private final Selection selection;
  private final RecordBuilder cached;
  private final RecordBuilder counted;

  /** Positions in {@link #selection}. */
  private final IntArrayDeque wanted = new IntArrayDeque();

  /** The shares of the unanswered offer, which ends before {@link #offeredCount}. */
  private float @Nullable [] openShares;

  private int offeredCount;
  private int nextOfferSize;
  private long remainingBytes;

  OfferSender(
      CopyStore copies,
      CopyReceiver receiver,
      HandoffGiver giver,
      Forwarding forwarding,
      RandomSource random,
      AddressPrf salt,
      LinkProperties link) {
    this.copies = copies;
    this.receiver = receiver;
    this.giver = giver;
    this.forwarding = forwarding;
    this.random = random;
    this.salt = salt;
    selection = forwarding.selectOffered();
    remainingBytes = forwarding.getPayloadBudgetBytes();
    cached = new RecordBuilder(RecordKind.COPIES, link);
    counted = new RecordBuilder(RecordKind.BATCH, link);
    nextOfferSize =
        Math.max(
            MIN_OFFER_COUNT, (int) (link.bytesPerSecond() * FIRST_OFFER_SECONDS / Integer.BYTES));
  }

  boolean isComplete() {
    return openShares == null
        && (remainingBytes <= 0 || (offeredCount == selection.getSize() && wanted.isEmpty()));
  }

  byte @Nullable [] pollOffer() {
    if (openShares != null
        || offeredCount == selection.getSize()
        || wanted.size() > PIPELINE_COUNT
        || remainingBytes <= 0) {
      return null;
    }
    int count =
        Math.min(
            selection.getSize() - offeredCount, Math.min(Offer.MAX_ENTRY_COUNT, nextOfferSize));
    // Each offer makes the peer hash all that it holds, so there are few.
    nextOfferSize = Offer.MAX_ENTRY_COUNT;
    long[] hashes = new long[count];
    salt.apply(selection.getAddresses(), offeredCount, count, hashes, 0);
    int[] entries = new int[count];
    float[] shares = new float[count];
    for (int i = 0; i < count; i++, offeredCount++) {
      CopyIndex index = selection.getIndex(offeredCount);
      int slot = selection.findSlot(offeredCount);
      boolean present = slot != CopyIndex.ABSENT;
      shares[i] = present ? forwarding.getShare(index, slot) : 0;
      entries[i] =
          Offer.createEntry(
              hashes[i],
              present && forwarding.isAtRelay(index, slot),
              Weight.encodeCoarse(shares[i], random));
    }
    openShares = shares;
    return new Offer(entries).encode();
  }

  void handleAnswer(ByteBuffer body) {
    float[] shares = openShares;
    if (shares == null) {
      throw new MalformedDataException("answer without an open offer");
    }
    openShares = null;
    byte[] answers = Offer.decodeAnswers(body, shares.length);
    for (int i = 0; i < answers.length; i++) {
      int position = offeredCount - answers.length + i;
      if (answers[i] == Offer.WANTED) {
        wanted.addLast(position);
      } else if (answers[i] != Offer.VACCINATED) {
        CopyIndex index = selection.getIndex(position);
        int slot = selection.findSlot(position);
        if (slot != CopyIndex.ABSENT) {
          forwarding.handlePeerHolds(index, slot, shares[i], answers[i] == Offer.HELD_AT_RELAY);
        }
      }
    }
  }

  /** Returns the next record of wanted copies: handoffs, or cache copies. */
  byte @Nullable [] pollCopies() {
    while (!wanted.isEmpty()
        && remainingBytes > 0
        && !cached.isFull()
        && !counted.isFull()
        && addCopy(wanted.getFirst())) {
      wanted.removeFirst();
    }
    byte[] batch = counted.poll();
    if (batch != null) {
      giver.handleBatchSent();
    }
    return batch != null ? batch : cached.poll();
  }

  /** Returns false if the copy must wait for an open handoff to end. */
  private boolean addCopy(int position) {
    Label label = selection.getLabel(position);
    CopyIndex index = copies.getCopies(label);
    int slot = selection.findSlot(position);
    if (slot == CopyIndex.ABSENT) {
      return true;
    }
    int givenCount =
        Math.min(
            HandoffLedger.MAX_GIVEN_COUNT,
            forwarding.getGivenCount(copies.getAvailableCount(index, slot)));
    if (givenCount > 0 && !giver.canReserve()) {
      return false;
    }
    RecordBuilder record = givenCount > 0 ? counted : cached;
    int prefixBytes = givenCount > 0 ? Batch.HANDOFF_PREFIX_BYTES : Batch.COPY_PREFIX_BYTES;
    byte[] buffer = record.getBuffer();
    int offset = record.getSize() + prefixBytes;
    int length = copies.read(index, slot, buffer, offset);
    if (length == 0) {
      return true;
    }
    float share = forwarding.getShare(index, slot);
    forwarding.handleSent(index, slot, share);
    Batch.writeAttributes(
        buffer,
        offset,
        Weight.encodeCoarse(share, random),
        forwarding.isAtRelay(index, slot),
        index.getHint(slot));
    record.addBytes(prefixBytes + length);
    remainingBytes -= length;
    if (givenCount > 0) {
      buffer[offset - 3] = (byte) givenCount;
      giver.reserve(label, index.getAddress(slot), givenCount);
    }
    receiver.markSent(index, slot);
    return true;
  }
}
