package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.replay.fault.Violation.failIf;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.time.NodeClock;

/** P3: a message is delivered and handed out at most once, intact, and before its expiry. */
final class DeliveryChecker implements Device.Observer {
  private final Device device;
  private final Map<String, Message> messagesByText;

  /** The wall clock at each delivery that no commit has covered yet, by message ID. */
  private final Map<Long, Long> stagedDeliveries = new HashMap<>();

  /** The same for deliveries whose commit may or may not have reached the disk. */
  private final Map<Long, Long> uncertainDeliveries = new HashMap<>();

  private final Map<Long, Long> committedDeliveries = new HashMap<>();

  /** The messages that were shown, and arrived again after a loss of data. */
  private final Set<Long> repeatedIds = new HashSet<>();

  private boolean inboxChanged;

  /** The most messages that the interrupted calls of {@code receive} can have consumed. */
  private int interruptedReceiveCount;

  DeliveryChecker(Device device, Map<String, Message> messagesByText) {
    this.device = device;
    this.messagesByText = messagesByText;
  }

  @Override
  public void onMessageDelivered(long messageId) {
    long wallMillis = device.clock.getWallMillis();
    // A damaged clock record leaves the node only its build date to compare with.
    long earliestMillis =
        device.damaged
            ? NodeClock.EARLIEST_SECONDS * 1000
            : SimulationContext.START_MILLIS - SimulationContext.HOUR_MILLIS;
    if (wallMillis < earliestMillis) {
      throw new Violation("P3", "%s delivers with a clock from before its creation", device);
    }
    boolean repeated =
        stagedDeliveries.put(messageId, wallMillis / 1000) != null
            || committedDeliveries.containsKey(messageId);
    // A send that a crash undid may have had the same ID as the next one.
    Message message =
        messagesByText.values().stream()
            .filter(sent -> sent.id == messageId)
            .reduce((earlier, later) -> later)
            .orElse(null);
    if (repeated) {
      failIf(
          message == null || !message.recipientLostData,
          "P3",
          "%s delivers message %s twice",
          device,
          messageId);
      if (Objects.requireNonNull(message).delivered) {
        repeatedIds.add(messageId);
      }
    }
    inboxChanged = true;
  }

  @Override
  public void onCommitted() {
    inboxChanged |= !stagedDeliveries.isEmpty();
    committedDeliveries.putAll(stagedDeliveries);
    stagedDeliveries.clear();
  }

  @Override
  public void onStoreOpened() {
    uncertainDeliveries.putAll(stagedDeliveries);
    stagedDeliveries.clear();
  }

  @Override
  public void handleDataLoss(Device.DataLoss loss) {
    for (Message message : messagesByText.values()) {
      if (message.recipient == device) {
        message.recordRecipientLoss();
        // A new identity is a new recipient, to which pending messages follow.
        message.handedOut &= loss != Device.DataLoss.NEW_IDENTITY;
      }
    }
    repeatedIds.clear();
    if (loss == Device.DataLoss.NEW_IDENTITY) {
      stagedDeliveries.clear();
      committedDeliveries.clear();
    }
  }

  @Override
  public void checkRecoveredNode(Node node) {
    Set<Message> listed = checkInbox(node);
    uncertainDeliveries.clear();
    for (Message message : messagesByText.values()) {
      if (message.recipient == device
          && message.delivered
          && !message.handedOut
          && !message.recipientLostData
          && device.context.nowMillis / 1000 < message.getExpirySeconds()
          && !listed.contains(message)
          && !isErasedAsHandedOut(message)) {
        throw new Violation("P3", "%s was delivered, but is gone from the inbox", message);
      }
    }
    markConsumedMessages(listed);
  }

  /** Of the {@code listed} messages, marks those that an interrupted call has consumed. */
  private void markConsumedMessages(Set<Message> listed) {
    List<Message> candidates =
        listed.stream()
            .filter(message -> message.receiveInterrupted && !message.handedOut)
            .toList();
    if (!candidates.isEmpty()) {
      Set<Long> receivableIds = device.listReceivableIds();
      candidates.forEach(
          message -> message.consumedByInterruptedReceive = !receivableIds.contains(message.id));
    }
  }

