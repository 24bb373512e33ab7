package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.util.StringJoiner;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.Backup;
import org.jspecify.annotations.Nullable;

/** Calls a daemon's API through HttpURLConnection, which loads few classes and no TLS. */
final class HttpApiClient {
  private static final int TIMEOUT_MILLIS = 30_000;

  private HttpApiClient() {}

  /**
   * Returns null if nothing listens at {@code baseUrl}, so that nothing was sent. An error that the
   * daemon reports is an {@link ApiError}. A {@code bodyOutput} gets a successful response's body,
   * and the result is then empty.
   */
  static @Nullable JsonNode tryExecute(
      String baseUrl,
      String token,
      Route route,
      ObjectNode parameters,
      @Nullable OutputStream bodyOutput)
      throws IOException {
    String target = baseUrl + route.getPath() + (route.hasBody() ? "" : formatQuery(parameters));
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(target).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(route.getMethod());
    connection.setRequestProperty("Authorization", "Bearer " + token);
    // On a reused connection, a daemon that was already dead looks like one that died mid-request.
    connection.setRequestProperty("Connection", "close");
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(!route.getMethod().equals("GET"));
    byte[] request = route.hasBody() ? Json.getMapper().writeValueAsBytes(parameters) : new byte[0];
    // Streaming stops the JDK's silent retry, which could hand out messages or change the node
    // twice.
    if (connection.getDoOutput()) {
      connection.setFixedLengthStreamingMode(request.length);
    }
    try {
      connection.connect();
    } catch (ConnectException e) {
      return null;
    }
    if (connection.getDoOutput()) {
      try (OutputStream output = connection.getOutputStream()) {
        output.write(request);
      }
    }
    if (bodyOutput != null && connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
      // It is chunked, so reading fails if it is cut off.
      try (InputStream input = connection.getInputStream()) {
        input.transferTo(bodyOutput);
      }
      return Json.createObject();
    }
    return readResponse(connection, route);
  }

  private static JsonNode readResponse(HttpURLConnection connection, Route route)
      throws IOException {
    int statusCode = connection.getResponseCode();
    // A streaming connection discards the body of this response.
    if (statusCode == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw new ApiError(
          statusCode, "unauthorized", "the daemon does not accept the api-token; restart it");
    }
    boolean succeeded = statusCode == HttpURLConnection.HTTP_OK;
    byte[] body;
    try (InputStream input =
        succeeded ? connection.getInputStream() : connection.getErrorStream()) {
      if (succeeded && route == Route.EXPORT_BACKUP) {
        body = Backup.readArchive(input);
      } else {
        body = input == null ? new byte[0] : input.readAllBytes();
      }
    }
    // Reading a chunked response, which states no length, fails by itself if it is cut off.
    boolean chunked = "chunked".equals(connection.getHeaderField("Transfer-Encoding"));
    if (!chunked && body.length != connection.getContentLengthLong()) {
      throw new IOException("the response was cut off after " + body.length + " bytes");
    }
    if (succeeded) {
      return route.isBinary() ? new BinaryNode(body) : Json.getMapper().readTree(body);
    }
    JsonNode error = Json.getMapper().readTree(body);
    throw new ApiError(
        statusCode,
        error.path("code").asText(),
        error.path("error").asText("HTTP status " + statusCode));
  }

  private static String formatQuery(ObjectNode parameters) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (var property : parameters.properties()) {
      if (!property.getValue().isNull()) {
        query.add(property.getKey() + "=" + URLEncoder.encode(property.getValue().asText(), UTF_8));
      }
    }
    return query.toString();
  }
}
