package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Checks and decodes HTTP requests. Each refusal is an {@link HttpError}. */
final class HttpRequests {
  // The largest body is a network file of 256 KiB in Base64.
  private static final int MAX_BODY_BYTES = 512 * 1024;
  // Any port is allowed, for the sake of SSH tunnels.
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost|127(\\.\\d{1,3}){3}|\\[(::1|0:0:0:0:0:0:0:1)])(:\\d{1,5})?",
          Pattern.CASE_INSENSITIVE);

  private HttpRequests() {}

  /** Refuses other web pages: by Host after DNS rebinding, and by Origin otherwise. */
  static void checkOrigin(HttpExchange exchange) {
    String host = exchange.getRequestHeaders().getFirst("Host");
    if (host == null || !LOOPBACK_HOST.matcher(host).matches()) {
      throw new HttpError(403, "the Host header must name a loopback address");
    }
    String origin = exchange.getRequestHeaders().getFirst("Origin");
    if (origin != null && !origin.equals("http://" + host)) {
      throw new HttpError(403, "requests from other origins are refused");
    }
  }

  static void checkToken(HttpExchange exchange, String token) {
    String header = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    String scheme = "Bearer ";
    if (!header.regionMatches(true, 0, scheme, 0, scheme.length())
        || !MessageDigest.isEqual(
            token.getBytes(UTF_8), header.substring(scheme.length()).strip().getBytes(UTF_8))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpError(
          401, "send 'Authorization: Bearer TOKEN' with the data directory's api-token");
    }
  }

  static Route findRoute(HttpExchange exchange) {
    String path = exchange.getRequestURI().getPath();
    List<Route> routes =
        Arrays.stream(Route.values()).filter(route -> route.getPath().equals(path)).toList();
    for (Route route : routes) {
      if (route.getMethod().equals(exchange.getRequestMethod())) {
        return route;
      }
    }
    if (routes.isEmpty()) {
      throw new HttpError(404, "unknown path; /openapi.json lists the operations");
    }
    String allowed = routes.stream().map(Route::getMethod).collect(Collectors.joining(", "));
    exchange.getResponseHeaders().set("Allow", allowed);
    throw new HttpError(405, path + " allows " + allowed);
  }

  static ObjectNode readParameters(HttpExchange exchange, Route route) throws IOException {
    ObjectNode parameters = route.hasBody() ? readBody(exchange) : Json.createObject();
    String query = exchange.getRequestURI().getRawQuery();
    if (query != null && !query.isEmpty()) {
      for (String pair : query.split("&", -1)) {
        String[] parts = pair.split("=", 2);
        String value = parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "";
        addParameter(parameters, URLDecoder.decode(parts[0], UTF_8), value);
      }
    }
    String idempotencyKey = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    if (idempotencyKey != null && route == Route.SEND_MESSAGE) {
      addParameter(parameters, "idempotency_key", idempotencyKey);
    }
    return parameters;
  }

  private static void addParameter(ObjectNode parameters, String name, String value) {
    if (parameters.has(name)) {
      throw new HttpError(400, "parameter '" + name + "' is given twice");
    }
    parameters.put(name, value);
  }

  private static ObjectNode readBody(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new HttpError(413, "the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    if (body.length == 0) {
      return Json.createObject();
    }
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      if (Json.getMapper().readTree(text) instanceof ObjectNode object) {
        return object;
      }
      throw new HttpError(400, "the body must be a JSON object");
    } catch (CharacterCodingException e) {
      throw new HttpError(400, "the body is not valid UTF-8");
    } catch (JsonProcessingException e) {
      throw new HttpError(400, "the body is not valid JSON: " + e.getOriginalMessage());
    }
  }
}
