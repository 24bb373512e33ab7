package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.RemovalReason;

/**
 * The rules for losing a copy: a vaccine proves a delivery, a cache copy evicts no counted one, and
 * what private travel erased stays erased.
 */
final class CacheChecker implements Device.Observer {
  /** What the devices of one run have sealed, sent and delivered. */
  static final class History {
    /** Each has a real envelope's address in place of its secret. */
    final List<byte[]> forgedVaccines = new ArrayList<>();

    final List<byte[]> sentRecords = new ArrayList<>();

    /** The envelopes of Byzantine peers, whose vaccines nobody knows. */
    final Set<Long> undeliverableAddresses = new HashSet<>();

    /** Set during an encounter with a peer that has only such envelopes. */
    boolean flooding;

    private final Map<Long, Set<Long>> messageIdsByAddress = new HashMap<>();
    private final Set<Long> deliveredMessageIds = new HashSet<>();
    final Map<String, Message> messagesByText = new LinkedHashMap<>();

    /** Other envelopes, such as zone updates, are accepted without a delivery. */
    private boolean holdsUndeliveredMessage(long address) {
      Set<Long> ids = messageIdsByAddress.getOrDefault(address, Set.of());
      return messagesByText.values().stream()
          .anyMatch(
              message -> ids.contains(message.id) && !deliveredMessageIds.contains(message.id));
    }
  }

  private final Device device;
  private final History history;
  private final Set<Long> erasedAddresses = new HashSet<>();

  /** By address. A send that a crash undoes leaves its address to the next envelope. */
  private final Map<Long, Set<Long>> stagedMessageIds = new HashMap<>();

  /** Set while the node handles cache copies among which none can be its own message. */
  private boolean handlingForgedCopies;

  CacheChecker(Device device, History history) {
    this.device = device;
    this.history = history;
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    Set<Long> ids = stagedMessageIds.computeIfAbsent(address, unused -> new HashSet<>());
    device.context.countIf(ids.add(messageId) && ids.size() > 1, Statistic.BUNDLED_MESSAGES);
    int epoch = (int) (device.clock.getWallMillis() / SimulationContext.DAY_MILLIS);
    history.forgedVaccines.add(Vaccine.create(address, destinationZone, epoch));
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
    boolean hasCopies =
        buffer[offset] == RecordKind.COPIES || buffer[offset] == RecordKind.COMPACT_COPIES;
    handlingForgedCopies = !sent && history.flooding && hasCopies;
    if (sent) {
      history.sentRecords.add(Arrays.copyOfRange(buffer, offset, offset + length));
      device.context.countIf(hasCopies, Statistic.RECORDS_OF_CACHE_COPIES);
      device.context.countIf(
          buffer[offset] == RecordKind.UPLOAD, Statistic.RECORDS_OF_UPLOADED_BLOCKS);
    }
  }

  @Override
  public void handleCallEnded() {
    handlingForgedCopies = false;
  }

  @Override
  public void onEnvelopeStored(long address, int destinationZone) {
    erasedAddresses.remove(address);
    // The messages of an own envelope are reported after it.
    stagedMessageIds.remove(address);
  }

  @Override
  public void onCountChanged(long address, int count) {
    failIf(handlingForgedCopies, "cache", "%s changes a count for a cache copy", device);
  }

  @Override
  public void onEnvelopeRemoved(long address, RemovalReason reason) {
    if (reason == RemovalReason.VACCINATED) {
      device.context.count(Statistic.VACCINATED_COPIES);
      if (history.undeliverableAddresses.contains(address)
          || history.holdsUndeliveredMessage(address)) {
        throw new Violation("vaccine", "%s deletes undelivered envelope %s", device, address);
      }
    }
  }

  @Override
  public void handlePrivateTravel(Set<Long> carriedAddresses) {
    device.context.count(Statistic.PRIVATE_JOURNEYS);
    erasedAddresses.addAll(carriedAddresses);
  }

  @Override
  public void handleDataLoss(Device.DataLoss loss) {
    erasedAddresses.clear();
  }

  @Override
  public void checkRecoveredNode(Node node) {
    node.forEachEnvelope(
        (address, zone, count) ->
            failIf(erasedAddresses.contains(address), "P6", "%s keeps erased %s", device, address));
  }
}
