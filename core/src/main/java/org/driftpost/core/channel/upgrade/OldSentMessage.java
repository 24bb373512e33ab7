package org.driftpost.core.channel.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.wire.Fields;

/**
 * The outbox records of one message.
 *
 * @param sends the first send and the resends that still have a record, oldest first
 * @param copies the members' copies of those sends
 */
record OldSentMessage(List<OldOutboxEntry> sends, List<OldOutboxEntry> copies) {
  /** Returns the messages of {@code outbox}, by the cursor numbers of their earliest sends. */
  static List<OldSentMessage> collect(List<OldOutboxEntry> outbox) {
    List<OldSentMessage> messages = new ArrayList<>();
    Map<Long, OldSentMessage> byId = new HashMap<>();
    // Up to release 0.3.0, only its idempotency key links a resend to the previous send.
    Map<Long, OldSentMessage> byResendKey = new HashMap<>();
    for (OldOutboxEntry send : outbox) {
      if (send.hasAnyFlag(OldOutboxEntry.UNLISTED)) {
        continue;
      }
      OldSentMessage message =
          send.origin() != null && byId.containsKey(send.origin().messageId())
              ? byId.get(send.origin().messageId())
              : byResendKey.get(send.idempotencyHash());
      if (message == null) {
        message =
            new OldSentMessage(
                new ArrayList<>(1),
                send.progress() == null ? Collections.emptyList() : new ArrayList<>());
        messages.add(message);
      }
      message.sends.add(send);
      if (send.progress() != null || send.hasAnyFlag(OldOutboxEntry.RESENT)) {
        byId.put(send.messageId(), message);
        byId.put(message.getFirstId(), message);
        byResendKey.put(computeResendKeyHash(send), message);
      }
    }
    for (OldOutboxEntry copy : outbox) {
      long parentId = copy.transmission().parentId();
      if (byId.containsKey(parentId) && byId.get(parentId).getLastSend().progress() != null) {
        byId.get(parentId).copies.add(copy);
      }
    }
    // Up to release 0.3.0, a deletion removed only the last send.
    messages.removeIf(message -> message.getLastSend().hasAnyFlag(OldOutboxEntry.RESENT));
    return messages;
  }

  /** Returns the deleted private messages whose cancellations may not have arrived. */
  static List<OldSentMessage> collectDeleted(OldStore store) {
    Set<List<Long>> numbers = new HashSet<>();
    for (OldOutboxEntry send : store.getOutbox()) {
      if (!send.hasAnyFlag(OldOutboxEntry.UNLISTED) && send.hasAnyFlag(OldOutboxEntry.CANCELLED)) {
        numbers.add(send.getNumber());
      }
    }
    List<OldSentMessage> messages = new ArrayList<>();
    for (OldOutboxEntry entry : store.getOutbox()) {
      if (entry.keepsCancelledNumber()
          && store.findChannel(entry.channelId()) != null
          && store.findGroup(entry.channelId()) == null
          && numbers.add(entry.getNumber())) {
        messages.add(new OldSentMessage(List.of(entry), List.of()));
      }
    }
    return messages;
  }

  private static long computeResendKeyHash(OldOutboxEntry send) {
    return Fields.hash64(("driftpost resend " + send.messageId()).getBytes(UTF_8)) | 1;
  }

  /** Returns whether only its number remains, which a recipient must not show as a gap. */
  boolean isDeleted() {
    return getLastSend().hasAnyFlag(OldOutboxEntry.UNLISTED);
  }

  boolean isFirstSendStored() {
    return sends.get(0).origin() == null && !hasUnknownFirstSend();
  }

  /** Returns whether {@link #getFirstId} is that of a resend of release 0.3.0. */
  boolean hasUnknownFirstSend() {
    OldOutboxEntry first = sends.get(0);
    return first.hasOption(
        first.origin() == null ? OldOutboxEntry.REPEAT : OldOutboxEntry.ORIGIN_IS_RESEND);
  }

  boolean hasEverLeft() {
    return !isDeleted() && (getLastSend().hasEverLeft() || hasEarlierSendLeft());
  }

  boolean hasEarlierSendLeft() {
    return hasUnknownFirstSend()
        || sends.subList(0, sends.size() - 1).stream()
            .anyMatch(send -> send.hasEverLeft() || !send.hasAnyFlag(OldOutboxEntry.CANCELLED));
  }

  boolean hasResendLeft() {
    int reached = OldOutboxEntry.LEFT | OldOutboxEntry.DELIVERED | OldOutboxEntry.REFUSED;
    return sends.stream()
        .anyMatch(send -> send.messageId() != getFirstId() && send.hasAnyFlag(reached));
  }

  OldOutboxEntry getLastSend() {
    return sends.get(sends.size() - 1);
  }

  long getFirstId() {
    OldOutboxEntry first = sends.get(0);
    return first.origin() == null ? first.messageId() : first.origin().messageId();
  }

  long getWrittenSeconds() {
    OldOutboxEntry first = sends.get(0);
    OldOutboxEntry.Origin origin = first.origin();
    return origin == null || origin.createdSeconds() == 0
        ? first.createdSeconds()
        : Math.min(first.createdSeconds(), origin.createdSeconds());
  }

  /** Returns the {@link OldMessage#getPosition} of the first send. */
  long getPosition() {
    OldOutboxEntry first = sends.get(0);
    return first.origin() == null ? first.getPosition() : first.origin().position();
  }
}
