package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.Scope;
import org.driftpost.host.api.WebResource;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.IdleTimeout;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;

/**
 * Checks and decodes one HTTP request, and writes its response. A method that blocks must run on
 * the {@code executor}.
 */
record ApiExchange(Request http, Response response, Callback callback, ExchangeExecutor executor) {
  /** A part of the handling of a request. */
  interface Step {
    void run() throws IOException;
  }

  static final String JSON_TYPE = "application/json";
  static final long IDLE_TIMEOUT_MILLIS = 30_000;

  // A stalled body may hold the lock for network files.
  private static final long BODY_TIMEOUT_MILLIS = 10_000;

  // The JDK copies each write into a direct buffer, which the thread keeps.
  private static final int WRITE_BYTES = 16 * 1024;

  private static final int MAX_BODY_BYTES = 512 * 1024;
  // A network file in Base64.
  private static final int MAX_NETWORK_BODY_BYTES = NetworkFile.MAX_BYTES / 2 * 3;
  private static final int MAX_ANONYMOUS_BODY_BYTES = 1024;
  // Parsing a long string takes five times its size, so only one thread does it at a time.
  private static final Object PARSER_LOCK = new Object();
  // Any port is allowed, because an SSH tunnel changes it.
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile(
          "(localhost|127(\\.\\d{1,3}){3}|\\[(::1|0:0:0:0:0:0:0:1)])(:\\d{1,5})?",
          Pattern.CASE_INSENSITIVE);

  String getMethod() {
    return http.getMethod();
  }

  String getPath() {
    return String.valueOf(http.getHttpURI().getDecodedPath());
  }

  Connection getConnection() {
    return http.getConnectionMetaData().getConnection();
  }

  /**
   * Disables the idle timeout until the exchange ends, and then runs {@code completionListener}.
   * The node may take long, and only the {@code executor} disconnects a slow reader.
   */
  void suspendIdleTimeout(Runnable completionListener) {
    Connection connection = getConnection();
    connection.getEndPoint().setIdleTimeout(0);
    Request.addCompletionListener(
        http,
        failure -> {
          connection.getEndPoint().setIdleTimeout(IDLE_TIMEOUT_MILLIS);
          completionListener.run();
        });
  }

  /** Refuses other web pages: by Host after DNS rebinding, and by Origin otherwise. */
  void checkOrigin() {
    String host = http.getHeaders().get("Host");
    if (host == null || !LOOPBACK_HOST.matcher(host).matches()) {
      throw new ApiError(403, "forbidden", "the Host header must name a loopback address");
    }
    String origin = http.getHeaders().get("Origin");
    if (origin != null && !origin.equals("http://" + host)) {
      throw new ApiError(403, "forbidden", "requests from other origins are refused");
    }
  }

  Scope authenticate(ApiCredentials credentials) {
    String header = String.valueOf(http.getHeaders().get("Authorization"));
    String scheme = "Bearer ";
    Scope scope =
        header.regionMatches(true, 0, scheme, 0, scheme.length())
            ? credentials.findScope(header.substring(scheme.length()).strip())
            : null;
    if (scope == null) {
      response.getHeaders().put("WWW-Authenticate", "Bearer");
      throw new ApiError(
          401,
          "unauthorized",
          "send 'Authorization: Bearer TOKEN' with the data directory's api-token");
    }
    return scope;
  }

  Route findRoute() {
    String path = getPath();
    List<String> methods = Route.listMethods(path);
    if (!methods.isEmpty() && !methods.contains(getMethod())) {
      response.getHeaders().put("Allow", String.join(", ", methods));
    }
    return Route.find(getMethod(), path);
  }

  static boolean hasNetworkFile(Route route) {
    return route == Route.UPDATE_NETWORK || route == Route.ENROLL_NODE;
  }

  /** Blocks until the body has arrived. */
  ApiRequest readRequest(Route route) throws IOException {
    // The time in the queue or waiting for a lock does not count as the client's idle time.
    ((IdleTimeout) getConnection().getEndPoint()).notIdle();
    getConnection().getEndPoint().setIdleTimeout(BODY_TIMEOUT_MILLIS);
    byte[] body = Content.Source.asInputStream(http).readNBytes(getMaxBodyBytes(route) + 1);
    getConnection().getEndPoint().setIdleTimeout(0);
    return parseRequest(route, body);
  }

  /** Passes the body to {@code consumer}, or its start if it is too large. Does not block. */
  void readAnonymousBody(Consumer<byte[]> consumer) {
    readAvailableChunks(new ByteArrayOutputStream(), consumer);
  }

