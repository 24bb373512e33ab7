package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayDeque;
import java.nio.ByteBuffer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Share;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.CustodyOffer;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.GatewayPeerState;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** The sending side of a round between gateways: offers a whole queue in order, and sends it. */
final class CustodySender {
  /** Offers start small and double, so that a link that soon breaks still carries copies. */
  private static final int FIRST_OFFER_COUNT = 32;

  private final LinkSession session;
  private final NodeParts node;
  private final int roundNumber;
  private final GatewayPeerState peer;
  private final Selection queue;
  private final RecordBuilder record;
  private final IntArrayDeque wantedPositions = new IntArrayDeque();

  /** The positions from here to {@link #offeredCount} are in the open offer. */
  private int answeredCount;

  private int offeredCount;
  private int sentOfferCount;
  private int nextEntryCount = FIRST_OFFER_COUNT;

  CustodySender(LinkSession session, int roundNumber, GatewayPeerState peer, Selection queue) {
    this.session = session;
    this.roundNumber = roundNumber;
    this.peer = peer;
    this.queue = queue;
    node = session.node();
    record = new RecordBuilder(RecordKind.COPIES, session.link());
  }

  boolean isComplete() {
    return answeredCount == queue.getSize() && wantedPositions.isEmpty();
  }

  /** Returns the next offer while copies remain to fill its round trip, and otherwise copies. */
  byte @Nullable [] pollRecord() {
    boolean canOffer = answeredCount == offeredCount && offeredCount < queue.getSize();
    if (canOffer && wantedPositions.size() < nextEntryCount / 2) {
      return createOffer();
    }
    while (!record.isFull() && !wantedPositions.isEmpty()) {
      addCopy(wantedPositions.removeFirst());
    }
    // Every wanted copy may have expired or been vaccinated since its offer.
    byte[] copies = record.poll();
    return copies == null && canOffer ? createOffer() : copies;
  }

  private byte[] createOffer() {
    AddressPrf salt = session.createOfferSalt(roundNumber, sentOfferCount++, true);
    long[] entries = new long[Math.min(nextEntryCount, queue.getSize() - offeredCount)];
    salt.apply(queue.getAddresses(), offeredCount, entries.length, entries, 0);
    for (int i = 0; i < entries.length; i++, offeredCount++) {
      int slot = queue.findSlot(offeredCount);
      int zone = slot == CopyIndex.ABSENT ? 0 : queue.getIndex(offeredCount).getZone(slot);
      entries[i] = CustodyOffer.createEntry(entries[i], zone);
    }
    nextEntryCount = Math.min(CustodyOffer.MAX_ENTRY_COUNT, 2 * nextEntryCount);
    return new CustodyOffer(entries).encode();
  }

  void handleAnswer(ByteBuffer body) {
    if (answeredCount == offeredCount) {
      throw new MalformedDataException("answer without an open offer");
    }
    for (byte answer : Offer.decodeAnswers(body, offeredCount - answeredCount)) {
      int position = answeredCount++;
      long address = queue.getAddresses()[position];
      switch (answer) {
        case CustodyOffer.WANTED -> wantedPositions.addLast(position);
        case CustodyOffer.HELD -> peer.markInFlight(address);
        default -> peer.markDeclined(address);
      }
    }
  }

  /** A count stays here: it is for the phones, and the acknowledgment protects the copy. */
  private void addCopy(int position) {
    CopyIndex index = queue.getIndex(position);
    int slot = queue.findSlot(position);
    byte[] buffer = record.getBuffer();
    int offset = record.getSize() + Batch.COPY_PREFIX_BYTES;
    int length = slot == CopyIndex.ABSENT ? 0 : node.copies().read(index, slot, buffer, offset);
    if (length > 0) {
      Share share = new Share(0, false, index.hasFlag(slot, CopyIndex.URGENT));
      Batch.writeAttributes(buffer, offset, share.encode(node.random()), index.getHint(slot));
      record.addBytes(Batch.COPY_PREFIX_BYTES + length);
      peer.markInFlight(index.getAddress(slot));
      node.receiver().markSent(index, slot);
    }
  }
}
