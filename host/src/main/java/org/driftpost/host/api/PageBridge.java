package org.driftpost.host.api;

import java.io.IOException;
import java.io.StringReader;
import java.util.function.Consumer;

/**
 * Answers the chat page's requests without a socket, for an app that shows the page in a web view.
 * Call it on the node's thread.
 */
public final class PageBridge {
  /** {@code body} is JSON: the result for status 200, and otherwise the error. */
  public record Response(int statusCode, String body) {}

  private final NodeApi api;
  private final Consumer<Exception> failureListener;

  /** {@code failureListener} gets each disk failure and each bug, for the log. */
  public PageBridge(NodeApi api, Consumer<Exception> failureListener) {
    this.api = api;
    this.failureListener = failureListener;
  }

  /** Executes a request. {@code target} is a path with an optional query string. Never throws. */
  public Response handleRequest(String method, String target, String body) {
    try {
      String[] parts = target.split("\\?", 2);
      Route route = Route.find(method, parts[0]);
      Scope.PAGE.checkAccess(route);
      ApiRequest request =
          ApiRequest.parse(route, parts.length == 2 ? parts[1] : null, new StringReader(body));
      return new Response(
          200, Json.getMapper().writeValueAsString(api.execute(route, request.parameters())));
    } catch (IOException | RuntimeException e) {
      ApiError error = ApiError.convertException(e);
      if (!error.isRefusal()) {
        failureListener.accept(e);
      }
      return new Response(error.getStatusCode(), error.toJson().toString());
    }
  }
}
