package org.driftpost.daemon.bridge;

import static org.driftpost.daemon.bridge.InboxCursor.getNumber;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.driftpost.daemon.bridge.RequestTemplate.RejectedException;
import org.driftpost.daemon.bridge.RequestTemplate.SlowResponseHandler;
import org.driftpost.daemon.bridge.RequestTemplate.UnreachableException;
import org.driftpost.host.loop.DaemonLog;
import org.jspecify.annotations.Nullable;

/**
 * Hands each message of the inbox to the far end, at least once: alarms first, and the others in
 * the order of delivery. A message that is rejected, or that fails both before and after a later
 * one is accepted, is held and retried apart from the others.
 */
final class InboxForwarder {
  private static final int PAGE_MESSAGE_COUNT = 100;
  private static final long ALARM_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long HELD_RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long RETRY_SLICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The far end has accepted {@code number} after the {@code failure} of {@code stalledNumber}. */
  private record AcceptedProbe(long number, long stalledNumber, @Nullable String failure) {}

  /** The failures of the message after the cursor. */
  private static final class Stall {
    final long number;
    ProbeSchedule schedule = new ProbeSchedule(System.nanoTime());
    long lastProbeNumber;
    long probeCount;

    /** Of the latest request for this message: whether it was slow, and what was accepted in it. */
    boolean wasSlow;

    @Nullable Long acceptedProbeNumber;

    Stall(long number) {
      this.number = number;
      lastProbeNumber = number;
    }
  }

  private final InboxCursor cursor;
  private final ForwardClient client;
  private final DaemonLog log;

  private final RetryQueue<Long> alarms = new RetryQueue<>();

  /** Every alarm between the cursor and this number has been queued. */
  private long scannedNumber;

  private long nextScanNanos = System.nanoTime();

  private boolean hasQueuedHeldAlarms;

  private final Deque<Long> dueHeldNumbers = new ArrayDeque<>();
  private long nextHeldRetryNanos = System.nanoTime();

  private @Nullable Stall stall;

  /** Has the backoff of the stalled message. */
  private final RetryQueue<Long> stalledNumbers = new RetryQueue<>();

  /** An earlier message that fails in the same way is held at once. */
  private @Nullable AcceptedProbe acceptedProbe;

  InboxForwarder(InboxCursor cursor, ForwardClient client, DaemonLog log) {
    this.cursor = cursor;
    this.client = client;
    this.log = log;
  }

  /** Forwards the alarms, one page and some held messages. Returns whether more may be waiting. */
  boolean forwardMessages() throws IOException {
    if (cursor.reloadPosition()) {
      scannedNumber = 0;
      acceptedProbe = null;
      hasQueuedHeldAlarms = false;
      dueHeldNumbers.clear();
      nextHeldRetryNanos = System.nanoTime();
      endStall();
    }
    if (stall != null && stalledNumbers.findDueItem() == null) {
      forwardAlarms();
      retryHeldMessages();
      return false;
    }
    if (stall != null) {
      // If the outage has ended, they go first.
      alarms.cancelDelays();
    }
    JsonNode page = cursor.listMessages(cursor.getPosition(), PAGE_MESSAGE_COUNT);
    forwardAlarms();
    retryHeldMessages();
    for (JsonNode message : page) {
      forwardAlarmsIfDue();
      if (!tryForwardNext(message) || !cursor.tryAdvance(getNumber(message))) {
        return false;
      }
    }
    endStall();
    return !page.isEmpty() || !dueHeldNumbers.isEmpty();
  }

  /** Returns whether the cursor may pass the message, which is the next one. */
  private boolean tryForwardNext(JsonNode message) throws IOException {
    long number = getNumber(message);
    IOException failure = cursor.isAcceptedAhead(message) ? null : forwardNext(message);
    if (failure != null) {
      if (!concernsMessage(number, failure)) {
        handleStall(number, failure);
        return false;
      }
      cursor.holdMessage(number);
      log.logWarning(
          "forward_url rejects the message %s (%s); it is kept, and retried each minute"
              .formatted(number, failure.getMessage()));
    } else if (stall != null) {
      // If a probe was accepted, an outage had just ended.
      acceptedProbe = null;
      log.logInfo("forwarding has resumed");
    }
    endStall();
    return true;
  }

