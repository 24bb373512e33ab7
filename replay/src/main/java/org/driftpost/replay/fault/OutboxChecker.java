package org.driftpost.replay.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.SentMessage;

/** P1: after any restart, the outbox holds each acknowledged message until delivery or expiry. */
record OutboxChecker(Device device, Map<String, Message> messagesByText)
    implements Device.Observer {
  @Override
  public void handleDataLoss(Device.DataLoss loss) {
    messagesByText.values().stream()
        .skip(loss == Device.DataLoss.RESTORE ? device.backupMessageCount : 0)
        .forEach(message -> message.senderLostData |= message.sender == device);
    for (Message message : messagesByText.values()) {
      message.precedesSenderLoss |= message.sender == device;
      message.wasQueuedInRestoredBackup |=
          loss == Device.DataLoss.RESTORE && device.idsQueuedInBackup.contains(message.id);
    }
  }

  @Override
  public void checkRecoveredNode(Node node) {
    Set<Message> stored = new HashSet<>();
    for (SentMessage sent : node.getMessenger().listOutbox(null, Integer.MAX_VALUE)) {
      Message message = messagesByText.get(new String(sent.text(), UTF_8));
      if (message == null
          || message.sender != device
          || (message.acknowledged && message.id != sent.id())) {
        throw new Violation("P1", "%s lists message %s, never sent so", device, sent.id());
      }
      if (!message.recipient.name.equals(sent.to())) {
        throw new Violation("P1", "%s is listed under the name '%s'", message, sent.to());
      }
      if (message.refusal != null) {
        throw new Violation("P1", "%s was refused, but is in the outbox", message);
      }
      if (sent.state() == SentMessage.State.DELIVERED && !message.delivered) {
        throw new Violation("P3", "%s shows as delivered, but is not", message);
      }
      message.id = sent.id();
      stored.add(message);
    }
    for (Message message : messagesByText.values()) {
      if (message.sender == device && mustBeStored(message) && !stored.contains(message)) {
        throw new Violation("P1", "%s was acknowledged, but is not in the outbox", message);
      }
    }
  }

  private boolean mustBeStored(Message message) {
    return message.acknowledged
        && !message.delivered
        && !message.senderLostData
        && !message.expiredBeforeLaterSend
        && device.context.nowMillis / 1000 < message.getExpirySeconds();
  }
}
