package org.driftpost.core.channel.grant;

import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.KeyGrants.GrantState;
import org.driftpost.core.channel.api.KeyGrants.SealedGrant;
import org.driftpost.core.channel.api.KeyGrants.StaffDevice;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * An office's side: records each phone's code, and repeats the operator's grant for that code. The
 * phone's statement of its new code is the confirmation. The records stay on disk.
 */
public final class GrantForwarder extends NoticeTraffic implements Reconcilable {
  static final int GRANT_CODE = 33;

  private static final int VERSION = 1;

  /** The record's state while its grant fits the stated code, and is not acknowledged. */
  private static final long GRANT_DUE = 1;

  /**
   * One phone's latest statement, and its latest grant or no bytes. The grant stays after its
   * confirmation, since a backup can bring the old code back.
   */
  private record Entry(long deviceId, long incarnation, HolderStatement statement, byte[] grant) {
    static Entry decode(ByteBuffer input) {
      Fields.getVersion(input, VERSION);
      return new Entry(
          input.getLong(),
          input.getLong(),
          new HolderStatement(input.getInt(), input.getInt()),
          Fields.getBytes(input, input.remaining()));
    }

    byte[] encode() {
      return Fields.encode(
          output -> {
            output.put((byte) VERSION).putLong(deviceId).putLong(incarnation);
            output.putInt(statement.sequence()).putInt(statement.holderNumber()).put(grant);
          });
    }

    boolean hasOpenGrant() {
      return grant.length > 0 && KeyGrant.getOldHolderNumber(grant) == statement.holderNumber();
    }
  }

  private final ChannelStore store;
  private final Changes changes;
  private final Devices devices;
  private final Directory directory;
  private final NetworkFile network;
  private final LongIntHashMap recordIdsByDeviceId = new LongIntHashMap(0);

  public GrantForwarder(
      ChannelStore store,
      Changes changes,
      Devices devices,
      Directory directory,
      NetworkFile network) {
    // Without its grant a phone is cut off at the switch, so no throttle may hold it back.
    super(Item.Kind.EXCLUSION);
    this.store = store;
    this.changes = changes;
    this.devices = devices;
    this.directory = directory;
    this.network = network;
    store.forEach(
        RecordType.STAFF_HOLDER,
        (input, recordId) -> recordIdsByDeviceId.put(Entry.decode(input).deviceId(), recordId));
  }

  /** See {@link org.driftpost.core.channel.api.KeyGrants#listDevices}. */
  public List<StaffDevice> listDevices() {
    List<StaffDevice> result = new ArrayList<>();
    for (Device device : devices.list()) {
      StaffEntry row = directory.findStaff(device.getId());
      if (row != null) {
        Entry entry = findEntry(device.getId());
        int holderNumber = entry == null ? -1 : entry.statement().holderNumber();
        result.add(new StaffDevice(row, device.getKey().clone(), holderNumber, getState(entry)));
      }
    }
    return result;
  }

  private GrantState getState(@Nullable Entry entry) {
    if (entry == null || entry.statement().holderNumber() < 0) {
      return GrantState.UNKNOWN;
    }
    if (entry.hasOpenGrant()) {
      return GrantState.FORWARDED;
    }
    return network.isRevoked(entry.statement().holderNumber())
        ? GrantState.NEEDS_GRANT
        : GrantState.CURRENT;
  }

  /** Only stages; see {@link org.driftpost.core.channel.api.KeyGrants#forwardGrants}. */
  public int forwardGrants(List<SealedGrant> grants) {
    List<Entry> changed = new ArrayList<>();
    int fittingCount = 0;
    for (SealedGrant grant : grants) {
      Device device = devices.find(grant.deviceKey());
      Entry old = device == null ? null : findEntry(device.getId());
      if (old == null || directory.findStaff(old.deviceId()) == null) {
        continue;
      }
      if (KeyGrant.verifyGrant(grant.sealed(), network.getSignerKey(), grant.deviceKey()) < 0) {
        throw new MalformedDataException(
            "a grant is damaged, or is not from this network's operator");
      }
      Entry entry = new Entry(old.deviceId(), old.incarnation(), old.statement(), grant.sealed());
      if (entry.hasOpenGrant()) {
        fittingCount++;
        if (!Arrays.equals(old.grant(), entry.grant())) {
          changed.add(entry);
        }
      }
    }
    for (Entry entry : changed) {
      store.commitIfStagingIsFull();
      store.requireSpace(entry.encode().length);
      saveEntry(entry);
    }
    return fittingCount;
  }

  @Override
  byte @Nullable [] findDueNotice(Device device) {
    int recordId = recordIdsByDeviceId.getOrDefault(device.getId(), -1);
    if (recordId < 0
        || store.records.getState(recordId) != GRANT_DUE
        || !directory.office().isActive()
        || directory.findStaff(device.getId()) == null) {
      return null;
    }
    byte[] grant = Entry.decode(store.readBody(recordId)).grant();
    return org.bouncycastle.util.Arrays.prepend(grant, (byte) GRANT_CODE);
  }

  @Override
  void markAcknowledged(Device device) {
    store.records.setState(recordIdsByDeviceId.get(device.getId()), 0);
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != HolderStatement.CODE) {
      return null;
    }
    HolderStatement statement = HolderStatement.decode(packet.body());
    long incarnation = arrival.peerIncarnation();
    if (incarnation != device.getPeerIncarnation()) {
      return Outcome.UNANSWERED;
    }
    Entry old = findEntry(device.getId());
    if (statement == null
        || (old != null
            && old.incarnation() == incarnation
            && old.statement().sequence() >= statement.sequence())) {
      return Outcome.APPLIED;
    }
    Entry entry =
        new Entry(device.getId(), incarnation, statement, old == null ? new byte[0] : old.grant());
    if (!store.reserveSpace(entry.encode().length)) {
      return Outcome.DEFERRED;
    }
    saveEntry(entry);
    return Outcome.APPLIED;
  }

  @Override
  public void runDailyTasks() {
    List<Long> unknownIds =
        Arrays.stream(recordIdsByDeviceId.keys().toArray())
            .filter(deviceId -> devices.find(deviceId) == null)
            .sorted()
            .boxed()
            .collect(Collectors.toList());
    store.removeInParts(unknownIds, id -> store.records.remove(recordIdsByDeviceId.remove(id)));
  }

  private @Nullable Entry findEntry(long deviceId) {
    int recordId = recordIdsByDeviceId.getOrDefault(deviceId, -1);
    return recordId < 0 ? null : Entry.decode(store.readBody(recordId));
  }

  private void saveEntry(Entry entry) {
    int recordId = recordIdsByDeviceId.getOrDefault(entry.deviceId(), -1);
    long state = entry.hasOpenGrant() ? GRANT_DUE : 0;
    recordIdsByDeviceId.put(
        entry.deviceId(), store.put(recordId, RecordType.STAFF_HOLDER, entry.encode(), state));
    changes.markDevice(entry.deviceId());
  }
}
