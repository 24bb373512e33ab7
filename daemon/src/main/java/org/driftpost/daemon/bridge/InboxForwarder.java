package org.driftpost.daemon.bridge;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.driftpost.daemon.bridge.RequestTemplate.RejectedException;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Route;
import org.driftpost.host.loop.DaemonLog;

/**
 * Hands each message of the inbox to the far end, at least once and in the order of delivery. The
 * inbox is the queue: the named cursor passes a message once the far end has accepted it, or once
 * it is recorded as rejected. Only an accepted one is marked read, which lets a full inbox erase
 * it.
 */
final class InboxForwarder {
  static final long RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int PAGE_MESSAGE_COUNT = 100;
  private static final long RETRY_SLICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record RecentText(String id, long nanos) {}

  private final SharedNode node;
  private final String cursorName;
  private final BridgeSettings.Forwarding settings;
  private final TaskDirectory rejectedMessages;
  private final DaemonLog log;
  private final long startNanos = System.nanoTime();

  /** By sender and text, oldest first. */
  private final Map<List<String>, RecentText> recentTexts = new LinkedHashMap<>();

  private final Deque<String> dueRetries = new ArrayDeque<>();
  private long nextRetryNanos = startNanos;

  InboxForwarder(
      SharedNode node,
      String cursorName,
      BridgeSettings.Forwarding settings,
      TaskDirectory rejectedMessages,
      DaemonLog log) {
    this.node = node;
    this.cursorName = cursorName;
    this.settings = settings;
    this.rejectedMessages = rejectedMessages;
    this.log = log;
  }

  /** Forwards one page and some rejected messages. Returns whether more may be waiting. */
  boolean forwardMessages() throws IOException {
    retryRejectedMessages();
    JsonNode page = listMessages(readCursor(), PAGE_MESSAGE_COUNT);
    for (JsonNode message : page) {
      long sequenceNumber = message.path("sequence_number").asLong();
      if (!tryForward(message)) {
        rejectedMessages.putTask(String.format(Locale.ROOT, "%016d", sequenceNumber), new byte[0]);
      }
      storeCursor(sequenceNumber);
    }
    return !page.isEmpty() || !dueRetries.isEmpty();
  }

  /** Works for a bounded time, so that many rejected messages do not delay a new one. */
  private void retryRejectedMessages() throws IOException {
    long sliceStartNanos = System.nanoTime();
    if (dueRetries.isEmpty() && sliceStartNanos - nextRetryNanos >= 0) {
      dueRetries.addAll(rejectedMessages.listTasks());
      nextRetryNanos = sliceStartNanos + RETRY_INTERVAL_NANOS;
    }
    while (!dueRetries.isEmpty() && System.nanoTime() - sliceStartNanos < RETRY_SLICE_NANOS) {
      retryMessage(dueRetries.element());
      dueRetries.remove();
      nextRetryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
    }
  }

  private void retryMessage(String taskName) throws IOException {
    long sequenceNumber = Long.parseLong(taskName);
    JsonNode message = listMessages(sequenceNumber - 1, 1).path(0);
    if (message.path("sequence_number").asLong() != sequenceNumber) {
      log.logInfo("gave up the rejected message " + sequenceNumber + ", which has left the inbox");
      rejectedMessages.removeTask(taskName);
    } else if (tryForward(message)) {
      rejectedMessages.removeTask(taskName);
    }
  }

  /** Returns false if the far end rejects this message, and throws if it takes none. */
  private boolean tryForward(JsonNode message) throws IOException {
    ObjectNode fields = MessageFields.convertMessage(message);
    List<String> key = List.of(fields.path("from").asText(), fields.path("text").asText());
    String id = fields.path("id").asText();
    awaitSameTextDelay(key, id);
    try {
      settings.request().send(fields);
      // Before the cursor moves, since after a kill nothing would return to this message.
      markRead(message);
      return true;
    } catch (RejectedException e) {
      log.logWarning(
          "forward_url rejects messages (%s); they stay unread, and are retried. %s lists their sequence numbers"
              .formatted(e.getMessage(), rejectedMessages.directory()));
      return false;
    } finally {
      recentTexts.remove(key);
      recentTexts.put(key, new RecentText(id, System.nanoTime()));
    }
  }

  /**
   * RapidPro drops a text that repeats its sender's last one within 4 s, which a backlog would
   * cause. The previous run's texts are unknown, so the first message waits too.
   */
  private void awaitSameTextDelay(List<String> key, String id) throws IOException {
    long delayNanos = settings.sameTextDelay().toNanos();
    long nowNanos = System.nanoTime();
    var oldest = recentTexts.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next().nanos() > delayNanos) {
      oldest.remove();
    }
    RecentText recent = recentTexts.get(key);
    long sinceNanos = recent == null || recent.id().equals(id) ? startNanos : recent.nanos();
    RetryTimer.sleep(
        Math.max(0, TimeUnit.NANOSECONDS.toMillis(sinceNanos + delayNanos - nowNanos)));
  }

  private JsonNode listMessages(long afterNumber, int maxCount) throws IOException {
    ObjectNode query = createObject().put("after", afterNumber).put("limit", maxCount);
    return node.callDaemon(Route.LIST_INBOX, query.put("include_possible_duplicates", true));
  }

  /** Reads it for each page, so that {@code cursor set} and a restore take effect. */
  private long readCursor() throws IOException {
    for (JsonNode cursor : node.callDaemon(Route.LIST_CURSORS, createObject())) {
      if (cursor.path("name").asText().equals(cursorName)) {
        return cursor.path("sequence_number").asLong();
      }
    }
    storeCursor(0);
    return 0;
  }

  private void storeCursor(long sequenceNumber) throws IOException {
    node.callDaemon(
        Route.SET_CURSOR,
        createObject().put("name", cursorName).put("sequence_number", sequenceNumber));
  }

  private void markRead(JsonNode message) throws IOException {
    ObjectNode request = createObject().put("contact_id", message.path("contact_id").asText());
    request.putArray("ids").add(message.path("id"));
    try {
      node.callDaemon(Route.MARK_READ, request);
    } catch (ApiError e) {
      // A deletion or damage has taken the contact's record. That must not stop later messages.
      if (!e.getCode().equals("unknown_contact")) {
        throw e;
      }
    }
  }
}
