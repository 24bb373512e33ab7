package org.driftpost.core.channel.contact;

import java.util.Collections;
import java.util.List;
import java.util.Map;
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
record FactTraffic(
    FactSender sender, InventoryReceiver inventories, FactReceiver receiver, DueNoticeCache cache)
    implements Traffic {
  @Override
  public void collectDue(Device device, List<Item> due) {
    listDue(device).forEach(notice -> due.add(notice.item()));
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    DueNotice notice = findNotice(device, itemId);
    return notice == null ? null : notice.item();
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    DueNotice notice = Objects.requireNonNull(findNotice(device, item.id()), "not due");
    return Packet.createNotice(notice.body(), sealedSeconds);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    DueNotice notice = findNotice(device, shortId, id -> true);
    if (notice != null && incarnation == device.getPeerIncarnation()) {
      inventories.handleReceipt(device, notice);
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

  private List<DueNotice> listDue(Device device) {
    List<DueNotice> notices = sender.listDue(device);
    cache.put(device, notices);
    return notices;
  }

  private @Nullable DueNotice findNotice(Device device, long itemId) {
    return findNotice(device, (int) itemId, id -> id == itemId);
  }

  private @Nullable DueNotice findNotice(Device device, int shortId, LongPredicate isId) {
    Map<Integer, DueNotice> cached = cache.find(device);
    for (DueNotice notice :
        cached == null ? listDue(device) : Collections.singletonList(cached.get(shortId))) {
      if (notice != null && (int) notice.item().id() == shortId && isId.test(notice.item().id())) {
        return notice;
      }
    }
    return null;
  }
}
