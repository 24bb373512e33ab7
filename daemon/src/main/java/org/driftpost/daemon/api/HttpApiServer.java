package org.driftpost.daemon.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.channel.MessageQuery;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.StoreSnapshot;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;

/** Serves the API and the chat page on a loopback address, with the JDK's HTTP server. */
public final class HttpApiServer implements Closeable {
  private static final int THREAD_COUNT = EventStream.MAX_CLIENTS + 8;
  private static final int WRITE_BYTES = 16 * 1024;
  private static final int MAX_BUFFERED_ITEM_COUNT = 1000;
  private static final int CHUNKED_LENGTH = 0;
  private static final String JSON_TYPE = "application/json";
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";
  // These hold nothing private, so they need no token.
  private static final Map<String, String> RESOURCE_TYPES =
      Map.of(
          "/index.html", "text/html; charset=utf-8",
          "/chat.css", "text/css; charset=utf-8",
          "/chat.js", SCRIPT_TYPE,
          "/api.js", SCRIPT_TYPE,
          "/openapi.json", JSON_TYPE);

  static {
    // Headers and body are separate writes, which Nagle's algorithm would delay by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // Seconds for a request to arrive, so that stalled clients cannot hold every thread.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
  }

  private final HttpServer server;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT, THREAD_COUNT, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>());
  private final String token;
  private final EventLoop loop;
  private final NodeApi api;
  private final EventStream events;

  /** Binds to {@code address} and starts to serve. */
  public HttpApiServer(
      InetSocketAddress address, String token, EventLoop loop, NodeApi api, EventStream events)
      throws IOException {
    String addressText = SocketAddresses.format(address);
    if (!address.getAddress().isLoopbackAddress()) {
      throw new RefusedException(
          "--api "
              + addressText
              + " is not a loopback address; use an SSH tunnel for remote access");
    }
    this.token = token;
    this.loop = loop;
    this.api = api;
    this.events = events;
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new IOException("cannot serve the API on " + addressText + ": " + e.getMessage(), e);
    }
    executor.allowCoreThreadTimeOut(true);
    server.setExecutor(executor);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  public String getBaseUrl() {
    return "http://" + SocketAddresses.format(server.getAddress());
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set(
        "Content-Security-Policy",
        "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none';"
            + " frame-ancestors 'none'");
    try {
      dispatchRequest(exchange);
    } catch (HttpError e) {
      sendError(exchange, e.getStatusCode(), e.getMessage());
    } catch (MalformedDataException e) {
      sendError(exchange, 400, e.getMessage());
    } catch (RefusedException e) {
      sendError(exchange, 409, e.getMessage());
    } catch (StorageException e) {
      loop.reportFailure(e);
      sendError(exchange, 507, describeFailure(e));
    } catch (RuntimeException e) {
      loop.reportFailure(e);
      sendError(exchange, 500, "internal error; the daemon's log has the details");
    }
    // After an exception the server drops the connection. Closing the exchange instead would make a
    // partial chunked response look complete.
    exchange.close();
  }

  private void dispatchRequest(HttpExchange exchange) throws IOException {
    HttpRequests.checkOrigin(exchange);
    String path = exchange.getRequestURI().getPath();
    boolean get = exchange.getRequestMethod().equals("GET");
    String resource = path.equals("/") ? "/index.html" : path;
    String resourceType = RESOURCE_TYPES.get(resource);
    if (get && resourceType != null) {
      try (InputStream input = HttpApiServer.class.getResourceAsStream("web" + resource)) {
        sendBytes(exchange, 200, resourceType, Objects.requireNonNull(input).readAllBytes());
      }
      return;
    }
    HttpRequests.checkToken(exchange, token);
    if (get && path.equals("/v1/events")) {
      events.serveClient(exchange);
    } else {
      executeRoute(exchange, HttpRequests.findRoute(exchange));
    }
  }

  private void executeRoute(HttpExchange exchange, Route route) throws IOException {
    ObjectNode parameters = HttpRequests.readParameters(exchange, route);
    if (route == Route.EXPORT_BACKUP) {
      Parameters.checkNames(route, parameters);
      sendBackup(exchange);
      return;
    }
    if (route == Route.LIST_INBOX || route == Route.LIST_OUTBOX) {
      sendMessages(exchange, route, new Parameters(route, parameters).getMessageQuery());
      return;
    }
    JsonNode result = callNode(() -> api.execute(route, parameters));
    if (route == Route.GET_METRICS) {
      sendBytes(exchange, 200, Metrics.CONTENT_TYPE, result.binaryValue());
    } else if (result.size() > MAX_BUFFERED_ITEM_COUNT) {
      Json.getMapper().writeValue(startChunkedResponse(exchange, JSON_TYPE), result);
    } else {
      sendBytes(exchange, 200, JSON_TYPE, Json.getMapper().writeValueAsBytes(result));
    }
  }

  /** The node goes on between the pages of a long listing, and only one page is in memory. */
  private void sendMessages(HttpExchange exchange, Route route, MessageQuery query)
      throws IOException {
    MessagePager pager =
        new MessagePager(parameters -> callNode(() -> api.execute(route, parameters)), query);
    JsonNode page = pager.readPage();
    if (!pager.hasNextPage()) {
      sendBytes(exchange, 200, JSON_TYPE, Json.getMapper().writeValueAsBytes(page));
      return;
    }
    // After a failure the writer stays open, because closing it would complete the array.
    SequenceWriter writer =
        Json.getMapper()
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValuesAsArray(startChunkedResponse(exchange, JSON_TYPE));
    writer.writeAll(page);
    while (pager.hasNextPage()) {
      writer.writeAll(pager.readPage());
    }
    writer.close();
  }

  /** The node goes on during the transfer, and the archive is never in memory. */
  private void sendBackup(HttpExchange exchange) throws IOException {
    try (StoreSnapshot snapshot = callNode(api::openSnapshot)) {
      snapshot.writeArchive(startChunkedResponse(exchange, "application/zip"));
    }
  }

  private <T> T callNode(Callable<T> action) {
    try {
      return loop.call(action);
    } catch (IOException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    }
  }

  private static OutputStream startChunkedResponse(HttpExchange exchange, String type)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(200, CHUNKED_LENGTH);
    return exchange.getResponseBody();
  }

  private static String describeFailure(StorageException failure) {
    String message = String.valueOf(failure.getMessage());
    Throwable cause = failure.getCause();
    String reason = cause == null ? "" : String.valueOf(cause.getMessage());
    return message.contains(reason) ? message : message + ": " + reason;
  }

  private static void sendError(HttpExchange exchange, int statusCode, @Nullable String message)
      throws IOException {
    byte[] body = Json.getMapper().writeValueAsBytes(Json.createObject().put("error", message));
    sendBytes(exchange, statusCode, JSON_TYPE, body);
  }

  private static void sendBytes(HttpExchange exchange, int statusCode, String type, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(statusCode, -1);
      return;
    }
    exchange.sendResponseHeaders(statusCode, body.length);
    // The server copies each write into a buffer of twice its size, and keeps that buffer.
    for (int offset = 0; offset < body.length; offset += WRITE_BYTES) {
      exchange.getResponseBody().write(body, offset, Math.min(WRITE_BYTES, body.length - offset));
    }
  }
}
