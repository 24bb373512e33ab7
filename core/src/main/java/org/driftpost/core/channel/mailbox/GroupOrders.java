package org.driftpost.core.channel.mailbox;

import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordType;

/**
 * Where this node's next message to each group goes: a list's stream, and in the state word the
 * latest order key, which outlives the deletion of its message.
 */
public final class GroupOrders {
  private static final int VERSION = 1;

  private record Order(int recordId, SendStream stream) {}

  private final ChannelStore store;
  private final RandomSource random;
  private final Map<Long, Order> orders = new HashMap<>(0);

  GroupOrders(ChannelStore store, RandomSource random) {
    this.store = store;
    this.random = random;
    store.forEach(
        RecordType.GROUP_ORDER,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          orders.put(input.getLong(), new Order(recordId, SendStream.decode(input)));
        });
  }

  /** Stages a record, new if {@code recordId} is negative, and returns its ID. */
  public static int putRecord(
      ChannelStore store, int recordId, long groupId, SendStream stream, long latestKey) {
    byte[] body =
        Fields.encode(output -> stream.encode(output.put((byte) VERSION).putLong(groupId)));
    return store.put(recordId, RecordType.GROUP_ORDER, body, latestKey);
  }

  /** Stages the group's stream at its first use. */
  SendStream getStream(long groupId) {
    return getOrder(groupId).stream();
  }

  void setStream(long groupId, SendStream stream) {
    orders.put(groupId, new Order(getOrder(groupId).recordId(), stream));
    save(groupId, 0);
  }

  long getLatestKey(long groupId) {
    return store.records.getState(getOrder(groupId).recordId());
  }

  void save(long groupId, long latestKey) {
    Order order = getOrder(groupId);
    putRecord(store, order.recordId(), groupId, order.stream(), latestKey);
  }

  void handleRestore(long nowSeconds) {
    orders.forEach(
        (groupId, order) -> {
          store.prepareRewrite();
          order.stream().restart(random, nowSeconds);
          save(groupId, getLatestKey(groupId));
        });
  }

  void remove(long groupId) {
    Order order = orders.remove(groupId);
    if (order != null) {
      store.records.remove(order.recordId());
    }
  }

  private Order getOrder(long groupId) {
    return orders.computeIfAbsent(
        groupId,
        id -> {
          SendStream stream = SendStream.create(random);
          return new Order(putRecord(store, -1, id, stream, 0), stream);
        });
  }
}