  /**
   * Returns whether an interrupted call has consumed the message, so that a full inbox may erase
   * it. The message must have been in the inbox after that crash.
   */
  private boolean isErasedAsHandedOut(Message message) {
    message.handedOut =
        device.context.countIf(
            message.consumedByInterruptedReceive && attributeToInterruptedReceive(message),
            Statistic.EXEMPT_NOT_HANDED_OUT_AFTER_A_CRASH);
    return message.handedOut;
  }

  void checkInboxIfChanged(Node node) {
    if (inboxChanged) {
      checkInbox(node);
    }
  }

  void receiveMessages(int maxCount, boolean includePossibleDuplicates) {
    for (ReceivedMessage received :
        device.getMessenger().receive(maxCount, includePossibleDuplicates)) {
      failIf(
          received.possibleDuplicate() && !includePossibleDuplicates,
          "P3",
          "%s hands out the possible duplicate %s unasked",
          device,
          received.id());
      checkHandedOut(received);
    }
  }

  private void checkHandedOut(ReceivedMessage received) {
    Message message = findMessage(received);
    // A damaged disk loses its records when the node finds the damage, which may be later.
    long incarnation = device.readIncarnation();
    // The node chooses its incarnation, so a new one alone does not prove a loss.
    boolean mayRepeat =
        received.possibleDuplicate()
            && (device.damaged || !message.handedOutByPresentDisk)
            && incarnation != message.handoutIncarnation;
    failIf(message.handedOut && !mayRepeat, "P3", "%s is handed out twice", message);
    if (device.clock.getWallMillis() / 1000 >= message.getDeadlineSeconds()) {
      throw new Violation("P3", "%s is handed out after its expiry", message);
    }
    message.handedOut = true;
    message.handedOutByPresentDisk = true;
    message.handoutIncarnation = incarnation;
  }

  void handleInterruptedReceive(int maxCount) {
    interruptedReceiveCount += maxCount;
    for (Message message : messagesByText.values()) {
      message.receiveInterrupted |= message.recipient == device && message.delivered;
    }
  }

  /** Returns whether an interrupted call explains the loss of one more message. */
  boolean attributeToInterruptedReceive(Message message) {
    return message.receiveInterrupted && interruptedReceiveCount-- > 0;
  }

  private Set<Message> checkInbox(Node node) {
    Set<Message> listed = new HashSet<>();
    for (ReceivedMessage received : node.getMessenger().listInbox(null, Integer.MAX_VALUE)) {
      Message message = findMessage(received);
      failIf(!listed.add(message), "P3", "%s is in the inbox twice", message);
      checkMark(message, received.possibleDuplicate());
      Long uncertainSeconds = uncertainDeliveries.get(received.id());
      if (uncertainSeconds != null && !stagedDeliveries.containsKey(received.id())) {
        committedDeliveries.putIfAbsent(received.id(), uncertainSeconds);
      }
      Long deliveredSeconds = committedDeliveries.get(received.id());
      if (deliveredSeconds != null && deliveredSeconds >= message.getDeadlineSeconds()) {
        throw new Violation("P3", "%s was delivered after its expiry", message);
      }
      if (deliveredSeconds != null && !message.delivered) {
        message.delivered = true;
        device.context.count(Statistic.DELIVERIES);
      }
    }
    inboxChanged = false;
    return listed;
  }

  private void checkMark(Message message, boolean possibleDuplicate) {
    if (possibleDuplicate) {
      failIf(
          !device.restored && !device.damaged && !message.mayPrecedeSenderLoss(),
          "P3",
          "%s is a possible duplicate, but neither end has lost data",
          message);
      device.context.countIf(!message.possibleDuplicate, Statistic.POSSIBLE_DUPLICATES);
    } else {
      failIf(repeatedIds.contains(message.id), "P3", "%s is shown again without a mark", message);
    }
    message.possibleDuplicate = possibleDuplicate;
  }

  private Message findMessage(ReceivedMessage received) {
    Message message = messagesByText.get(new String(received.text(), UTF_8));
    if (message == null
        || message.refusal != null
        || message.recipient != device
        || (message.id != 0 && message.id != received.id())
        || !message.recordReceivedExpiry(received.expirySeconds())) {
      throw new Violation("P3", "%s has message %s, never sent so", device, received.id());
    }
    if (!message.sender.name.equals(received.from())) {
      throw new Violation("P3", "%s is listed under the name '%s'", message, received.from());
    }
    message.id = received.id();
    return message;
  }
}
