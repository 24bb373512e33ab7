package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.model.MalformedDataException;

/** The parameters of {@link Route#EXECUTE_BATCH}: the bodies of several requests to one route. */
public record RequestBatch(Route route, List<ObjectNode> requests) {
  /** Encounters and other clients wait while a batch runs, for up to 1 ms per request. */
  public static final int MAX_REQUEST_COUNT = 50;

  private static final List<Route> ROUTES =
      List.of(
          Route.SEND_MESSAGE,
          Route.CREATE_INVITATION,
          Route.ACCEPT_INVITATION,
          Route.REPORT_REPLACEMENT);

  static RequestBatch parse(Parameters parameters) {
    String path = parameters.getText("path");
    for (Route route : ROUTES) {
      if (route.getPath().equals(path)) {
        return new RequestBatch(route, parameters.getObjects("requests", MAX_REQUEST_COUNT));
      }
    }
    throw new MalformedDataException(
        "parameter 'path' must be one of "
            + ROUTES.stream().map(Route::getPath).collect(Collectors.toList()));
  }

  public ObjectNode toParameters() {
    ObjectNode parameters = Json.createObject().put("path", route.getPath());
    parameters.putArray("requests").addAll(requests);
    return parameters;
  }

  /** Returns whether a repeat of the request or batch {@code parameters} changes nothing. */
  public static boolean hasIdempotencyKeys(JsonNode parameters) {
    return parameters.has("requests")
        ? parameters.get("requests").valueStream().allMatch(RequestBatch::hasIdempotencyKeys)
        : parameters.hasNonNull("idempotency_key");
  }
}
