package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;

/** Keeps the pages of other devices' {@link DecisionLog}s, and returns them after their restore. */
final class DecisionReplicas implements StateNotices.Source {
  private static final int VERSION = 1;

  private final ChannelStore store;
  private final Changes changes;
  private final StateNotices notices;

  /** Never iterated. */
  private final Map<Long, DecisionPages> pagesByDevice = new HashMap<>(0);

  DecisionReplicas(ChannelStore store, Changes changes, StateNotices notices) {
    this.store = store;
    this.changes = changes;
    this.notices = notices;
    store.forEach(
        RecordType.DECISION_REPLICA,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          DecisionPages pages = getPages(input.getLong());
          pages.recordId = recordId;
          pages.decode(input);
        });
  }

  @Override
  public void collectNotices(Device device, List<byte[]> bodies) {
    DecisionPages pages = pagesByDevice.get(device.getId());
    if (pages != null) {
      pages.list().forEach(page -> bodies.add(createReturnNotice(page)));
    }
  }

  @Override
  public boolean handlesCode(int code) {
    return code == NoticeCodes.PAGE;
  }

  @Override
  public void applyNotice(Device device, byte[] body, Arrival arrival) {
    byte[] page =
        Fields.getBytes(ByteBuffer.wrap(body, 1, body.length - 1), DecisionPages.PAGE_BYTES);
    DecisionPages pages = getPages(device.getId());
    if (pages.add(page)) {
      byte[] record =
          Fields.encode(output -> pages.encode(output.put((byte) VERSION).putLong(device.getId())));
      pages.recordId = store.put(pages.recordId, RecordType.DECISION_REPLICA, record, 0);
      changes.markDevice(device.getId());
    }
    if (arrival.peerIncarnation() == device.getPeerIncarnation()) {
      notices.recordPossession(device, createReturnNotice(page));
    }
  }

  private DecisionPages getPages(long deviceId) {
    return pagesByDevice.computeIfAbsent(deviceId, id -> new DecisionPages());
  }

  private static byte[] createReturnNotice(byte[] page) {
    return Arrays.prepend(page, (byte) NoticeCodes.RETURNED_PAGE);
  }
}
