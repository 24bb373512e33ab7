package org.driftpost.core.gateway;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.bouncycastle.util.Pack;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.CopyReceiver;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.policy.GatewayCustody;
import org.jspecify.annotations.Nullable;

/** Moves copies between the store and packets, and states their outcomes. */
final class CopyPackets {
  private static final int PREFIX_BYTES = 2;

  private CopyPackets() {}

  /** Appends the copy to {@code body}, and returns false if the store no longer has it. */
  static boolean tryWriteCopy(NodeParts node, long address, FieldWriter body) {
    for (Label label : Label.VALUES) {
      CopyIndex index = node.copies().getCopies(label);
      int slot = index.find(address);
      byte[] item = new byte[slot == CopyIndex.ABSENT ? 0 : PREFIX_BYTES + index.getLength(slot)];
      if (item.length > 0 && node.copies().read(index, slot, item, PREFIX_BYTES) > 0) {
        item[0] = (byte) (index.hasFlag(slot, CopyIndex.URGENT) ? 1 : 0);
        item[1] = (byte) index.getHint(slot);
        body.writeBytes(item);
        node.receiver().markSent(index, slot);
        return true;
      }
    }
    return false;
  }

  /** Stores the copies of {@code body}, and returns the outcome of each by its address. */
  static Map<Long, Outcome> storeCopies(
      NodeParts node, GatewayCustody custody, long senderId, byte[] body) {
    Map<Long, Outcome> outcomes = new LinkedHashMap<>();
    for (int offset = PREFIX_BYTES; offset < body.length; ) {
      int length = Envelope.getLength(body[offset]);
      if (offset + length > body.length) {
        throw new MalformedDataException("a packet of " + body.length + " bytes ends in a copy");
      }
      outcomes.put(
          Envelope.getAddress(body, offset), storeCopy(node, custody, senderId, body, offset));
      offset += length + PREFIX_BYTES;
    }
    return outcomes;
  }

  private static Outcome storeCopy(
      NodeParts node, GatewayCustody custody, long senderId, byte[] body, int offset) {
    node.receiver().deliverIfOwn(body, offset);
    long address = Envelope.getAddress(body, offset);
    if (findVaccine(node.copies(), address) != null) {
      return Outcome.VACCINATED;
    }
    if (!node.receiver().isAdmissible(body, offset)) {
      return Outcome.REJECTED;
    }
    CopyIndex index = node.copies().getCopies(Label.LOCAL);
    boolean urgent = (body[offset - 2] & 1) != 0;
    // The quota leaves more of the cache than the urgent copies may take.
    CopyReceiver.Reservation reservation =
        urgent && node.copies().hasUrgentSpace(index)
            ? node.policy()::reserveCached
            : (zone, length) -> node.policy().reserveArrival(senderId, length);
    int slot = node.receiver().storeCached(body, offset, 0, reservation);
    if (slot == CopyIndex.ABSENT) {
      return Outcome.FULL;
    }
    custody.handleReceived(index, slot, body[offset - 1] & 0xff, urgent);
    return Outcome.STORED;
  }

  /**
   * Makes the copies durable, and returns the body that reports {@code outcomes}. Deliveries must
   * have been committed.
   */
  static byte[] encodeOutcomes(
      NodeParts node, GatewayCustody custody, EpochLedger epochs, Map<Long, Outcome> outcomes) {
    // First, because a failed write removes its copies from the index.
    boolean durable = node.copies().trySyncCache();
    FieldWriter body = new FieldWriter().writeUnsigned(epochs.reportPosition());
    outcomes.forEach(
        (address, outcome) -> {
          byte[] vaccine = findVaccine(node.copies(), address);
          if (vaccine != null) {
            body.writeUnsigned(Outcome.VACCINATED.ordinal()).writeBytes(vaccine);
          } else {
            // A vaccine that no link may see yet: the copy needs neither space nor a visitor.
            boolean delivered = node.copies().getVaccines(Label.PRIVATE).contains(address);
            if (delivered) {
              custody.handleDelivery(address);
            }
            boolean stored =
                delivered
                    || (outcome == Outcome.STORED && durable && hasCopy(node.copies(), address));
            Outcome reported =
                stored ? Outcome.STORED : outcome == Outcome.REJECTED ? outcome : Outcome.FULL;
            body.writeUnsigned(reported.ordinal()).writeBytes(Pack.longToBigEndian(address));
          }
        });
    return body.toByteArray();
  }

  /**
   * Applies the vaccines of {@code body} after its position, and returns its outcomes by address.
   */
  static Map<Long, Outcome> readOutcomes(NodeParts node, FieldReader body) {
    Map<Long, Outcome> outcomes = new LinkedHashMap<>();
    while (body.hasRemaining()) {
      Outcome outcome = body.readEnum("outcome", Outcome.values());
      if (outcome == Outcome.VACCINATED) {
        byte[] vaccine = body.readBytes(Vaccine.BYTES);
        node.receiver().applyVaccine(vaccine, 0);
        outcomes.put(Vaccine.computeAddress(vaccine, 0), outcome);
      } else {
        outcomes.put(Frame.readFixedLong(body), outcome);
      }
    }
    return outcomes;
  }

  static boolean hasCopy(CopyStore copies, long address) {
    return copies.getCopies(Label.LOCAL).contains(address)
        || copies.getCopies(Label.PRIVATE).contains(address);
  }

  /** Returns the vaccine, unless it is absent or no link may see it yet. */
  private static byte @Nullable [] findVaccine(CopyStore copies, long address) {
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getVaccines(label);
      int slot = index.find(address);
      if (slot != CopyIndex.ABSENT && !index.hasFlag(slot, CopyIndex.DELAYED)) {
        byte[] item = new byte[CacheItem.VACCINE_BYTES];
        if (copies.read(index, slot, item, 0) > 0) {
          return Arrays.copyOfRange(item, 1, 1 + Vaccine.BYTES);
        }
      }
    }
    return null;
  }
}
