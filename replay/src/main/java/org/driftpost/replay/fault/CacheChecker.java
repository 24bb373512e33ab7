package org.driftpost.replay.fault;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RemovalReason;

/**
 * The rules for losing a copy: a vaccine proves a delivery, a cache copy evicts no counted one, and
 * what private travel erased stays erased.
 */
final class CacheChecker implements Device.Observer {
  /** What the devices of one run have sealed and delivered. */
  static final class History {
    private final Map<Long, Long> messageIdsByAddress = new HashMap<>();
    private final Set<Long> deliveredMessageIds = new HashSet<>();
    private final Collection<Message> messages;

    History(Collection<Message> messages) {
      this.messages = messages;
    }

    /** Other envelopes, such as zone updates, are accepted without a delivery. */
    private boolean holdsUndeliveredMessage(long address) {
      Long id = messageIdsByAddress.get(address);
      return id != null
          && !deliveredMessageIds.contains(id)
          && messages.stream().anyMatch(message -> id.equals(message.id));
    }
  }

  private final World world;
  private final Device device;
  private final Forger forger;
  private final History history;
  private final Set<Long> erasedAddresses = new HashSet<>();

  /** By address. A send that a crash undoes leaves its address to the next envelope. */
  private final Map<Long, Long> stagedMessageIds = new HashMap<>();

  /** Set while the node handles cache copies among which none can be its own message. */
  private boolean handlingForgedCopies;

  CacheChecker(World world, Device device, Forger forger, History history) {
    this.world = world;
    this.device = device;
    this.forger = forger;
    this.history = history;
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    world.log(() -> device.name + " seals message " + messageId + " as " + address);
    stagedMessageIds.put(address, messageId);
  }

  @Override
  public void onCommitted() {
    history.messageIdsByAddress.putAll(stagedMessageIds);
    stagedMessageIds.clear();
  }

  @Override
  public void onStoreOpened() {
    stagedMessageIds.clear();
  }

  @Override
  public void onMessageDelivered(long messageId) {
    history.deliveredMessageIds.add(messageId);
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    handlingForgedCopies = false;
    if (sent) {
      countRecord(buffer[offset]);
    } else if (buffer[offset] == RecordKind.COPIES) {
      handlingForgedCopies = areAllForged(ByteBuffer.wrap(buffer, offset + 1, length - 1));
    }
  }

  @Override
  public void handleCallEnded() {
    handlingForgedCopies = false;
  }

  @Override
  public void onEnvelopeStored(long address, int destinationZone) {
    erasedAddresses.remove(address);
  }

  @Override
  public void onCountChanged(long address, int count) {
    if (handlingForgedCopies) {
      throw new Violation("cache", device.name + " changes a count for a cache copy");
    }
  }

  @Override
  public void onEnvelopeRemoved(long address, RemovalReason reason) {
    if (reason == RemovalReason.VACCINATED) {
      world.count(Statistic.VACCINATED_COPIES);
      if (forger.isForged(address) || history.holdsUndeliveredMessage(address)) {
        throw new Violation("vaccine", device.name + " deletes undelivered envelope " + address);
      }
    }
  }

  @Override
  public void handlePrivateTravel(Set<Long> carriedAddresses) {
    world.count(Statistic.PRIVATE_JOURNEYS);
    erasedAddresses.addAll(carriedAddresses);
  }

  @Override
  public void handleDataLoss(Device.DataLoss loss) {
    erasedAddresses.clear();
  }

  @Override
  public void checkRecoveredNode(Node node) {
    node.forEachEnvelope(
        (address, zone, count) -> {
          if (erasedAddresses.contains(address)) {
            throw new Violation("P6", device.name + " keeps " + address + " after private travel");
          }
        });
  }

  private void countRecord(byte kind) {
    switch (kind) {
      case RecordKind.COPIES -> world.count(Statistic.RECORDS_OF_CACHE_COPIES);
      case RecordKind.UPLOAD -> world.count(Statistic.RECORDS_OF_WRAPPED_ITEMS);
      default -> {}
    }
  }

  private boolean areAllForged(ByteBuffer body) {
    try {
      Batch batch = Batch.decodeCopies(body);
      return Arrays.stream(batch.offsets())
          .allMatch(start -> forger.isForged(Envelope.getAddress(batch.buffer(), start)));
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
