package org.driftpost.core.channel.contact;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;

/**
 * Tells an office which devices another office has introduced to this phone, and stores those
 * reports at the office. It can then retire a device for workers that it has never connected. A
 * phone also reports a former teammate that release 0.5.0 has left unconnected.
 */
final class ColleagueReports implements StateNotices.Source {
  private static final int VERSION = 1;

  /** With its code and its count, a notice fits one message. */
  private static final int IDS_PER_NOTICE = (Messenger.MAX_MESSAGE_BYTES - 2) / Long.BYTES;

  /** Bounds one device's record. A report links both ends, so a supervisor needs no more. */
  private static final int MAX_REPORTED_IDS = 256;

  private record StoredReport(int recordId, long[] deviceIds) {}

  private final ChannelStore store;
  private final Changes changes;
  private final Devices devices;
  private final DeviceRules rules;

  /** Neither map is iterated. */
  private final LongObjectHashMap<StoredReport> reportsBySender = new LongObjectHashMap<>(0);

  private final LongObjectHashMap<long[]> senderIdsByDevice = new LongObjectHashMap<>(0);

  ColleagueReports(ChannelStore store, Changes changes, Devices devices, DeviceRules rules) {
    this.devices = devices;
    this.store = store;
    this.changes = changes;
    this.rules = rules;
    store.forEach(
        RecordType.COLLEAGUE_REPORT,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          indexReport(input.getLong(), recordId, Ids.decode(input));
        });
  }

  /** Returns the devices that {@code deviceId} has reported, or that have reported it, sorted. */
  long[] listLinkedDevices(long deviceId) {
    return LongStream.concat(
            Arrays.stream(getReportedIds(deviceId)),
            Arrays.stream(senderIdsByDevice.getOrDefault(deviceId, Fields.NO_LONGS)))
        .distinct()
        .sorted()
        .toArray();
  }

  boolean areLinked(long firstId, long secondId) {
    return Arrays.stream(getReportedIds(firstId)).anyMatch(id -> id == secondId)
        || Arrays.stream(getReportedIds(secondId)).anyMatch(id -> id == firstId);
  }

  /** Marks the offices whose reports can depend on {@code contact}. */
  void markOffices(ContactRecord contact) {
    if (contact.staffEntry == null
        && contact.listDeviceIds().stream()
            .anyMatch(id -> !rules.facts().listMembers(id).isEmpty())) {
      List<Long> officeIds = listOfficeIds();
      if (officeIds.size() > 1 || hasUntimedSeparation(contact)) {
        officeIds.forEach(changes::markDevice);
      }
    }
  }

  @Override
  public void collectNotices(Device device, List<byte[]> bodies) {
    if (!rules.isOffice(device.getId())) {
      return;
    }
    List<Long> otherOfficeIds = listOfficeIds();
    otherOfficeIds.removeIf(id -> id == device.getId());
    List<Long> deviceIds =
        rules.contacts().getAll().stream()
            .filter(contact -> isReportable(contact, device.getId(), otherOfficeIds))
            .map(contact -> contact.deviceId)
            .distinct()
            .sorted()
            .limit(MAX_REPORTED_IDS)
            .collect(Collectors.toList());
    for (int start = 0; start < deviceIds.size(); start += IDS_PER_NOTICE) {
      List<Long> ids = deviceIds.subList(start, Math.min(start + IDS_PER_NOTICE, deviceIds.size()));
      bodies.add(
          Fields.encode(output -> Ids.encode(output.put((byte) NoticeCodes.COLLEAGUES), ids)));
    }
  }

  /** A contact that no office has introduced is private. */
  private boolean isReportable(ContactRecord contact, long officeId, List<Long> otherOfficeIds) {
    if (!contact.isAccepted() || contact.origin == null || contact.deviceId == 0) {
      return false;
    }
    if (contact.origin.getLog().issuerId() == officeId) {
      Device device = devices.find(contact.deviceId);
      return (device == null || !device.isConnected()) && hasUntimedSeparation(contact);
    }
    List<Member> members = rules.facts().listMembers(contact.deviceId);
    return members.stream().anyMatch(member -> otherOfficeIds.contains(member.getLog().issuerId()))
        && members.stream()
            .noneMatch(
                member ->
                    member.getLog().issuerId() == officeId && member.isActiveOn(contact.deviceId));
  }

  /** Returns whether release 0.5.0 has removed either side from the team that introduced them. */
  private boolean hasUntimedSeparation(ContactRecord contact) {
    Fact origin = contact.origin;
    if (origin == null || !origin.isSigned()) {
      return false;
    }
    FactLog log = rules.facts().getLog(origin.getLog());
    return Stream.of(rules.ownId(), contact.deviceId)
        .flatMap(deviceId -> log.listMembers(deviceId).stream())
        .anyMatch(member -> member.getHeads().stream().anyMatch(Fact::isUntimedRemove));
  }

  /** Includes the offices that are revoked or removed, since their introductions remain. */
  private List<Long> listOfficeIds() {
    return rules.contacts().getAll().stream()
        .map(contact -> contact.officeDeviceId)
        .filter(id -> id != 0)
        .collect(Collectors.toList());
  }

  @Override
  public boolean handlesCode(int code) {
    return code == NoticeCodes.COLLEAGUES;
  }

  /** An office that has removed this worker never answers, so the report must be throttled. */
  @Override
  public Item.Kind getItemKind() {
    return Item.Kind.NOTICE;
  }

  @Override
  public void applyNotice(Device device, byte[] body, Arrival arrival) {
    long senderId = device.getId();
    List<Long> addedIds = Ids.decode(ByteBuffer.wrap(body, 1, body.length - 1));
    Set<Long> deviceIds = new LinkedHashSet<>();
    Arrays.stream(getReportedIds(senderId)).forEach(deviceIds::add);
    if (!rules.offices().isAuthorized(rules.ownId())
        || rules.isRetired(senderId)
        || deviceIds.size() >= MAX_REPORTED_IDS
        || !deviceIds.addAll(addedIds)) {
      return;
    }
    StoredReport previous = reportsBySender.get(senderId);
    byte[] record =
        Fields.encode(
            output -> Ids.encode(output.put((byte) VERSION).putLong(senderId), deviceIds));
    int recordId =
        store.put(
            previous == null ? -1 : previous.recordId(), RecordType.COLLEAGUE_REPORT, record, 0);
    indexReport(senderId, recordId, new ArrayList<>(deviceIds));
    deviceIds.add(senderId);
    for (long deviceId : deviceIds) {
      rules.contacts().listUsers(deviceId).forEach(user -> changes.markContact(user.id));
    }
  }

  private long[] getReportedIds(long senderId) {
    StoredReport report = reportsBySender.get(senderId);
    return report == null ? Fields.NO_LONGS : report.deviceIds();
  }

  private void indexReport(long senderId, int recordId, List<Long> deviceIds) {
    reportsBySender.put(
        senderId, new StoredReport(recordId, deviceIds.stream().mapToLong(id -> id).toArray()));
    for (long deviceId : deviceIds) {
      long[] senderIds = senderIdsByDevice.getOrDefault(deviceId, Fields.NO_LONGS);
      senderIdsByDevice.put(
          deviceId,
          LongStream.concat(Arrays.stream(senderIds), LongStream.of(senderId))
              .distinct()
              .toArray());
    }
  }
}
