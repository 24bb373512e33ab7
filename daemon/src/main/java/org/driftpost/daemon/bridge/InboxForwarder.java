package org.driftpost.daemon.bridge;

import static org.driftpost.daemon.bridge.InboxCursor.getNumber;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.driftpost.daemon.bridge.RequestTemplate.RejectedException;
import org.driftpost.daemon.bridge.RequestTemplate.UnreachableException;
import org.driftpost.host.loop.DaemonLog;
import org.jspecify.annotations.Nullable;

/**
 * Hands each message of the inbox to the far end, at least once: alarms first, and the others in
 * the order of delivery. An outage keeps that order. A message that is rejected, or that fails
 * while a later one is accepted, is held and retried apart from the others.
 */
final class InboxForwarder {
  private static final int PAGE_MESSAGE_COUNT = 100;
  private static final long ALARM_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long HELD_RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long RETRY_SLICE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long the next message must fail before later ones are tried. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The failures of the message after the cursor. */
  private static final class Stall {
    final long number;
    long startNanos = System.nanoTime();
    long lastProbeNumber;
    long probeCount;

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

  private final Deque<Long> dueHeldNumbers = new ArrayDeque<>();
  private long nextHeldRetryNanos = System.nanoTime();

  private @Nullable Stall stall;

  /** Has the backoff of the stalled message. */
  private final RetryQueue<Long> stalledNumbers = new RetryQueue<>();

  /** The latest accepted probe. An earlier message has lost its turn, so one failure holds it. */
  private long acceptedProbeNumber;

  InboxForwarder(InboxCursor cursor, ForwardClient client, DaemonLog log) {
    this.cursor = cursor;
    this.client = client;
    this.log = log;
  }

  /** Forwards the alarms, one page and some held messages. Returns whether more may be waiting. */
  boolean forwardMessages() throws IOException {
    if (cursor.reloadPosition()) {
      scannedNumber = 0;
      acceptedProbeNumber = 0;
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
    IOException failure = cursor.isAcceptedAhead(number) ? null : forwardMessage(message, true);
    if (failure != null) {
      boolean concernsMessage =
          failure instanceof RejectedException
              || (number < acceptedProbeNumber && !(failure instanceof UnreachableException));
      if (!concernsMessage) {
        handleStall(number, failure);
        return false;
      }
      cursor.holdMessage(number);
      log.logWarning(
          "forward_url rejects the message %s (%s); it is kept, and retried each minute"
              .formatted(number, failure.getMessage()));
    } else if (stall != null) {
      log.logInfo("forwarding has resumed");
    }
    endStall();
    return true;
  }

  private void handleStall(long number, IOException failure) throws IOException {
    log.logWarning(
        "forwarding is paused at the message %s, and will be retried: %s"
            .formatted(number, failure.getMessage()));
    Stall current = stall;
    if (current == null || current.number != number) {
      endStall();
      current = new Stall(number);
      stall = current;
      stalledNumbers.add(number);
    }
    if (failure instanceof UnreachableException) {
      current.startNanos = System.nanoTime();
    }
    if (System.nanoTime() - current.startNanos >= PROBE_DELAY_NANOS && tryProbe(current)) {
      endStall();
    } else {
      stalledNumbers.postpone(number);
    }
  }

  private void endStall() {
    if (stall != null) {
      stalledNumbers.remove(stall.number);
      stall = null;
    }
  }

  /**
   * Returns whether the far end accepts a later message, which no status code can tell. Probes
   * alternate between the following messages and the newest, so that a run of failing ones ends.
   */
  private boolean tryProbe(Stall current) throws IOException {
    forwardAlarmsIfDue();
    JsonNode probe = null;
    if (current.probeCount++ % 2 == 1) {
      JsonNode newest = cursor.findNewestMessage();
      probe = getNumber(newest) > current.number ? newest : null;
    }
    if (probe == null) {
      probe = cursor.listMessages(current.lastProbeNumber, 1).get(0);
      current.lastProbeNumber = probe == null ? current.number : getNumber(probe);
    }
    // An accepted message counts without a request: the order is broken already.
    if (probe == null
        || !(cursor.isAcceptedAhead(getNumber(probe)) || forwardMessage(probe, false) == null)) {
      return false;
    }
    acceptedProbeNumber = getNumber(probe);
    return true;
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
      // On a full disk, the acceptance is only in memory.
      JsonNode alarm = cursor.isAcceptedAhead(number) ? null : cursor.findMessage(number);
      IOException failure = alarm == null ? null : forwardMessage(alarm, false);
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
        if (message.path("alarm").asBoolean() && !cursor.isAcceptedAhead(scannedNumber)) {
          alarms.add(scannedNumber);
        }
      }
    } while (page.size() == PAGE_MESSAGE_COUNT);
  }

  /** Works for a bounded time, so that many held messages do not delay a new one. */
  private void retryHeldMessages() throws IOException {
    long sliceStartNanos = System.nanoTime();
    if (dueHeldNumbers.isEmpty() && sliceStartNanos - nextHeldRetryNanos >= 0) {
      dueHeldNumbers.addAll(cursor.loadHeldNumbers());
      nextHeldRetryNanos = sliceStartNanos + HELD_RETRY_INTERVAL_NANOS;
    }
    while (!dueHeldNumbers.isEmpty() && System.nanoTime() - sliceStartNanos < RETRY_SLICE_NANOS) {
      long number = dueHeldNumbers.remove();
      JsonNode message = cursor.findMessage(number);
      if (message == null) {
        log.logInfo("gave up the rejected message " + number + ", which has left the inbox");
        cursor.releaseMessage(number);
      } else if (number <= cursor.getPosition()) {
        forwardMessage(message, false);
      }
      nextHeldRetryNanos = System.nanoTime() + HELD_RETRY_INTERVAL_NANOS;
    }
  }

  /** Returns null once the acceptance is stored, and otherwise the request's failure. */
  private @Nullable IOException forwardMessage(JsonNode message, boolean isNext)
      throws IOException {
    IOException failure = client.sendMessage(message);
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
