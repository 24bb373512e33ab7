package org.driftpost.core.channel.grant;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** A worker's side: keeps each office informed of the phone's code, and applies grants. */
public final class GrantReceiver extends NoticeTraffic implements Reconcilable {
  private static final int VERSION = 1;
  private static final long ACKNOWLEDGED = 1;

  /**
   * The latest statement to one office. The record's state says whether it was acknowledged.
   *
   * @param sessionMark changes when either side restores a backup or they connect again, since the
   *     office may then lack the statement
   */
  private record Entry(int recordId, long sessionMark, HolderStatement statement) {}

  private final ChannelStore store;
  private final Changes changes;
  private final Identity identity;
  private final Devices devices;
  private final Directory directory;
  private final Carrier carrier;
  private final Map<Long, Entry> entriesByDeviceId = new HashMap<>(0);

  public GrantReceiver(
      ChannelStore store,
      Changes changes,
      Identity identity,
      Devices devices,
      Directory directory,
      Carrier carrier) {
    super(Item.Kind.NOTICE);
    this.store = store;
    this.changes = changes;
    this.identity = identity;
    this.devices = devices;
    this.directory = directory;
    this.carrier = carrier;
    store.forEach(
        RecordType.HOLDER_STATEMENT,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          long deviceId = input.getLong();
          long sessionMark = input.getLong();
          HolderStatement statement = new HolderStatement(input.getInt(), input.getInt());
          entriesByDeviceId.put(deviceId, new Entry(recordId, sessionMark, statement));
        });
  }

  @Override
  public void reconcileDevice(long deviceId) {
    int holderNumber = carrier.getVillageHolder();
    Entry old = entriesByDeviceId.get(deviceId);
    boolean isRelevant = (holderNumber >= 0 || old != null) && directory.isOffice(deviceId);
    Device office = isRelevant ? devices.find(deviceId) : null;
    if (office == null || !office.isConnected()) {
      return;
    }
    long sessionMark = office.computeSessionMark() + 31 * identity.getIncarnation();
    if (old != null
        && old.sessionMark() == sessionMark
        && old.statement().holderNumber() == holderNumber) {
      return;
    }
    int sequence = old == null ? 1 : old.statement().sequence() + 1;
    byte[] body =
        Fields.encode(
            output -> {
              output.put((byte) VERSION).putLong(deviceId).putLong(sessionMark);
              output.putInt(sequence).putInt(holderNumber);
            });
    store.requireSpace(body.length);
    int recordId =
        store.put(old == null ? -1 : old.recordId(), RecordType.HOLDER_STATEMENT, body, 0);
    entriesByDeviceId.put(
        deviceId, new Entry(recordId, sessionMark, new HolderStatement(sequence, holderNumber)));
  }

  @Override
  byte @Nullable [] findDueNotice(Device device) {
    Entry entry = entriesByDeviceId.isEmpty() ? null : entriesByDeviceId.get(device.getId());
    return entry == null
            || store.records.getState(entry.recordId()) == ACKNOWLEDGED
            || !directory.isOffice(device.getId())
        ? null
        : entry.statement().encode();
  }

  @Override
  void markAcknowledged(Device device) {
    Entry entry = entriesByDeviceId.get(device.getId());
    if (entry != null) {
      store.records.setState(entry.recordId(), ACKNOWLEDGED);
    }
  }

  /** The operator's signature is the authority, so it does not matter who has forwarded it. */
  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != GrantForwarder.GRANT_CODE) {
      return null;
    }
    byte[] sealed = Arrays.copyOfRange(packet.body(), 1, packet.body().length);
    if (!carrier.applyKeyGrant(sealed, identity.getPrivateKey())) {
      return Outcome.DEFERRED;
    }
    entriesByDeviceId.keySet().forEach(changes::markDevice);
    return Outcome.APPLIED;
  }
}
