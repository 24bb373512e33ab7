package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.StringReader;
import java.util.function.Consumer;

/**
 * Answers the chat page's requests without a socket, for an app that shows the page in a web view.
 * Call it on the node's thread.
 *
 * @param failureListener gets each disk failure and each bug, for the log
 */
public record PageBridge(NodeApi api, Consumer<Exception> failureListener) {
  /** {@code body} is JSON: the result for status 200, and otherwise the error. */
  public record Response(int statusCode, String body) {}

  /** Executes a request whose parameters are one JSON object, for any method. Never throws. */
  public Response handleRequest(String method, String path, String parametersJson) {
    try {
      Route route = Route.find(method, path);
      Scope.PAGE.checkAccess(route);
      ObjectNode parameters = ApiRequest.parseBody(new StringReader(parametersJson));
      return new Response(200, Json.getMapper().writeValueAsString(api.execute(route, parameters)));
    } catch (IOException | RuntimeException e) {
      ApiError error = ApiError.convertException(e);
      if (!error.isRefusal()) {
        failureListener.accept(e);
      }
      return new Response(error.getStatusCode(), error.toJson().toString());
    }
  }
}
