package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;

/** The devices of one run with their checkers, and the actions of their owners. */
final class Population {
  private static final List<Integer> CAPACITIES_BYTES = List.of(32_000, 32_000, 48_000, 100_000);

  final int siteCount;
  final Topology topology;
  final List<Device> devices = new ArrayList<>();
  final List<Device> phones = new ArrayList<>();
  final HandoffChecker handoffChecker;

  final CacheChecker.History history = new CacheChecker.History();
  final Map<String, Message> messagesByText = history.messagesByText;

  private final SimulationContext context;

  Population(SimulationContext context) {
    this.context = context;
    handoffChecker = new HandoffChecker(context);
    siteCount = context.drawElement(List.of(1, 1, 2, 2, 3, 6));
    topology = Topology.draw(context, siteCount);
    for (int i = context.random.nextInt(2, 4); i > 0; i--) {
      phones.add(addDevice("phone" + phones.size(), Role.PHONE));
    }
    if (phones.size() == 2 || context.random.nextBoolean()) {
      addDevice("relay", Role.RELAY);
    }
    for (int i = 0; i < phones.size(); i++) {
      for (int j = 0; j < i; j++) {
        connectPhones(phones.get(i), phones.get(j));
      }
    }
  }

  private Device addDevice(String name, Role role) {
    long capacityBytes = context.drawElement(CAPACITIES_BYTES);
    Device device =
        new Device(context, topology, name, role, capacityBytes, context.random.nextInt(siteCount));
    DeliveryChecker deliveryChecker = new DeliveryChecker(device, messagesByText);
    context.frameChecks.add(() -> device.callNode(deliveryChecker::checkInboxIfChanged));

    device.observers.add(deliveryChecker);
    device.observers.add(new OutboxChecker(device, messagesByText));
    device.observers.add(handoffChecker.addDevice(device));
    device.observers.add(new AnnouncementChecker(device));
    device.observers.add(new CacheChecker(device, history));

    if (context.checksReconciliation) {
      device.observers.add(new ReconciliationChecker(device));
    }
    device.moving = context.random.nextBoolean();
    devices.add(device.createNode());
    return device;
  }

  private void connectPhones(Device first, Device second) {
    if (context.drawChance(0.4)) {
      context.log("%s invites %s", first, second);
      String invitation = first.getMessenger().createInvitation(second.name);
      second.getMessenger().acceptInvitation(first.name, invitation);
      return;
    }
    byte[] secret = context.createRandomSource().nextBytes(32);
    int firstZone = first.getNode().getStatus().homeZone();
    int secondZone = second.getNode().getStatus().homeZone();
    first.getMessenger().importChannel(second.name, secret, true, secondZone);
    second.getMessenger().importChannel(first.name, secret, false, firstZone);
  }

  /** Returns a running clone of {@code device}, whose announcements count as the original's. */
  Device startClone(Device device) {
    Device clone = device.startClone();
    clone.observers.add(device.getObserver(AnnouncementChecker.class));
    clone.recover();
    return clone;
  }

  /** One in four compresses, and the others take their whole length in a packet. */
  private static String createPadding(int length, int messageIndex) {
    int limit = messageIndex % 4 == 3 ? '$' : '~';
    return new String(new Random(messageIndex).ints(length, '!', limit).toArray(), 0, length);
  }

  Message sendMessage(Device sender, Device recipient, int ttlSeconds) {
    String prefix = messagesByText.size() + " ";
    int paddingLength = context.drawElement(List.of(0, 60, Messenger.MAX_MESSAGE_BYTES - 4));
    Message message =
        new Message(
            sender,
            recipient,
            prefix + createPadding(paddingLength, messagesByText.size()),
            ttlSeconds);
    messagesByText.values().stream()
        .filter(earlier -> earlier.sender == sender)
        .forEach(Message::recordLaterSend);
    messagesByText.put(message.text, message);
    byte[] text = message.text.getBytes(UTF_8);
    Runnable send =
        () -> message.id = sender.getMessenger().send(recipient.name, text, ttlSeconds, null);
    boolean batched = messagesByText.size() % 3 == 0;
    try {
      message.acknowledged =
          sender.callNode(
              batched ? node -> node.getMessenger().runBatch(send) : node -> send.run());
      context.countIf(message.acknowledged, Statistic.ACKNOWLEDGED_SENDS);
      // From the disk, because a call would reload a node whose send has just found the damage.
      message.senderIncarnation = sender.damaged ? sender.readIncarnation() : 0;
      context.log("%s has ID %s and TTL %s", message, message.id, ttlSeconds);
    } catch (RefusedException e) {
      message.refusal = String.valueOf(e.getMessage());
      context.recordEvent(Statistic.REFUSED_SENDS, "%s is refused: %s", message, message.refusal);
    }
    return message;
  }

  void receiveMessages(Device phone) {
    receiveMessages(phone, context.random.nextInt(1, 5), context.drawChance(0.3));
  }

  void receiveMessages(Device phone, int maxCount, boolean includePossibleDuplicates) {
    DeliveryChecker checker = phone.getObserver(DeliveryChecker.class);
    try {
      if (!phone.callNode(node -> checker.receiveMessages(maxCount, includePossibleDuplicates))) {
        checker.handleInterruptedReceive(maxCount);
      }
    } catch (RefusedException e) {
      context.log("%s refuses to receive: %s", phone, e.getMessage());
    }
  }
}
