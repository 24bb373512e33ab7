package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.CustodyOffer;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.GatewayCustody;
import org.driftpost.core.policy.GatewayPeerState;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a round between gateways: answers offers, stores copies, and reports the
 * outcome of each. A hub has none to report while the copy is in its own custody.
 */
final class CustodyReceiver {
  private static final int MAX_OUTCOME_COUNT = CustodyOffer.MAX_ENTRY_COUNT;

  private final LinkSession session;
  private final NodeParts node;
  private final int roundNumber;
  private final GatewayCustody custody;
  private final GatewayPeerState peer;
  private final VaccineSender vaccines;

  /** The awaited copies whose outcome this round has not yet looked up. */
  private final LongArrayDeque uncheckedAddresses = new LongArrayDeque();

  private final ArrayDeque<byte[]> outcomeRecords = new ArrayDeque<>();
  private byte @Nullable [] answer;
  private int receivedOfferCount;

  CustodyReceiver(
      LinkSession session, int roundNumber, GatewayCustody custody, GatewayPeerState peer) {
    this.session = session;
    this.roundNumber = roundNumber;
    this.custody = custody;
    this.peer = peer;
    node = session.node();
    vaccines = new VaccineSender(node.copies(), Label.VALUES, Long.MAX_VALUE, session.link());
    uncheckedAddresses.addLast(peer.listAwaited());
  }

  void handleOffer(CustodyOffer offer) {
    if (answer != null) {
      throw new MalformedDataException("offer before the answer to the previous one");
    }
    LongLongHashMap addressesByValue = findHeld(offer);
    byte[] codes = new byte[offer.entries().length];
    for (int i = 0; i < codes.length; i++) {
      long value = CustodyOffer.getValue(offer.entries()[i]);
      if (addressesByValue.containsKey(value)) {
        codes[i] = CustodyOffer.HELD;
        addAwaited(addressesByValue.get(value));
      } else if (!node.policy().hasCacheSpace(CustodyOffer.getZone(offer.entries()[i]))) {
        codes[i] = CustodyOffer.DECLINED;
      }
    }
    answer = Offer.encodeAnswers(codes);
  }

  /** Returns the addresses of the offered copies that are held or vaccinated, by their values. */
  private LongLongHashMap findHeld(CustodyOffer offer) {
    AddressPrf salt = session.createOfferSalt(roundNumber, receivedOfferCount++, false);
    OfferMatcher matcher =
        new OfferMatcher(
            Arrays.stream(offer.entries())
                .mapToInt(entry -> Page.getValue(entry, Offer.VALUE_BITS))
                .toArray(),
            salt);
    LongLongHashMap addressesByValue = new LongLongHashMap();
    for (Label label : Label.VALUES) {
      addMatches(
          matcher, salt, node.copies().getCopies(label), CopyIndex.QUARANTINED, addressesByValue);
      addMatches(
          matcher, salt, node.copies().getVaccines(label), CopyIndex.DELAYED, addressesByValue);
    }
    return addressesByValue;
  }

  private static void addMatches(
      OfferMatcher matcher,
      AddressPrf salt,
      CopyIndex index,
      int hiddenFlag,
      LongLongHashMap addressesByValue) {
    for (int slot : matcher.findSlots(index)) {
      if (slot != CopyIndex.ABSENT && !index.hasFlag(slot, hiddenFlag)) {
        long address = index.getAddress(slot);
        addressesByValue.put(CustodyOffer.getValue(salt.apply(address)), address);
      }
    }
  }

  void handleCopies(Batch batch) {
    for (int item = 0; item < batch.offsets().length; item++) {
      int offset = batch.offsets()[item];
      node.receiver().deliverIfOwn(batch.buffer(), offset);
      int slot = node.receiver().storeCached(batch.buffer(), offset, 0);
      if (slot != CopyIndex.ABSENT) {
        CopyIndex index = node.copies().getCopies(Label.LOCAL);
        custody.handleReceived(index, slot, batch.getHint(item), batch.getShare(item).urgent());
      }
      addAwaited(Envelope.getAddress(batch.buffer(), offset));
    }
  }

  private void addAwaited(long address) {
    peer.addAwaited(address);
    uncheckedAddresses.addLast(address);
  }

  /** An answer precedes the outcomes of its entries, which would otherwise be overwritten. */
  byte @Nullable [] pollRecord() {
    byte[] record = answer;
    answer = null;
    while (record == null && outcomeRecords.isEmpty() && !uncheckedAddresses.isEmpty()) {
      queueOutcomes();
    }
    record = record != null ? record : outcomeRecords.poll();
    return record != null ? record : vaccines.pollRecord();
  }

  private void queueOutcomes() {
    // First, because a failed write removes its copies from the index.
    boolean durable = node.copies().trySyncCache();
    LongArrayList acknowledged = new LongArrayList();
    LongArrayList declined = new LongArrayList();
    for (int i = 0; i < MAX_OUTCOME_COUNT && !uncheckedAddresses.isEmpty(); i++) {
      long address = uncheckedAddresses.removeFirst();
      Outcome outcome = findOutcome(address);
      if (outcome != Outcome.PENDING && peer.removeAwaited(address)) {
        if (outcome == Outcome.ARRIVED && durable) {
          acknowledged.add(address);
        } else if (!vaccines.tryAddVaccine(address)) {
          declined.add(address);
        }
      }
    }
    queueRecord(RecordKind.CUSTODY_ACKNOWLEDGMENT, acknowledged);
    queueRecord(RecordKind.DECLINED, declined);
  }

  private enum Outcome {
    ARRIVED,
    PENDING,
    ABSENT
  }

  private Outcome findOutcome(long address) {
    Outcome outcome = Outcome.ABSENT;
    for (Label label : Label.VALUES) {
      CopyIndex index = node.copies().getCopies(label);
      int slot = index.find(address);
      if (slot != CopyIndex.ABSENT && outcome != Outcome.ARRIVED) {
        outcome = custody.isInCustody(index, slot) ? Outcome.PENDING : Outcome.ARRIVED;
      }
    }
    return outcome;
  }

  private void queueRecord(byte kind, LongArrayList addresses) {
    if (!addresses.isEmpty()) {
      outcomeRecords.add(RecordKind.createLongRecord(kind, addresses.toArray()));
    }
  }
}
