package org.driftpost.core.channel.grant;

import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** A traffic that has at most one notice due to each device. */
abstract class NoticeTraffic implements Traffic {
  private final Item.Kind kind;

  NoticeTraffic(Item.Kind kind) {
    this.kind = kind;
  }

  abstract byte @Nullable [] findDueNotice(Device device);

  /** Stages that the device's present incarnation has the due notice. */
  abstract void markAcknowledged(Device device);

  private @Nullable Item findItem(Device device) {
    byte[] notice = findDueNotice(device);
    return notice == null ? null : Item.createNotice(notice, kind);
  }

  @Override
  public final void collectDue(Device device, List<Item> due) {
    Item item = findItem(device);
    if (item != null) {
      due.add(item);
    }
  }

  @Override
  public final @Nullable Item findDue(Device device, long itemId) {
    Item item = findItem(device);
    return item != null && item.id() == itemId ? item : null;
  }

  @Override
  public final Packet createPacket(Device device, Item item, long sealedSeconds) {
    return Packet.createNotice(Objects.requireNonNull(findDueNotice(device)), sealedSeconds);
  }

  @Override
  public final boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    Item item = findItem(device);
    if (item == null || (int) item.id() != shortId) {
      return false;
    }
    if (answer == Answer.ACKNOWLEDGED && incarnation == device.getPeerIncarnation()) {
      markAcknowledged(device);
    }
    return true;
  }
}
