package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.regex.Pattern;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.Scope;

/** Checks and decodes one HTTP request, and writes its response. */
record ApiExchange(HttpExchange http, ExchangeExecutor executor) {
  static final String JSON_TYPE = "application/json";

  // The server copies each write into a buffer of twice its size, and keeps that buffer.
  private static final int WRITE_BYTES = 16 * 1024;
  private static final int CHUNKED_LENGTH = 0;
  private static final int NO_BODY_LENGTH = -1;

  private static final int MAX_BODY_BYTES = 512 * 1024;
  // A network file of 4 MiB, in Base64.
  private static final int MAX_NETWORK_BODY_BYTES = 6 * 1024 * 1024;
  private static final int MAX_ANONYMOUS_BODY_BYTES = 1024;
  // Parsing a long string takes five times its size, so only one thread does it at a time.
  private static final Object PARSER_LOCK = new Object();
  // Any port is allowed, because an SSH tunnel changes it.
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost|127(\\.\\d{1,3}){3}|\\[(::1|0:0:0:0:0:0:0:1)])(:\\d{1,5})?",
          Pattern.CASE_INSENSITIVE);

  /** Refuses other web pages: by Host after DNS rebinding, and by Origin otherwise. */
  void checkOrigin() {
    String host = http.getRequestHeaders().getFirst("Host");
    if (host == null || !LOOPBACK_HOST.matcher(host).matches()) {
      throw new ApiError(403, "forbidden", "the Host header must name a loopback address");
    }
    String origin = http.getRequestHeaders().getFirst("Origin");
    if (origin != null && !origin.equals("http://" + host)) {
      throw new ApiError(403, "forbidden", "requests from other origins are refused");
    }
  }

  Scope authenticate(ApiCredentials credentials) {
    String header = String.valueOf(http.getRequestHeaders().getFirst("Authorization"));
    String scheme = "Bearer ";
    Scope scope =
        header.regionMatches(true, 0, scheme, 0, scheme.length())
            ? credentials.findScope(header.substring(scheme.length()).strip())
            : null;
    if (scope == null) {
      http.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new ApiError(
          401,
          "unauthorized",
          "send 'Authorization: Bearer TOKEN' with the data directory's api-token");
    }
    return scope;
  }

  Route findRoute() {
    String path = http.getRequestURI().getPath();
    List<String> methods = Route.listMethods(path);
    if (!methods.isEmpty() && !methods.contains(http.getRequestMethod())) {
      http.getResponseHeaders().set("Allow", String.join(", ", methods));
    }
    return Route.find(http.getRequestMethod(), path);
  }

  static boolean hasNetworkFile(Route route) {
    return route == Route.UPDATE_NETWORK || route == Route.ENROLL_NODE;
  }

  ApiRequest readRequest(Route route) throws IOException {
    int maxBytes = hasNetworkFile(route) ? MAX_NETWORK_BODY_BYTES : MAX_BODY_BYTES;
    Reader body = readBody(route == Route.START_SESSION ? MAX_ANONYMOUS_BODY_BYTES : maxBytes);
    ApiRequest request;
    synchronized (PARSER_LOCK) {
      request = ApiRequest.parse(route, http.getRequestURI().getRawQuery(), body);
    }
    String header = http.getRequestHeaders().getFirst("Idempotency-Key");
    if (header != null) {
      applyIdempotencyKey(request, decodeHeader(header));
    }
    return request;
  }

  private static void applyIdempotencyKey(ApiRequest request, String key) {
    if (request.route() == Route.SEND_MESSAGE) {
      request.addParameter("idempotency_key", key);
    } else if (request.route() == Route.EXECUTE_BATCH
        && request.parameters().path("path").asText().equals(Route.SEND_MESSAGE.getPath())) {
      for (JsonNode item : request.parameters().path("requests")) {
        if (item instanceof ObjectNode send && !send.hasNonNull("idempotency_key")) {
          send.put("idempotency_key", key);
        }
      }
    }
  }

  /** The server reads ISO 8859-1, which browsers and Python send. Other clients send UTF-8. */
  private static String decodeHeader(String value) {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(value)).toString();
    } catch (CharacterCodingException notUtf8) {
      return value;
    }
  }

  private Reader readBody(int maxBytes) throws IOException {
    byte[] body = http.getRequestBody().readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw new ApiError(413, "too_large", "the body exceeds " + maxBytes + " bytes");
    }
    return new InputStreamReader(new ByteArrayInputStream(body), UTF_8.newDecoder());
  }

  void sendJson(int statusCode, JsonNode body) throws IOException {
    sendBytes(statusCode, JSON_TYPE, Json.getMapper().writeValueAsBytes(body));
  }

  void sendBytes(int statusCode, String contentType, byte[] body) throws IOException {
    if (http.getRequestMethod().equals("HEAD")) {
      start(statusCode, contentType, NO_BODY_LENGTH);
    } else {
      start(statusCode, contentType, body.length).write(body);
    }
  }

  OutputStream startChunked(String contentType) throws IOException {
    return start(200, contentType, CHUNKED_LENGTH);
  }

  /** Each write counts as progress of the client. */
  private OutputStream start(int statusCode, String contentType, int length) throws IOException {
    http.getResponseHeaders().set("Content-Type", contentType);
    http.sendResponseHeaders(statusCode, length);
    return new FilterOutputStream(http.getResponseBody()) {
      @Override
      public void write(byte[] bytes, int offset, int count) throws IOException {
        for (int done = 0; done < count; done += WRITE_BYTES) {
          out.write(bytes, offset + done, Math.min(WRITE_BYTES, count - done));
          executor.recordProgress();
        }
      }
    };
  }
}
