package org.driftpost.daemon.api;

import static org.driftpost.daemon.api.ApiExchange.JSON_TYPE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.daemon.host.Metrics;
import org.driftpost.daemon.host.StateFiles;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.MessageListing;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.Parameters;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.Scope;
import org.driftpost.host.api.WebResource;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.StoreSnapshot;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;

/** Serves the API and the chat page on a loopback address, with the JDK's HTTP server. */
public final class HttpApiServer implements Closeable {
  private static final int THREAD_COUNT = EventStream.MAX_CLIENTS + 8;
  private static final int MAX_BUFFERED_ITEM_COUNT = 1000;
  private static final int MAX_BIND_COUNT = 100;

  static {
    // Headers and body are separate writes, which Nagle's algorithm would delay by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    // Seconds for a request to arrive.
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    // Each open connection holds buffers of about 30 KB.
    System.setProperty("jdk.httpserver.maxConnections", "512");
  }

  private final HttpServer server;
  private final ExchangeExecutor executor = new ExchangeExecutor(THREAD_COUNT);
  private final Object networkFileLock = new Object();
  private final ApiCredentials credentials;
  private final EventLoop loop;
  private final HostedNode host;
  private final NodeApi api;
  private final EventStream events;

  /** Starts to serve on {@code address}, or if that is null on the data directory's own port. */
  public HttpApiServer(
      @Nullable InetSocketAddress address,
      String ownerToken,
      EventLoop loop,
      HostedNode host,
      EventStream events)
      throws IOException {
    this.loop = loop;
    this.host = host;
    this.events = events;
    api = new NodeApi(host);
    server =
        address == null ? bindStablePort(host, ownerToken, loop.getLog()) : bindAddress(address);
    credentials = new ApiCredentials(ownerToken, server.getAddress().getPort());
    server.setExecutor(executor);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  public String getBaseUrl() {
    return "http://" + SocketAddresses.format(server.getAddress());
  }

  @Override
  public synchronized void close() {
    server.stop(0);
    executor.shutDown();
  }

  /**
   * Binds the port of the daemon's last run, because an open chat page reconnects only there. A
   * file records each move to a later port of the directory's sequence, so that no start moves
   * back.
   */
  private static HttpServer bindStablePort(HostedNode host, String ownerToken, DaemonLog log)
      throws IOException {
    Path file = host.getDirectory().resolve("api-port-index");
    String text = StateFiles.readText(file);
    int lastIndex = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    for (int index = lastIndex; ; index++) {
      int port = ApiCredentials.derivePort(ownerToken, index);
      try {
        HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        if (index != lastIndex) {
          log.logWarning("the API's last port is in use; run 'driftpost chat' again");
          StateFiles.tryWrite(file, String.valueOf(index), log);
        }
        return server;
      } catch (BindException e) {
        if (index == lastIndex + MAX_BIND_COUNT) {
          throw new IOException("cannot serve the API on loopback: " + e.getMessage(), e);
        }
      }
    }
  }

  private static HttpServer bindAddress(InetSocketAddress address) throws IOException {
    String text = SocketAddresses.format(address);
    if (!address.getAddress().isLoopbackAddress()) {
      throw new RefusedException(
          "--api " + text + " is not a loopback address; use an SSH tunnel for remote access");
    }
    try {
      return HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new IOException("cannot serve the API on " + text + ": " + e.getMessage(), e);
    }
  }

  private void handleExchange(HttpExchange http) throws IOException {
    WebResource.HEADERS.forEach(http.getResponseHeaders()::set);
    ApiExchange exchange = new ApiExchange(http, executor);
    try {
      dispatchRequest(exchange, http.getRequestMethod(), http.getRequestURI().getPath());
    } catch (RuntimeException e) {
      ApiError error = ApiError.convertException(e);
      if (!error.isRefusal() && !(e instanceof ApiError)) {
        loop.reportFailure(e);
      }
      exchange.sendJson(error.getStatusCode(), error.toJson());
    }
    // After an exception the server drops the connection. Closing the exchange instead would make a
    // partial chunked response look complete.
    http.close();
  }

  private void dispatchRequest(ApiExchange exchange, String method, String path)
      throws IOException {
    exchange.checkOrigin();

    WebResource resource = method.equals("GET") ? WebResource.open(path) : null;
    if (resource != null) {
      try (InputStream content = resource.content()) {
        exchange.sendBytes(200, resource.contentType(), content.readAllBytes());
      }
      return;
    }
    Scope scope =
        path.equals(Route.START_SESSION.getPath())
            ? Scope.PAGE
            : exchange.authenticate(credentials);
    Route route = exchange.findRoute();
    scope.checkAccess(route);
    if (ApiExchange.hasNetworkFile(route)) {
      // The smallest heap holds only one such body.
      synchronized (networkFileLock) {
        executeRequest(exchange.readRequest(route), exchange);
      }
    } else {
      executeRequest(exchange.readRequest(route), exchange);
    }
  }

  private void executeRequest(ApiRequest request, ApiExchange exchange) throws IOException {
    Route route = request.route();
    Parameters parameters = new Parameters(route, request.parameters());
    switch (route) {
      case START_SESSION ->
          exchange.sendJson(200, credentials.answerChallenge(parameters.getText("nonce")));
      case WATCH_EVENTS -> events.serveClient(exchange);
      case WIPE_NODE -> wipeNode(request, exchange);
      case EXPORT_BACKUP -> sendBackup(exchange);
      case SAVE_BACKUP -> exchange.sendJson(200, saveBackup(parameters.getText("passphrase")));
      case LIST_INBOX, LIST_OUTBOX -> sendMessages(request, exchange);
      case GET_METRICS ->
          exchange.sendBytes(200, Metrics.CONTENT_TYPE, executeOnNode(request).binaryValue());
      default -> {
        JsonNode result = executeOnNode(request);
        if (Math.max(result.size(), result.path("conversations").size())
            > MAX_BUFFERED_ITEM_COUNT) {
          Json.getMapper().writeValue(exchange.startChunked(JSON_TYPE), result);
        } else {
          exchange.sendJson(200, result);
        }
      }
    }
  }

  /** The node goes on between the pages of a long listing, and only one page is in memory. */
  private void sendMessages(ApiRequest request, ApiExchange exchange) throws IOException {
    MessageListing pager =
        MessageListing.open(request, page -> executeOnNode(new ApiRequest(request.route(), page)));
    JsonNode page = pager.readPage();
    if (!pager.hasNextPage()) {
      exchange.sendJson(200, page);
      return;
    }
    // After a failure the writer stays open, because closing it would complete the array.
    SequenceWriter writer =
        Json.getMapper()
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValuesAsArray(exchange.startChunked(JSON_TYPE));
    writer.writeAll(page);
    while (pager.hasNextPage()) {
      writer.writeAll(pager.readPage());
    }
    writer.close();
  }

  /** The node goes on during the transfer, and the archive is never in memory. */
  /** The node goes on while the file is written. */
  private JsonNode saveBackup(String passphrase) {
    long wallMillis = callNode(host::getWallMillis);
    try (StoreSnapshot snapshot = callNode(() -> host.getStore().openSnapshot())) {
      return executor.runWithoutTimeout(() -> host.saveBackup(snapshot, wallMillis, passphrase));
    } catch (IOException e) {
      throw ApiError.convertException(e);
    }
  }

  private void sendBackup(ApiExchange exchange) throws IOException {
    try (StoreSnapshot snapshot = callNode(() -> host.getStore().openSnapshot())) {
      snapshot.writeArchive(exchange.startChunked("application/zip"));
    }
  }

  /** A wipe stops the daemon, so the lock holds off {@link #close} until the response is out. */
  private synchronized void wipeNode(ApiRequest request, ApiExchange exchange) throws IOException {
    exchange.sendJson(200, executeOnNode(request));
    exchange.http().close();
  }

  private JsonNode executeOnNode(ApiRequest request) {
    return callNode(() -> api.execute(request.route(), request.parameters()));
  }

  private <T> T callNode(Callable<T> action) {
    try {
      return executor.runWithoutTimeout(() -> loop.call(action));
    } catch (IOException e) {
      throw ApiError.convertException(e);
    }
  }
}
