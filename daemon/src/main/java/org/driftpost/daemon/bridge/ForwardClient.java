package org.driftpost.daemon.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.driftpost.daemon.host.RetryTimer;
import org.jspecify.annotations.Nullable;

/** Makes the requests to {@code forward_url}. Not thread-safe. */
final class ForwardClient {
  private record RecentText(String id, long nanos) {}

  private final BridgeSettings.Forwarding settings;
  private final long startNanos = System.nanoTime();

  /** By sender and text, oldest first. */
  private final Map<List<String>, RecentText> recentTexts = new LinkedHashMap<>();

  private long lastRequestNanos;

  ForwardClient(BridgeSettings.Forwarding settings) {
    this.settings = settings;
  }

  /** Returns null if the far end has accepted the message, and otherwise the request's failure. */
  @Nullable IOException sendMessage(JsonNode message, RequestTemplate.SlowResponseHandler handler)
      throws IOException {
    ObjectNode fields = MessageFields.convertMessage(message);
    List<String> key = List.of(fields.path("from").asText(), fields.path("text").asText());
    String id = fields.path("id").asText();
    awaitSameTextDelay(key, id);
    long requestStartNanos = System.nanoTime();
    try {
      settings.request().send(fields, handler);
      return null;
    } catch (IOException e) {
      return e;
    } finally {
      lastRequestNanos = System.nanoTime() - requestStartNanos;
      recentTexts.remove(key);
      recentTexts.put(key, new RecentText(id, System.nanoTime()));
    }
  }

  boolean wasLastRequestSlow() {
    return TimeUnit.NANOSECONDS.toMillis(lastRequestNanos) >= RequestTemplate.SLOW_RESPONSE_MILLIS;
  }

  /** Returns the duration of the latest request. */
  long getLastRequestNanos() {
    return lastRequestNanos;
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
}
