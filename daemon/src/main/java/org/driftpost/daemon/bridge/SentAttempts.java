package org.driftpost.daemon.bridge;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Route;

/** Follows a sent message through its resends. */
final class SentAttempts {
  interface Api {
    JsonNode execute(Route route, ObjectNode parameters) throws IOException;
  }

  private SentAttempts() {}

  /** Returns the outbox's rows from {@code messageId} to the latest, or none if it has left. */
  static List<JsonNode> listAttempts(Api api, String messageId) throws IOException {
    List<JsonNode> attempts = new ArrayList<>();
    ObjectNode query = createObject().put("id", messageId);
    try {
      while (true) {
        JsonNode attempt = api.execute(Route.LIST_OUTBOX, query).path(0);
        attempts.add(attempt);
        if (!attempt.path("resent").asBoolean()) {
          return attempts;
        }
        // For an attempt that has a successor, this sends nothing and returns that successor.
        query.set("id", api.execute(Route.RESEND_MESSAGES, query).path(0).path("id"));
      }
    } catch (ApiError | RefusedException e) {
      if (ApiError.convertException(e).getCode().equals("unknown_message")) {
        return List.of();
      }
      throw e;
    }
  }
}
