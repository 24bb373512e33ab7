package org.driftpost.android.background;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.driftpost.android.AppContext;
import org.driftpost.android.background.PositionSensors.Fix;
import org.driftpost.android.node.PhoneNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.PageBridge.Response;
import org.jspecify.annotations.Nullable;

/**
 * Raises an alarm with the phone's position. It never waits for satellites: without a recent fix,
 * the alarm leaves at once, and a second one follows if a fix comes.
 */
public record AlarmSender(AppContext app, String text, @Nullable String idempotencyKey) {
  public CompletableFuture<Response> raiseAlarm() {
    return app.controller.submit(
        node -> {
          PositionTracker tracker = app.positionTracker;
          Fix fix = tracker == null ? null : tracker.getRecentFix();
          Response response = sendAlarm(node, fix);
          if (tracker != null && fix == null && response.statusCode() == 200) {
            sendPositionLater(tracker);
          }
          return response;
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The controller logs a failure.
  private void sendPositionLater(PositionTracker tracker) {
    tracker
        .requestFix()
        .thenRun(
            () -> {
              Fix fix = tracker.getRecentFix();
              if (fix != null) {
                app.controller.submitAndLogFailure(node -> sendAlarm(node, fix));
              }
            });
  }

  private Response sendAlarm(PhoneNode node, @Nullable Fix fix) throws IOException {
    ObjectNode parameters = Json.createObject().put("text", text);
    if (idempotencyKey != null) {
      // The alarm that adds the position is no repeat of the one without it.
      parameters.put("idempotency_key", idempotencyKey + (fix == null ? "" : " position"));
    }
    if (fix != null) {
      parameters.put("latitude", fix.latitude()).put("longitude", fix.longitude());
    }
    return node.handleRequest("POST", "/v1/alarms", parameters.toString());
  }
}
