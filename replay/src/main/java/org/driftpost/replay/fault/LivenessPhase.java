package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.driftpost.core.carry.CountedRecords;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.network.Setting;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/** The last part of a run: no faults, and everyone meets until all that can arrive has arrived. */
record LivenessPhase(SimulationContext context, Population population) {
  /** A message must arrive if it has this long left when the faults end. */
  private static final long MIN_REMAINING_SECONDS = 9 * 3600;

  /** A direct encounter is a round trip. A recovery, its confirmation and a delivery take three. */
  private static final int DEADLINE_ROUND_TRIPS = 4;

  private static final long ROUND_INTERVAL_MILLIS = SimulationContext.HOUR_MILLIS;

  void run() {
    context.log("the liveness phase starts");
    for (Device device : population.devices) {
      device.storage.removeSpaceLimit();
      device.clock.setError(0, 0);
      device.cyclePower();
      if (!device.getNode().getStatus().clockTrusted()) {
        throw new Violation("liveness", "%s does not trust its corrected clock", device);
      }
      device.enrollIfNeeded();
      device.moveTo(device.homeSite);
      population.receiveMessages(device);
    }
    List<Message> required = new ArrayList<>(population.messagesByText.values());
    long endSeconds = context.nowMillis / 1000 + MIN_REMAINING_SECONDS;
    required.removeIf(message -> !isRequired(message, endSeconds));
    List<Message> probes = sendProbes();
    for (List<Message> messages : List.of(probes, required)) {
      messages.removeIf(
          message ->
              context.countIf(isChannelLost(message), Statistic.EXEMPT_CHANNEL_LOST_WITH_A_DISK));
    }
    meetUntil(probes, message -> message.delivered, "is undelivered");
    meetUntil(required, this::isDeliveredOrReported, "is undelivered and unreported");
    if (population.topology.network.getInt(Setting.RECEIPTS) == 1) {
      meetUntil(probes, LivenessPhase::hasReceipt, "has no receipt");
    }
    checkMarksEnd(probes);
    for (Device device : population.devices) {
      population.receiveMessages(device, Integer.MAX_VALUE, true);
      device.cyclePower();
    }
    population.messagesByText.values().forEach(this::checkHandedOut);
  }

  private void meetUntil(List<Message> messages, Predicate<Message> isDone, String failure) {
    List<Message> pending = new ArrayList<>(messages);
    pending.removeIf(isDone);
    for (int roundTrip = 0; !pending.isEmpty(); roundTrip++) {
      if (roundTrip == DEADLINE_ROUND_TRIPS) {
        logState(pending.get(0));
        throw new Violation("liveness", "%s %s", pending.get(0), failure);
      }
      meetInPairs();
      confirmRestores();
      context.nowMillis += ROUND_INTERVAL_MILLIS;
      pending.removeIf(isDone);
    }
  }

  /** Once a restored node's channel has carried a message, new ones need no mark. */
  private void checkMarksEnd(List<Message> probes) {
    List<Message> later = new ArrayList<>();
    for (Message probe : probes) {
      if (probe.recipient.restored || probe.recipient.damaged) {
        LinkGroup.meetReliably(probe.sender, probe.recipient);
        later.add(
            population.sendMessage(probe.sender, probe.recipient, Messenger.DEFAULT_TTL_SECONDS));
      }
    }
    later.removeIf(message -> !message.acknowledged);
    meetUntil(later, message -> message.delivered, "is undelivered");
    for (Message message : later) {
      failIf(message.possibleDuplicate, "liveness", "%s is marked after the recovery", message);
    }
  }

  private void logState(Message message) {
    context.log("the sender has %s", message.sender.findContact(message.recipient));
    context.log("the recipient has %s", message.recipient.findContact(message.sender));
    context.log("the outbox has %s", message.sender.getMessenger().findSentMessage(message.id));
  }

  private static boolean hasReceipt(Message message) {
    SentMessage sent = message.sender.getMessenger().findSentMessage(message.id);
    return sent == null || sent.state() == SentMessage.State.DELIVERED;
  }

  /** A message that was queued when its sender lost data waits for a resend, and must show that. */
  private boolean isDeliveredOrReported(Message message) {
    if (message.delivered) {
      return true;
    }
    SentMessage sent = message.sender.getMessenger().findSentMessage(message.id);
    return context.countIf(
        message.mayAwaitResend()
            && sent != null
            && sent.state() == SentMessage.State.UNCONFIRMED
            && sent.canResend(),
        Statistic.RESTORED_MESSAGES_THAT_AWAIT_A_RESEND);
  }

