package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.state.Suspensions;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/** All registered {@link Traffic} as one. The packages above the protocol add theirs. */
public final class Traffics {
  private final List<Traffic> all = new ArrayList<>(3);

  private final Suspensions suspensions;

  public Traffics(Suspensions suspensions) {
    this.suspensions = suspensions;
  }

  /** Items are sent in the order in which their traffic was added. */
  public void add(Traffic traffic) {
    all.add(traffic);
  }

  void forEachDue(Device device, BiConsumer<Traffic, Item> visitor) {
    forEachCollected(device, (traffic, items) -> traffic.collectDue(device, items), visitor);
  }

  void forEachCovered(Device device, BiConsumer<Traffic, Item> visitor) {
    forEachCollected(device, (traffic, items) -> traffic.collectCovered(device, items), visitor);
  }

  /** Returns whether a shared envelope holds a message that the device has not acknowledged. */
  public boolean hasCoveredItem(Device device) {
    List<Item> covered = new ArrayList<>(0);
    all.forEach(traffic -> traffic.collectCovered(device, covered));
    return !covered.isEmpty();
  }

  private void forEachCollected(
      Device device, BiConsumer<Traffic, List<Item>> collector, BiConsumer<Traffic, Item> visitor) {
    for (Traffic traffic : all) {
      List<Item> items = new ArrayList<>(0);
      collector.accept(traffic, items);
      items.removeIf(item -> isWithheld(device, traffic, item));
      items.forEach(item -> visitor.accept(traffic, item));
    }
  }

  @Nullable DueItem findDue(Device device, long itemId) {
    for (Traffic traffic : all) {
      Item item = traffic.findDue(device, itemId);
      if (item != null && !isWithheld(device, traffic, item)) {
        return new DueItem(traffic, item);
      }
    }
    return null;
  }

  /** An office that may take this node for another worker gets only what cannot wait. */
  private boolean isWithheld(Device device, Traffic traffic, Item item) {
    return (device.getCardChange() != null && item.kind() != Item.Kind.URGENT_MESSAGE)
        || (!suspensions.isEmpty() && suspensions.isSuspended(traffic.getGroupId(item.id())));
  }

  /** Runs {@code task} so that a bug in it suspends the item's group, if it has one. */
  public boolean callIsolated(DueItem due, BooleanSupplier task) {
    long groupId = due.traffic().getGroupId(due.item().id());
    return groupId == 0
        ? task.getAsBoolean()
        : suspensions.callIsolated(groupId, false, task::getAsBoolean);
  }

  void handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    for (Traffic traffic : all) {
      if (traffic.handleAnswer(device, shortId, answer, incarnation)) {
        return;
      }
    }
  }

  /** An item's ID is unique across all traffic, and a loaded transmission does not know its own. */
  void handleDeparture(Device device, long itemId, long incarnation) {
    all.forEach(traffic -> traffic.handleDeparture(device, itemId, incarnation));
  }

  Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    for (Traffic traffic : all) {
      Outcome outcome = traffic.handlePacket(device, packet, arrival);
      if (outcome != null) {
        return outcome;
      }
    }
    // Its sender has a later release, and would otherwise repeat it for ever.
    return packet.kind() == Packet.Kind.NOTICE ? Outcome.APPLIED : Outcome.UNANSWERED;
  }

  void forEachResentDelivery(Device author, IntConsumer visitor) {
    all.forEach(traffic -> traffic.forEachResentDelivery(author, visitor));
  }

  void forEachDelivery(Device author, long sinceSeconds, IntConsumer visitor) {
    all.forEach(traffic -> traffic.forEachDelivery(author, sinceSeconds, visitor));
  }
}
