package org.driftpost.daemon.bridge;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.driftpost.daemon.bridge.RequestTemplate.RejectedException;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.loop.DaemonLog;

/** Tells the far end, at least once, whether each of its messages was delivered. */
public final class DeliveryReporter {
  public static final List<String> FIELD_NAMES = List.of("id", "to", "state");

  /** The pause after a pass, as a multiple of its duration, which bounds the load on the node. */
  private static final int PAUSE_FACTOR = 4;

  private static final String DELIVERED = "delivered";
  private static final String MESSAGE_IDS = "message_ids";

  private final SharedNode node;
  private final BridgeSettings.Sending settings;
  private final TaskDirectory pendingReports;
  private final DaemonLog log;
  private final Set<String> rejectedNames = new HashSet<>();
  private long lastRetryNanos = System.nanoTime();

  DeliveryReporter(
      SharedNode node,
      BridgeSettings.Sending settings,
      TaskDirectory pendingReports,
      DaemonLog log) {
    this.node = node;
    this.settings = settings;
    this.pendingReports = pendingReports;
    this.log = log;
  }

  /** Stores that the far end's message {@code id} has the parts {@code messageIds}. */
  synchronized void addReport(String id, String recipient, List<String> messageIds)
      throws IOException {
    if (settings.deliveredReport() != null || settings.failedReport() != null) {
      ObjectNode task = createObject().put("id", id).put("to", recipient);
      messageIds.forEach(task.putArray(MESSAGE_IDS)::add);
      pendingReports.putTask(messageIds.get(0), Json.getMapper().writeValueAsBytes(task));
    }
  }

  /** Makes one pass over the pending reports. Returns false, since no pass leaves work undone. */
  boolean sendReports() throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - lastRetryNanos > InboxForwarder.RETRY_INTERVAL_NANOS) {
      rejectedNames.clear();
      lastRetryNanos = startNanos;
    }
    for (String name : pendingReports.listTasks()) {
      if (rejectedNames.contains(name)) {
        continue;
      }
      try {
        if (trySendReport(Json.getMapper().readTree(pendingReports.readTask(name)))) {
          pendingReports.removeTask(name);
        }
      } catch (RejectedException e) {
        rejectedNames.add(name);
        log.logWarning("the far end rejects delivery reports (" + e.getMessage() + "); retrying");
      } catch (JsonProcessingException e) {
        log.logWarning(pendingReports.directory().resolve(name) + " is damaged; delete it");
      }
    }
    RetryTimer.sleep(PAUSE_FACTOR * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return false;
  }

  /** Returns false while the outcome is open. */
  private boolean trySendReport(JsonNode task) throws IOException {
    String state = DELIVERED;
    for (JsonNode messageId : task.path(MESSAGE_IDS)) {
      String partState = findState(messageId.asText());
      if (partState.equals("queued") || partState.equals("sent")) {
        return false;
      } else if (!partState.equals(DELIVERED)) {
        state = partState;
      }
    }
    RequestTemplate report =
        state.equals(DELIVERED) ? settings.deliveredReport() : settings.failedReport();
    if (report != null) {
      ObjectNode fields = createObject().put("id", task.path("id").asText());
      report.send(fields.put("to", task.path("to").asText()).put("state", state));
    }
    return true;
  }

  /** After a restore, a deletion or the retention, nothing will confirm the message. */
  private String findState(String messageId) throws IOException {
    try {
      JsonNode messages = node.callDaemon(Route.LIST_OUTBOX, createObject().put("id", messageId));
      return messages.path(0).path("state").asText();
    } catch (ApiError e) {
      if (e.getCode().equals("unknown_message")) {
        return "unconfirmed";
      }
      throw e;
    }
  }
}