  /**
   * A probe breaks the order if an outage ends between the start of this request and its own. So it
   * does not wait for a failure that was slow the last time too. After a fast one, a slow response
   * is more likely the first success.
   */
  private @Nullable IOException forwardNext(JsonNode message) throws IOException {
    Stall current = stall;
    if (current == null || current.number != getNumber(message)) {
      return forwardMessage(message, true, SlowResponseHandler.NONE);
    }
    boolean hasFailedSlowly = current.wasSlow;
    current.wasSlow = false;
    current.acceptedProbeNumber = null;
    return forwardMessage(
        message,
        true,
        () -> {
          current.wasSlow = true;
          if (hasFailedSlowly) {
            sendProbeIfDue(current);
          }
        });
  }

  private boolean concernsMessage(long number, IOException failure) {
    if (acceptedProbe == null || failure instanceof RejectedException) {
      return failure instanceof RejectedException;
    }
    return !(failure instanceof UnreachableException)
        && (number == acceptedProbe.stalledNumber()
            || (number < acceptedProbe.number()
                && Objects.equals(failure.getMessage(), acceptedProbe.failure())));
  }

  private void handleStall(long number, IOException failure) throws IOException {
    log.logWarning(
        "forwarding is paused at the message %s, and will be retried: %s"
            .formatted(number, failure.getMessage()));
    Stall current = stall;
    if (current == null || current.number != number) {
      endStall();
      current = new Stall(number);
      current.wasSlow = client.wasLastRequestSlow();
      stall = current;
      stalledNumbers.add(number);
    }
    if (failure instanceof UnreachableException) {
      current.schedule = new ProbeSchedule(System.nanoTime());
    }
    current.schedule.recordFailure(client.getLastRequestNanos());
    if (!current.wasSlow) {
      sendProbeIfDue(current);
    }
    if (current.acceptedProbeNumber == null) {
      stalledNumbers.postpone(number);
    } else {
      // The message stays due, and its next request decides.
      acceptedProbe = new AcceptedProbe(current.acceptedProbeNumber, number, failure.getMessage());
    }
  }

  private void endStall() {
    if (stall != null) {
      stalledNumbers.remove(stall.number);
      stall = null;
    }
  }

  /** Finds out whether the far end accepts a later message, which no status code can tell. */
  private void sendProbeIfDue(Stall current) throws IOException {
    JsonNode probe = current.schedule.isProbeDue(System.nanoTime()) ? findProbe(current) : null;
    if (probe != null) {
      current.probeCount++;
      current.schedule.recordProbe(System.nanoTime());
      if (forwardOutOfOrder(probe) == null) {
        current.acceptedProbeNumber = getNumber(probe);
      }
    }
  }

  /**
   * Alternates between the following messages and the newest, so that a run of failing ones ends.
   * Skips accepted ones, which say nothing about the far end's present state.
   */
  private @Nullable JsonNode findProbe(Stall current) throws IOException {
    if (current.probeCount % 2 == 1) {
      JsonNode newest = cursor.findNewestMessage();
      if (getNumber(newest) > current.number && !cursor.isAcceptedAhead(newest)) {
        return newest;
      }
    }
    JsonNode probe;
    do {
      probe = cursor.listMessages(current.lastProbeNumber, 1).get(0);
      current.lastProbeNumber = probe == null ? current.number : getNumber(probe);
    } while (probe != null && cursor.isAcceptedAhead(probe));
    return probe;
  }

  private void forwardAlarmsIfDue() throws IOException {
    if (System.nanoTime() - nextScanNanos >= 0) {
      forwardAlarms();
    }
  }

