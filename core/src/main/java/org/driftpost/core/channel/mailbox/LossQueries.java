package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.IntHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delivered messages that a restored device lacks. The author lists the IDs that only an
 * earlier incarnation has acknowledged, and the device acknowledges or refuses each. A query stays
 * due until those answers arrive, so it needs no receipt and neither side stores it.
 */
final class LossQueries implements Traffic {
  private static final byte CODE = 1;
  private static final int MAX_QUERY_ID_COUNT = (Messenger.MAX_MESSAGE_BYTES - 1) / Integer.BYTES;

  /** Bounds the airtime that one restore costs each contact, beyond the lost messages. */
  private static final int PAGE_MESSAGE_COUNT = 1000;

  /** A loss this close to the end of a page shows that the backup may precede the next page. */
  private static final int PAGE_MARGIN_COUNT = 100;

  /** A later loss cannot be resent, and the recipient may have forgotten the ID. */
  private static final long MAX_AGE_SECONDS =
      (long) Messenger.MAX_RESEND_DAYS * Epochs.EPOCH_SECONDS;

  private record Query(Item item, byte[] body) {}

  private final NodeClock clock;
  private final Changes changes;
  private final Receipts receipts;
  private final Routes routes;
  private final Outbox outbox;
  private final Inbox inbox;

  /** By device: what {@link #collectDue} has last listed. It saves other calls the scan. */
  private final Map<Long, List<Query>> listedQueries = new HashMap<>(0);

  LossQueries(
      NodeClock clock,
      Changes changes,
      Receipts receipts,
      Routes routes,
      Outbox outbox,
      Inbox inbox) {
    this.clock = clock;
    this.changes = changes;
    this.receipts = receipts;
    this.routes = routes;
    this.outbox = outbox;
    this.inbox = inbox;
  }

  @Override
  public void collectDue(Device device, List<Item> due) {
    List<Query> queries = createQueries(device);
    queries.forEach(query -> due.add(query.item()));
    if (queries.isEmpty()) {
      listedQueries.remove(device.getId());
    } else {
      listedQueries.put(device.getId(), queries);
    }
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    Query query = findQuery(device, itemId);
    if (query != null && query.item().endSeconds() <= clock.getWallSeconds()) {
      // Its younger messages need a new query.
      changes.markDevice(device.getId());
      return null;
    }
    return query == null ? null : query.item();
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    Query query = Objects.requireNonNull(findQuery(device, item.id()));
    return Packet.createNotice(query.body(), sealedSeconds);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    return false;
  }

  @Override
  public @Nullable Outcome handlePacket(Device author, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != CODE) {
      return null;
    }
    IntHashSet knownIds = new IntHashSet();
    inbox
        .listEntries(author.getId())
        .forEach(entry -> knownIds.add((int) entry.getHeader().firstId()));
    ByteBuffer input = ByteBuffer.wrap(packet.body(), 1, packet.body().length - 1);
    for (int shortId : Fields.getInts(input, input.remaining() / Integer.BYTES)) {
      if (knownIds.contains(shortId)) {
        receipts.requestAcknowledgment(author, shortId);
      } else {
        receipts.requestRefusal(author, shortId);
      }
    }
    // No message has just arrived, whose time the delay of a receipt would hide.
    receipts.sendSoon(author);
    return Outcome.UNANSWERED;
  }

  private @Nullable Query findQuery(Device device, long itemId) {
    for (Query query : listedQueries.getOrDefault(device.getId(), Collections.emptyList())) {
      if (query.item().id() == itemId) {
        return query;
      }
    }
    return null;
  }

  /** Fills the queries from the newest message, so that an expiry changes only the last one. */
  private List<Query> createQueries(Device device) {
    List<OutboxEntry> acknowledged = listAcknowledgedEarlier(device);
    acknowledged.sort(Comparator.comparingLong(entry -> -entry.getHeader().position()));
    List<OutboxEntry> open =
        new ArrayList<>(acknowledged.subList(0, countQueried(acknowledged, device)));
    open.removeIf(entry -> isAnswered(entry, device));

    List<Query> queries = new ArrayList<>(0);
    for (int start = 0; start < open.size(); start += MAX_QUERY_ID_COUNT) {
      ByteBuffer output = ByteBuffer.allocate(Messenger.MAX_MESSAGE_BYTES).put(CODE);
      long endSeconds = Epochs.NEVER;
      for (OutboxEntry entry :
          open.subList(start, Math.min(open.size(), start + MAX_QUERY_ID_COUNT))) {
        output.putInt((int) entry.getId());
        endSeconds = Math.min(endSeconds, entry.getHeader().writtenSeconds() + MAX_AGE_SECONDS);
      }
      byte[] body = Fields.toArray(output);
      Item item = new Item(Packet.computeNoticeId(body), 0, endSeconds, Item.Kind.NOTICE);
      queries.add(new Query(item, body));
    }
    return queries;
  }

  /**
   * Returns how many of {@code newestFirst} lie in the pages that the known losses have reached.
   */
  private int countQueried(List<OutboxEntry> newestFirst, Device device) {
    int count = PAGE_MESSAGE_COUNT;
    for (int index = count - PAGE_MARGIN_COUNT; index < newestFirst.size(); index++) {
      OutboxEntry entry = newestFirst.get(index);
      if (entry.getDeliveries().has(getPresentSlot(entry, device).subject(), Deliveries.LOST)) {
        count = ((index + PAGE_MARGIN_COUNT) / PAGE_MESSAGE_COUNT + 1) * PAGE_MESSAGE_COUNT;
      }
    }
    return Math.min(count, newestFirst.size());
  }

  private Slot getPresentSlot(OutboxEntry entry, Device device) {
    return Objects.requireNonNull(routes.findSlot(entry, device, device.getPeerIncarnation()));
  }

  private List<OutboxEntry> listAcknowledgedEarlier(Device device) {
    List<OutboxEntry> entries = new ArrayList<>(0);
    if (device.getPeerIncarnation() == 0) {
      return entries;
    }
    long oldestSeconds = clock.getWallSeconds() - MAX_AGE_SECONDS;
    for (long conversationId : routes.listOpenConversations(device)) {
      for (OutboxEntry entry : outbox.listMessages(conversationId)) {
        if (entry.getHeader().isQueryable()
            && entry.getHeader().writtenSeconds() > oldestSeconds
            && isAcknowledgedEarlier(entry, device)) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  private boolean isAcknowledgedEarlier(OutboxEntry entry, Device device) {
    Slot present = routes.findSlot(entry, device, device.getPeerIncarnation());
    return present != null
        && entry
            .getDeliveries()
            .has(
                present.subject(),
                Deliveries.ACKNOWLEDGED,
                slot -> slot.deviceId() == device.getId() && !slot.equals(present));
  }

  /** A message that is already known to be lost stays so until it is acknowledged again. */
  private boolean isAnswered(OutboxEntry entry, Device device) {
    Slot present = getPresentSlot(entry, device);
    return entry.getDeliveries().has(present, Deliveries.ACKNOWLEDGED)
        || entry.getDeliveries().has(present.subject(), Deliveries.LOST);
  }
}
