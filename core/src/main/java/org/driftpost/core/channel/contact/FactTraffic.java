package org.driftpost.core.channel.contact;

import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.driftpost.core.channel.contact.FactSender.DueNotice;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** Connects the replication of facts to the protocol. */
record FactTraffic(FactSender sender, InventoryReceiver inventories, FactReceiver receiver)
    implements Traffic {
  @Override
  public void collectDue(Device device, List<Item> due) {
    sender.listDue(device).forEach(notice -> due.add(notice.item()));
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    DueNotice notice = findNotice(device, id -> id == itemId);
    return notice == null ? null : notice.item();
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    DueNotice notice = Objects.requireNonNull(findNotice(device, id -> id == item.id()), "not due");
    return Packet.createNotice(notice.body(), sealedSeconds);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    DueNotice notice = findNotice(device, id -> (int) id == shortId);
    if (notice != null && incarnation == device.getPeerIncarnation()) {
      inventories.handleReceipt(notice);
    }
    return notice != null;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    int code = packet.getNoticeCode();
    return code >= NoticeCodes.HEADER && code <= NoticeCodes.RETURNED_FACT
        ? receiver.handleNotice(device, packet.body(), arrival)
        : null;
  }

  private @Nullable DueNotice findNotice(Device device, LongPredicate isId) {
    for (DueNotice notice : sender.listDue(device)) {
      if (isId.test(notice.item().id())) {
        return notice;
      }
    }
    return null;
  }
}