  /** Works for a bounded time, so that failing alarms do not stop the other messages. */
  private void forwardAlarms() throws IOException {
    queueNewAlarms();
    long sliceStartNanos = System.nanoTime();
    boolean hasFailed = false;
    for (Long number = alarms.findDueItem();
        number != null && !(hasFailed && System.nanoTime() - sliceStartNanos > RETRY_SLICE_NANOS);
        number = alarms.findDueItem()) {
      JsonNode message = cursor.findMessage(number);
      IOException failure =
          message != null && isPendingAlarm(message) ? forwardOutOfOrder(message) : null;
      if (failure == null) {
        alarms.remove(number);
      } else {
        hasFailed = true;
        if (alarms.postpone(number)) {
          log.logWarning(
              "forward_url has not accepted the alarm %s (%s); retrying"
                  .formatted(number, failure.getMessage()));
        }
      }
    }
    nextScanNanos = System.nanoTime() + ALARM_SCAN_INTERVAL_NANOS;
  }

  private void queueNewAlarms() throws IOException {
    scannedNumber = Math.max(scannedNumber, cursor.getPosition());
    JsonNode page;
    do {
      page = cursor.listMessages(scannedNumber, PAGE_MESSAGE_COUNT);
      for (JsonNode message : page) {
        scannedNumber = getNumber(message);
        if (isPendingAlarm(message)) {
          alarms.add(scannedNumber);
        }
      }
    } while (page.size() == PAGE_MESSAGE_COUNT);
  }

  private void queueHeldAlarms(NavigableSet<Long> heldNumbers) throws IOException {
    for (Long next = heldNumbers.higher(0L); next != null; ) {
      long lastNumber = next;
      for (JsonNode message : cursor.listMessages(next - 1, PAGE_MESSAGE_COUNT)) {
        lastNumber = getNumber(message);
        if (heldNumbers.contains(lastNumber) && isPendingAlarm(message)) {
          alarms.add(lastNumber);
        }
      }
      next = heldNumbers.higher(lastNumber);
    }
    hasQueuedHeldAlarms = true;
  }

  private boolean isPendingAlarm(JsonNode message) {
    return message.path("alarm").asBoolean() && !cursor.isAcceptedAhead(message);
  }

  /** Works for a bounded time, so that many held messages do not delay a new one. */
  private void retryHeldMessages() throws IOException {
    long sliceStartNanos = System.nanoTime();
    if (dueHeldNumbers.isEmpty() && sliceStartNanos - nextHeldRetryNanos >= 0) {
      NavigableSet<Long> heldNumbers = cursor.loadHeldNumbers();
      if (!hasQueuedHeldAlarms) {
        queueHeldAlarms(heldNumbers);
      }
      dueHeldNumbers.addAll(heldNumbers);
      nextHeldRetryNanos = sliceStartNanos + HELD_RETRY_INTERVAL_NANOS;
      forwardAlarms();
    }
    while (!dueHeldNumbers.isEmpty() && System.nanoTime() - sliceStartNanos < RETRY_SLICE_NANOS) {
      long number = dueHeldNumbers.remove();
      JsonNode message = cursor.findMessage(number);
      if (message == null) {
        log.logInfo("gave up the rejected message " + number + ", which has left the inbox");
        cursor.releaseMessage(number);
      } else if (number <= cursor.getPosition()) {
        forwardOutOfOrder(message);
      }
      nextHeldRetryNanos = System.nanoTime() + HELD_RETRY_INTERVAL_NANOS;
    }
  }

  private @Nullable IOException forwardOutOfOrder(JsonNode message) throws IOException {
    return forwardMessage(message, false, SlowResponseHandler.NONE);
  }

  /** Returns null once the acceptance is stored, and otherwise the request's failure. */
  private @Nullable IOException forwardMessage(
      JsonNode message, boolean isNext, SlowResponseHandler handler) throws IOException {
    IOException failure = client.sendMessage(message, handler);
    if (failure == null) {
      cursor.markAccepted(message, isNext);
      if (message.path("alarm").asBoolean()) {
        alarms.remove(getNumber(message));
        dueHeldNumbers.remove(getNumber(message));
      }
    }
    return failure;
  }
}
