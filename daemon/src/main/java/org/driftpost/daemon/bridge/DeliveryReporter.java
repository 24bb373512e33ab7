package org.driftpost.daemon.bridge;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.loop.DaemonLog;
import org.jspecify.annotations.Nullable;

/**
 * Tells the far end, at least once, whether each of its messages was delivered. The node holds a
 * message until one thread has stored its outcome in the task, and other threads report that. So an
 * outage of either side changes no outcome.
 */
public final class DeliveryReporter {
  public static final List<String> FIELD_NAMES = List.of("id", "to", "state");

  /** A request without a response occupies its thread until the timeout. */
  static final int THREADS_PER_URL = 8;

  /** The pause after a pass, as a multiple of its duration, which bounds the load on the node. */
  private static final int PAUSE_FACTOR = 4;

  /** Bounds the rate of retries during an outage of the far end. */
  private static final long RETRY_PAUSE_MILLIS = 100L * THREADS_PER_URL;

  private static final String DELIVERED = "delivered";
  private static final String UNCONFIRMED = "unconfirmed";
  private static final String MESSAGE_IDS = "message_ids";
  private static final String STATE = "state";

  private final SharedNode node;
  private final String holdName;
  private final BridgeSettings.Sending settings;
  private final TaskDirectory pendingReports;
  private final DaemonLog log;

  /** The tasks that have an outcome. Guarded by this, as is each change to a task. */
  private final RetryQueue<String> deliveredReports = new RetryQueue<>();

  private final RetryQueue<String> failedReports = new RetryQueue<>();

  /** The tasks with a request in progress, which the report of a resend must not overtake. */
  private final Set<String> activeNames = new HashSet<>();

  DeliveryReporter(
      SharedNode node,
      String bridgeName,
      BridgeSettings.Sending settings,
      TaskDirectory pendingReports,
      DaemonLog log) {
    this.node = node;
    holdName = bridgeName + "/reports";
    this.settings = settings;
    this.pendingReports = pendingReports;
    this.log = log;
  }

  /** Returns the name under which the node must hold a message, or null if there are no reports. */
  @Nullable String findHoldName() {
    return settings.deliveredReport() != null || settings.failedReport() != null ? holdName : null;
  }

  /** Stores that the far end's message {@code id} has the parts {@code messageIds}. */
  synchronized void addReport(String id, String recipient, List<String> messageIds)
      throws IOException {
    if (findHoldName() != null) {
      // The nonce tells a resend's task from that of the failed attempt, which it replaces.
      ObjectNode task = createObject().put("id", id).put("to", recipient);
      messageIds.forEach(
          task.put("nonce", UUID.randomUUID().toString()).putArray(MESSAGE_IDS)::add);
      writeTask(messageIds.get(0), task);
    }
  }

  /** Makes one pass over the pending reports. Returns false, since no pass leaves work undone. */
  boolean storeOutcomes() throws IOException {
    long startNanos = System.nanoTime();
    for (String name : pendingReports.listTasks()) {
      ObjectNode task = findTask(name);
      if (task != null && task.has(STATE)) {
        queueReport(name, task);
      } else if (task != null) {
        storeOutcomeIfFinal(name, task);
      }
    }
    RetryTimer.sleep(PAUSE_FACTOR * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return false;
  }

  private void storeOutcomeIfFinal(String name, ObjectNode task) throws IOException {
    String state = DELIVERED;
    List<Long> heldNumbers = new ArrayList<>();
    for (JsonNode messageId : task.path(MESSAGE_IDS)) {
      List<JsonNode> attempts = SentAttempts.listAttempts(node::callDaemon, messageId.asText());
      // After a restore, a deletion or the retention, nothing will confirm the message.
      String partState =
          attempts.isEmpty() ? UNCONFIRMED : getState(attempts.get(attempts.size() - 1));
      if (partState.equals("queued") || partState.equals("sent")) {
        return;
      } else if (!partState.equals(DELIVERED)) {
        state = partState;
      }
      attempts.stream().limit(1).map(InboxCursor::getNumber).forEach(heldNumbers::add);
    }
    synchronized (this) {
      if (!task.equals(findTask(name))) {
        return;
      }
      writeTask(name, task.put(STATE, state));
    }
    // Before the report, since a resend that answers it needs the hold again.
    for (long number : heldNumbers) {
      node.callDaemon(
          Route.RELEASE_MESSAGE,
          createObject().put("name", holdName).put("sequence_number", number));
    }
    queueReport(name, task);
  }

  /** The node's state {@code delivered} covers only the members that it has sent the message to. */
  static String getState(JsonNode message) {
    String state = message.path(STATE).asText();
    if (state.equals(DELIVERED) && message.path("refused_count").asInt() > 0) {
      return "refused";
    }
    return state.equals(DELIVERED) && message.path("missed_count").asInt() > 0
        ? UNCONFIRMED
        : state;
  }

  /** Sends the next report that is due for one URL, and returns whether there was one. */
  boolean sendReport(boolean isDelivered) throws IOException {
    RetryQueue<String> queue = isDelivered ? deliveredReports : failedReports;
    String name;
    ObjectNode task;
    synchronized (this) {
      name = queue.findDueItem();
      if (name == null) {
        return false;
      }
      task = findTask(name);
      // The next pass queues the task again, if it has an outcome.
      if (task == null || !task.has(STATE) || getQueue(task) != queue || !activeNames.add(name)) {
        queue.remove(name);
        return true;
      }
      queue.claimDueItem();
    }
    RequestTemplate report = isDelivered ? settings.deliveredReport() : settings.failedReport();
    try {
      if (report != null) {
        report.send(task.deepCopy().retain(FIELD_NAMES));
      }
    } catch (IOException e) {
      if (postponeReport(name, task)) {
        log.logWarning(
            "%s has not accepted the report of the message %s (%s); retrying"
                .formatted(isDelivered ? "delivered_url" : "failed_url", name, e.getMessage()));
      } else {
        RetryTimer.sleep(RETRY_PAUSE_MILLIS);
      }
      return true;
    } catch (RuntimeException e) {
      postponeReport(name, task);
      throw e;
    }
    removeReport(name, task);
    return true;
  }

  private RetryQueue<String> getQueue(ObjectNode task) {
    return task.path(STATE).asText().equals(DELIVERED) ? deliveredReports : failedReports;
  }

  private synchronized void queueReport(String name, ObjectNode task) {
    getQueue(task).add(name);
  }

  private synchronized boolean postponeReport(String name, ObjectNode task) {
    activeNames.remove(name);
    return getQueue(task).postpone(name);
  }

  /** The far end can answer a failure with a resend, before it responds to the report. */
  private synchronized void removeReport(String name, ObjectNode reportedTask) throws IOException {
    activeNames.remove(name);
    getQueue(reportedTask).remove(name);
    if (reportedTask.equals(findTask(name))) {
      pendingReports.removeTask(name);
    }
  }

  private void writeTask(String name, ObjectNode task) throws IOException {
    pendingReports.putTask(name, Json.getMapper().writeValueAsBytes(task));
  }

  /** Returns null if the task is finished or damaged. */
  private synchronized @Nullable ObjectNode findTask(String name) throws IOException {
    if (!pendingReports.hasTask(name)) {
      return null;
    }
    try {
      return Json.getMapper().readValue(pendingReports.readTask(name), ObjectNode.class);
    } catch (JsonProcessingException e) {
      log.logWarning(pendingReports.directory().resolve(name) + " is damaged; delete it");
      return null;
    }
  }
}
