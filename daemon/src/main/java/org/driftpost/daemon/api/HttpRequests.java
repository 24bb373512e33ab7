package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.List;
import java.util.regex.Pattern;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.Scope;

/** Checks and decodes HTTP requests. */
final class HttpRequests {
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

  private HttpRequests() {}

  /** Refuses other web pages: by Host after DNS rebinding, and by Origin otherwise. */
  static void checkOrigin(HttpExchange exchange) {
    String host = exchange.getRequestHeaders().getFirst("Host");
    if (host == null || !LOOPBACK_HOST.matcher(host).matches()) {
      throw new ApiError(403, "forbidden", "the Host header must name a loopback address");
    }
    String origin = exchange.getRequestHeaders().getFirst("Origin");
    if (origin != null && !origin.equals("http://" + host)) {
      throw new ApiError(403, "forbidden", "requests from other origins are refused");
    }
  }

  static Scope authenticate(HttpExchange exchange, ApiCredentials credentials) {
    String header = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    String scheme = "Bearer ";
    Scope scope =
        header.regionMatches(true, 0, scheme, 0, scheme.length())
            ? credentials.findScope(header.substring(scheme.length()).strip())
            : null;
    if (scope == null) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new ApiError(
          401,
          "unauthorized",
          "send 'Authorization: Bearer TOKEN' with the data directory's api-token");
    }
    return scope;
  }

  static Route findRoute(HttpExchange exchange) {
    String path = exchange.getRequestURI().getPath();
    List<String> methods = Route.listMethods(path);
    if (!methods.isEmpty() && !methods.contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", String.join(", ", methods));
    }
    return Route.find(exchange.getRequestMethod(), path);
  }

  static boolean hasNetworkFile(Route route) {
    return route == Route.UPDATE_NETWORK || route == Route.ENROLL_NODE;
  }

  static ApiRequest readRequest(HttpExchange exchange, Route route) throws IOException {
    int maxBytes = hasNetworkFile(route) ? MAX_NETWORK_BODY_BYTES : MAX_BODY_BYTES;
    Reader body =
        readBody(exchange, route == Route.START_SESSION ? MAX_ANONYMOUS_BODY_BYTES : maxBytes);
    ApiRequest request;
    synchronized (PARSER_LOCK) {
      request = ApiRequest.parse(route, exchange.getRequestURI().getRawQuery(), body);
    }
    String idempotencyKey = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    if (idempotencyKey != null && route == Route.SEND_MESSAGE) {
      request.addParameter("idempotency_key", idempotencyKey);
    }
    return request;
  }

  private static Reader readBody(HttpExchange exchange, int maxBytes) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw new ApiError(413, "too_large", "the body exceeds " + maxBytes + " bytes");
    }
    return new InputStreamReader(new ByteArrayInputStream(body), UTF_8.newDecoder());
  }
}