  /**
   * The owners accept a backup that is too old to recover by itself, and a restored invitation's
   * holder.
   */
  private void confirmRestores() {
    for (Device phone : population.phones) {
      for (Contact contact : phone.getMessenger().listContacts()) {
        if (contact.problem() == Contact.Problem.RESTORE_UNCONFIRMED
            || (contact.problem() == Contact.Problem.RECONNECT_REQUESTED
                && (phone.unansweredInRestoredDisk.contains(contact.name()) || phone.damaged))) {
          phone.getMessenger().confirmContact(contact.id());
          context.count(Statistic.RESTORES_CONFIRMED_BY_THE_CONTACT);
        }
      }
    }
  }

  private void checkHandedOut(Message message) {
    long latestSeconds = context.nowMillis / 1000 + NodeClock.BACKWARD_TOLERANCE_SECONDS;
    if (message.delivered
        && !message.handedOut
        && message.getDeadlineSeconds() > latestSeconds
        && !context.countIf(
            message.lostAfterDelivery, Statistic.EXEMPT_NOT_HANDED_OUT_AFTER_DATA_LOSS)
        && !context.countIf(
            message.recipient.clock.mayHaveConfirmed(message.getExpirySeconds()),
            Statistic.EXEMPT_NOT_HANDED_OUT_UNDER_A_WRONG_CLOCK)
        && !context.countIf(
            message
                .recipient
                .getObserver(DeliveryChecker.class)
                .attributeToInterruptedReceive(message),
            Statistic.EXEMPT_NOT_HANDED_OUT_AFTER_A_CRASH)) {
      throw new Violation("liveness", "%s was delivered, but never handed out", message);
    }
  }

  private boolean isRequired(Message message, long endSeconds) {
    return message.acknowledged
        && !message.delivered
        && message.getExpirySeconds() > endSeconds
        && !context.countIf(message.senderLostData, Statistic.EXEMPT_LOST_WITH_THE_SENDERS_DISK);
  }

  /** Returns whether a limit of a restore or of damage in docs/promises.md applies. */
  private static boolean isChannelLost(Message message) {
    Device sender = message.sender;
    Device recipient = message.recipient;
    if (sender.unansweredInRestoredDisk.contains(recipient.name)
        || recipient.unansweredInRestoredDisk.contains(sender.name)) {
      return true;
    }
    if (!sender.damaged && !recipient.damaged) {
      return false;
    }
    // Damage may have removed a channel record, or exposed its version before a handshake.
    Optional<String> safetyNumber = sender.findContact(recipient).map(Contact::safetyNumber);
    return safetyNumber.isEmpty()
        || !safetyNumber.equals(recipient.findContact(sender).map(Contact::safetyNumber));
  }

  /** Sends a new message on every channel, which shows that it survived the faults. */
  private List<Message> sendProbes() {
    List<Message> probes = new ArrayList<>();
    for (Device sender : population.phones) {
      for (Device recipient : population.phones) {
        if (sender == recipient || (sender.damaged && sender.findContact(recipient).isEmpty())) {
          continue;
        }
        Message probe = population.sendMessage(sender, recipient, Messenger.DEFAULT_TTL_SECONDS);
        if (probe.acknowledged) {
          probes.add(probe);
        } else if (!String.valueOf(probe.refusal).contains("await a receipt")
            && carriesEvictableEnvelope(sender)) {
          // Only the owner's records and unsent envelopes may fill the space for sending.
          throw new Violation("liveness", "%s is refused: %s", probe, probe.refusal);
        }
      }
    }
    return probes;
  }

  private static boolean carriesEvictableEnvelope(Device device) {
    // Commits the evictions that the refused send staged.
    device.getNode().close();
    device.cyclePower();
    RecordStore store = device.openDiskImage();
    List<Long> states = new ArrayList<>();
    store.forEach(
        RecordType.ENVELOPE, (id, buffer, offset, length) -> states.add(store.getState(id)));
    return states.stream().anyMatch(state -> !CountedRecords.decodeUnsent(state));
  }

  private void meetInPairs() {
    List<Device> devices = population.devices;
    devices.forEach(device -> device.moveTo(device.homeSite));
    for (Device first : devices) {
      for (Device second : devices.subList(0, devices.indexOf(first))) {
        LinkGroup.meetReliably(first, second);
        context.runFrameChecks();
      }
    }
  }
}
