package org.driftpost.daemon.api;

import static org.driftpost.daemon.api.ApiExchange.JSON_TYPE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.daemon.host.Metrics;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.ApiRequest;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.MessageListing;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.Parameters;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.Scope;
import org.driftpost.host.api.WebResource;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.StoreSnapshot;
import org.driftpost.host.udp.SocketAddresses;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/**
 * Serves the API and the chat page on a loopback address. Only an authenticated request gets a
 * thread that may wait for its client.
 */
public final class HttpApiServer implements Closeable {
  private static final int THREAD_COUNT = EventStream.MAX_CLIENTS + 8;
  private static final int MAX_BUFFERED_ITEM_COUNT = 1000;
  private static final int MAX_CONNECTION_COUNT = 512;
  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int IO_THREAD_COUNT = 6;

  private final Server server = new Server(new QueuedThreadPool(IO_THREAD_COUNT, 2));
  private final ConnectionLimiter limiter = new ConnectionLimiter(MAX_CONNECTION_COUNT);
  private final InetSocketAddress localAddress;

  /** All responses share these arrays, so a client that does not read holds no copy. */
  private final Map<String, byte[]> resourcesByPath = new ConcurrentHashMap<>();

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
    ServerSocketChannel channel =
        address == null
            ? ApiSocket.bindStablePort(host, ownerToken, loop.getLog())
            : ApiSocket.bindAddress(address);
    localAddress = (InetSocketAddress) channel.getLocalAddress();
    credentials = new ApiCredentials(ownerToken, localAddress.getPort());
    startServer(channel);
  }

  public String getBaseUrl() {
    return "http://" + SocketAddresses.format(localAddress);
  }

  @Override
  public synchronized void close() {
    LifeCycle.stop(server);
    executor.shutDown();
  }

  private void startServer(ServerSocketChannel channel) throws IOException {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    // The cache takes about 100 KB for each connection.
    configuration.setHeaderCacheSize(0);
    ServerConnector connector =
        new ServerConnector(server, 0, 1, new FieldLimitingConnectionFactory(configuration));
    connector.setIdleTimeout(ApiExchange.IDLE_TIMEOUT_MILLIS);
    connector.addEventListener(limiter);
    connector.open(channel);
    server.addConnector(connector);
    server.setErrorHandler(this::handleProtocolError);
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            ApiExchange exchange = new ApiExchange(request, response, callback, executor);
            runStep(exchange, () -> dispatchRequest(exchange));
            return true;
          }
        });
    LifeCycle.start(server);
  }

  /** Answers a request that is not valid HTTP, or is aborted. Jetty has set the status code. */
  private boolean handleProtocolError(Request request, Response response, Callback callback) {
    new ApiExchange(request, response, callback, executor)
        .sendError(convertJettyStatus(response.getStatus()));
    return true;
  }

  static ApiError convertJettyStatus(int statusCode) {
    return switch (statusCode) {
      case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
          new ApiError(
              statusCode,
              "too_large",
              "the URL and the headers exceed %s bytes or %s fields"
                  .formatted(MAX_HEADER_BYTES, FieldLimitingConnectionFactory.MAX_FIELD_COUNT));
      // A stopping server aborts requests with 500, which in this API says that nothing changed.
      case HttpStatus.INTERNAL_SERVER_ERROR_500, HttpStatus.SERVICE_UNAVAILABLE_503 ->
          new ApiError(
              HttpStatus.SERVICE_UNAVAILABLE_503, "unavailable", "the request was aborted");
      default -> new ApiError(statusCode, "malformed", "the request is not valid HTTP/1.1");
    };
  }

  /** Runs a part of an exchange, and ends the exchange if that part fails. */
  private void runStep(ApiExchange exchange, ApiExchange.Step step) {
    try {
      step.run();
    } catch (IOException e) {
      exchange.handleIoFailure(e);
    } catch (RuntimeException e) {
      ApiError error = ApiError.convertException(e);
      if (!error.isRefusal() && !(e instanceof ApiError)) {
        loop.reportFailure(e);
      }
      exchange.sendError(error);
    } catch (Error e) {
      exchange.abortConnection(e);
      throw e;
    }
  }

  private void dispatchRequest(ApiExchange exchange) throws IOException {
    exchange.checkOrigin();
    String path = exchange.getPath();
    if (exchange.getMethod().equals("GET") && trySendResource(exchange, path)) {
      return;
    }
    Scope scope =
        path.equals(Route.START_SESSION.getPath())
            ? Scope.PAGE
            : exchange.authenticate(credentials);
    Route route = exchange.findRoute();
    scope.checkAccess(route);
    if (route == Route.START_SESSION) {
      exchange.readAnonymousBody(body -> runStep(exchange, () -> startSession(exchange, body)));
      return;
    }
    Connection connection = exchange.getConnection();
    limiter.markBusy(connection);
    exchange.suspendIdleTimeout(() -> limiter.markIdle(connection));
    executor.execute(() -> runStep(exchange, () -> serveRoute(exchange, route)));
  }

  private boolean trySendResource(ApiExchange exchange, String path) throws IOException {
    WebResource resource = WebResource.open(path);
    if (resource == null) {
      return false;
    }
    try (InputStream content = resource.content()) {
      byte[] bytes = content.readAllBytes();
      exchange.sendBytesAsync(
          200, resource.contentType(), resourcesByPath.computeIfAbsent(path, unused -> bytes));
    }
    return true;
  }

  private void startSession(ApiExchange exchange, byte[] body) throws IOException {
    ApiRequest request = exchange.parseRequest(Route.START_SESSION, body);
    String nonce = new Parameters(request.route(), request.parameters()).getText("nonce");
    exchange.sendJsonAsync(200, credentials.answerChallenge(nonce));
  }

  private void serveRoute(ApiExchange exchange, Route route) throws IOException {
    if (ApiExchange.hasNetworkFile(route)) {
      // The smallest heap holds only one such body.
      synchronized (networkFileLock) {
        executeRequest(exchange.readRequest(route), exchange);
      }
    } else {
      executeRequest(exchange.readRequest(route), exchange);
    }
    exchange.completeResponse();
  }

  private void executeRequest(ApiRequest request, ApiExchange exchange) throws IOException {
    Route route = request.route();
    Parameters parameters = new Parameters(route, request.parameters());
    switch (route) {
      case WATCH_EVENTS -> events.serveClient(exchange);
      case WIPE_NODE -> wipeNode(request, exchange);
      case EXPORT_BACKUP -> sendBackup(exchange);
      case SAVE_BACKUP -> exchange.sendJson(saveBackup(parameters.getText("passphrase")));
      case LIST_INBOX, LIST_OUTBOX -> sendMessages(request, exchange);
      case GET_METRICS ->
          exchange.sendBytes(Metrics.CONTENT_TYPE, executeOnNode(request).binaryValue());
      default -> {
        JsonNode result = executeOnNode(request);
        if (Math.max(result.size(), result.path("conversations").size())
            > MAX_BUFFERED_ITEM_COUNT) {
          Json.getMapper().writeValue(exchange.startChunked(JSON_TYPE), result);
        } else {
          exchange.sendJson(result);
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
      exchange.sendJson(page);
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

  /** The node goes on while the file is written. */
  private JsonNode saveBackup(String passphrase) {
    long wallMillis = callNode(host::getWallMillis);
    try (StoreSnapshot snapshot = callNode(() -> host.getStore().openSnapshot())) {
      return executor.runWithoutTimeout(() -> host.saveBackup(snapshot, wallMillis, passphrase));
    } catch (IOException e) {
      throw ApiError.convertBackupFailure(e);
    }
  }

  /** The node goes on during the transfer, and the archive is never in memory. */
  private void sendBackup(ApiExchange exchange) throws IOException {
    try (StoreSnapshot snapshot = callNode(() -> host.getStore().openSnapshot())) {
      try {
        snapshot.checkIntact();
      } catch (IOException e) {
        throw ApiError.convertException(e);
      }
      snapshot.writeArchive(exchange.startChunked("application/zip"));
    }
  }

  /** A wipe stops the daemon, so the lock holds off {@link #close} until the response is out. */
  private synchronized void wipeNode(ApiRequest request, ApiExchange exchange) throws IOException {
    exchange.sendJson(executeOnNode(request));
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
