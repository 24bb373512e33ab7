package org.driftpost.core.channel.protocol;

import java.util.List;
import java.util.function.IntConsumer;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/**
 * A source and consumer of packets. It only states what is due: the {@link Dispatcher} sends,
 * repeats and withdraws. Every method only stages, and marks in {@code Changes} what it changes.
 */
public interface Traffic {
  /** Appends what the device should get now, oldest first. It changes nothing. */
  void collectDue(Device device, List<Item> due);

  /** Returns the item that {@link #collectDue} would list with {@code itemId}, or null. */
  @Nullable Item findDue(Device device, long itemId);

  /** Appends what needs no envelope, because a shared one covers it, but may pass directly. */
  default void collectCovered(Device device, List<Item> covered) {}

  /** Returns the group whose message the item is, or 0. A bug in its sealing suspends only that. */
  default long getGroupId(long itemId) {
    return 0;
  }

  /** Returns the packet of a due or covered item. The caller adds the status and the answers. */
  Packet createPacket(Device device, Item item, long sealedSeconds);

  /**
   * Stages that a copy has left for that incarnation of the device, in the commit of the handoff.
   * It may be called for each copy, and must work on a full store.
   */
  default void handleDeparture(Device device, long itemId, long recipientIncarnation) {}

  /**
   * Applies a receipt, a vaccine or a refusal, which may be late or repeated. Returns false if no
   * item of this traffic has {@code shortId} as the low 32 bits of its ID.
   */
  boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation);

  /**
   * Applies an authentic message or notice. Returns null if it is another traffic's. A notice that
   * none takes is acknowledged.
   */
  @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival);

  /**
   * Passes the short ID of each of the author's messages that arrived after {@code sinceSeconds}
   * and was acknowledged, oldest first, so that lost receipts can be repeated.
   */
  default void forEachDelivery(Device author, long sinceSeconds, IntConsumer visitor) {}

  /** As {@link #forEachDelivery}, for the messages of any age that have arrived by a resend. */
  default void forEachResentDelivery(Device author, IntConsumer visitor) {}
}