  private void readAvailableChunks(ByteArrayOutputStream body, Consumer<byte[]> consumer) {
    for (Content.Chunk chunk; (chunk = http.read()) != null; ) {
      if (Content.Chunk.isFailure(chunk)) {
        handleIoFailure(chunk.getFailure());
        return;
      }
      body.writeBytes(BufferUtil.toArray(chunk.getByteBuffer()));
      chunk.release();
      if (chunk.isLast() || body.size() > MAX_ANONYMOUS_BODY_BYTES) {
        consumer.accept(body.toByteArray());
        return;
      }
    }
    http.demand(() -> readAvailableChunks(body, consumer));
  }

  private static int getMaxBodyBytes(Route route) {
    if (route == Route.START_SESSION) {
      return MAX_ANONYMOUS_BODY_BYTES;
    }
    return hasNetworkFile(route) ? MAX_NETWORK_BODY_BYTES : MAX_BODY_BYTES;
  }

  ApiRequest parseRequest(Route route, byte[] body) throws IOException {
    if (body.length > getMaxBodyBytes(route)) {
      throw new ApiError(413, "too_large", "the body exceeds " + getMaxBodyBytes(route) + " bytes");
    }
    Reader reader = new InputStreamReader(new ByteArrayInputStream(body), UTF_8.newDecoder());
    ApiRequest request;
    synchronized (PARSER_LOCK) {
      request = ApiRequest.parse(route, http.getHttpURI().getQuery(), reader);
    }
    String header = http.getHeaders().get("Idempotency-Key");
    if (header != null) {
      applyIdempotencyKey(request, decodeHeader(header));
    }
    return request;
  }

  private static void applyIdempotencyKey(ApiRequest request, String key) {
    if (request.route().isIdempotentWithKey()) {
      request.addParameter("idempotency_key", key);
    } else if (request.route() == Route.EXECUTE_BATCH
        && Arrays.stream(Route.values())
            .filter(Route::isIdempotentWithKey)
            .anyMatch(
                route -> route.getPath().equals(request.parameters().path("path").asText()))) {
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

  /** Ends the exchange with {@code error}. Does not block. */
  void sendError(ApiError error) {
    if (response.isCommitted()) {
      abortConnection(error);
    } else {
      response.getHeaders().remove(HttpHeader.TRANSFER_ENCODING);
      sendJsonAsync(error.getStatusCode(), error.toJson());
    }
  }

  /** Ends the exchange, with an error response if the body was not valid HTTP. Does not block. */
  void handleIoFailure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof HttpException invalid) {
        sendError(HttpApiServer.convertJettyStatus(invalid.getCode()));
        return;
      }
    }
    abortConnection(failure);
  }

  /** Ends the exchange. Ending the response instead would make a partial one look complete. */
  void abortConnection(Throwable cause) {
    getConnection().getEndPoint().close(cause);
    callback.failed(cause);
  }

  void sendJsonAsync(int statusCode, JsonNode body) {
    sendBytesAsync(statusCode, JSON_TYPE, body.toString().getBytes(UTF_8));
  }

  /** Ends the exchange with {@code body}. Does not block. */
  void sendBytesAsync(int statusCode, String contentType, byte[] body) {
    setHeaders(statusCode, contentType);
    // Jetty closes a connection with an unread body, and the client must not reuse it.
    if (!http.consumeAvailable()) {
      response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
    }
    response.write(true, ByteBuffer.wrap(body), callback);
  }

  void sendJson(JsonNode body) throws IOException {
    sendBytes(JSON_TYPE, Json.getMapper().writeValueAsBytes(body));
  }

  /** Blocks until the response is written. {@link #completeResponse} must follow. */
  void sendBytes(String contentType, byte[] body) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.length);
    OutputStream output = openOutput(contentType);
    output.write(body);
    output.close();
  }

  /** Returns a blocking stream. Its closing and {@link #completeResponse} must follow. */
  OutputStream startChunked(String contentType) {
    // After "Connection: close", Jetty would omit the chunks, by which a client detects a failure.
    if (http.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
      response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
    }
    return new BufferedOutputStream(openOutput(contentType), WRITE_BYTES);
  }

  void completeResponse() {
    callback.succeeded();
  }

  private void setHeaders(int statusCode, String contentType) {
    response.setStatus(statusCode);
    WebResource.HEADERS.forEach(response.getHeaders()::put);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
  }

  /** Each write counts as progress of the client. */
  private OutputStream openOutput(String contentType) {
    setHeaders(200, contentType);
    return new FilterOutputStream(Content.Sink.asOutputStream(response)) {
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
