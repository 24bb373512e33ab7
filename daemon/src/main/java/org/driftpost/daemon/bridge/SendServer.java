package org.driftpost.daemon.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.udp.SocketAddresses;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Serves {@code /send} to the far end. No body is read before the secret has been checked. */
final class SendServer implements Closeable {
  private static final String PATH = "/send";
  private static final int MAX_REQUEST_BYTES = 32 * 1024;
  private static final int MAX_THREAD_COUNT = 16;
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final long IDLE_TIMEOUT_MILLIS = 30_000;

  /** The node's refusals that a later repeat would meet too. */
  private static final Set<String> FINAL_REFUSALS =
      Set.of(
          "unknown_contact",
          "contact_blocked",
          "text_blank",
          "urgent_limit",
          "resend_too_late",
          "message_cancelled");

  private final Server server = new Server(new QueuedThreadPool(MAX_THREAD_COUNT, 2));
  private final byte[] secret;
  private final MessageSender sender;
  private final DaemonLog log;

  SendServer(BridgeSettings.Sending settings, MessageSender sender, DaemonLog log)
      throws IOException {
    secret = settings.secret().getBytes(UTF_8);
    this.sender = sender;
    this.log = log;
    ServerConnector connector = openConnector(settings.listenAddress());
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, server));
    server.setErrorHandler(
        (request, response, callback) -> {
          String problem =
              "the request is not valid HTTP, or exceeds " + MAX_REQUEST_BYTES + " bytes";
          sendError(new ApiError(response.getStatus(), "malformed", problem), response, callback);
          return true;
        });
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            serveRequest(request, response, callback);
            return true;
          }
        });
    LifeCycle.start(server);
    InetSocketAddress address =
        new InetSocketAddress(settings.listenAddress().getAddress(), connector.getLocalPort());
    log.logInfo("taking messages at http://" + SocketAddresses.format(address) + PATH);
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  private ServerConnector openConnector(InetSocketAddress address) throws IOException {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_REQUEST_BYTES);
    configuration.setHeaderCacheSize(0);
    ServerConnector connector =
        new ServerConnector(server, 1, 1, new HttpConnectionFactory(configuration));
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
    connector.open();
    return connector;
  }

  private void serveRequest(Request request, Response response, Callback callback) {
    try {
      checkRequest(request);
      SendParameters parameters = readParameters(request);
      List<String> messageIds = sender.sendMessage(parameters);
      ObjectNode result = Json.createObject().put("result", "accepted");
      result.put("id", parameters.findValue("id"));
      messageIds.forEach(result.putArray("message_ids")::add);
      sendJson(200, result, response, callback);
    } catch (IOException | RuntimeException e) {
      ApiError error = ApiError.convertException(e);
      if (error.getCode().equals("internal") && !(e instanceof ApiError)) {
        log.logBug(e);
      }
      // The sentence can name a contact.
      log.logWarning("refused a request to " + PATH + ": " + error.getCode());
      sendError(error, response, callback);
    }
  }

  private void checkRequest(Request request) {
    String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (authorization == null || !MessageDigest.isEqual(secret, parseSecret(authorization))) {
      throw new ApiError(
          401, "unauthorized", "give the secret as a Bearer token, or as the Basic password");
    }
    if (!PATH.equals(request.getHttpURI().getPath())) {
      throw new ApiError(404, "unknown_path", "the only path is " + PATH);
    }
    if (!List.of("GET", "POST", "PUT").contains(request.getMethod())) {
      throw new ApiError(405, "unknown_method", PATH + " allows GET, POST and PUT");
    }
  }

  private static byte[] parseSecret(String authorization) {
    String[] words = authorization.split(" +", 2);
    String credentials = words[words.length - 1];
    if (words[0].equalsIgnoreCase("Basic")) {
      try {
        credentials = new String(Base64.getDecoder().decode(credentials), UTF_8);
      } catch (IllegalArgumentException e) {
        return new byte[0];
      }
      credentials = credentials.substring(credentials.indexOf(':') + 1);
    }
    return credentials.getBytes(UTF_8);
  }

  private static SendParameters readParameters(Request request) throws IOException {
    byte[] body = Content.Source.asInputStream(request).readNBytes(MAX_REQUEST_BYTES + 1);
    if (body.length > MAX_REQUEST_BYTES) {
      throw new ApiError(413, "too_large", "the body exceeds " + MAX_REQUEST_BYTES + " bytes");
    }
    SendParameters parameters = new SendParameters();
    parameters.addForm(
        Objects.requireNonNullElse(request.getHttpURI().getQuery(), "").getBytes(UTF_8));
    String type = String.valueOf(request.getHeaders().get(HttpHeader.CONTENT_TYPE));
    if (type.toLowerCase(Locale.ROOT).contains("json")) {
      parameters.addJson(body);
    } else {
      parameters.addForm(body);
    }
    return parameters;
  }

  /** Kannel reads only the body, so that says too whether the far end should keep the message. */
  private static void sendError(ApiError error, Response response, Callback callback) {
    int statusCode = error.getStatusCode();
    if (statusCode == 409 && !FINAL_REFUSALS.contains(error.getCode())) {
      statusCode = 503;
    }
    boolean isTemporary = statusCode >= 500 || List.of(401, 404, 405).contains(statusCode);
    ObjectNode body = Json.createObject().put("result", isTemporary ? "retry" : "rejected");
    if (statusCode == 401) {
      response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
    }
    sendJson(statusCode, body.setAll(error.toJson()), response, callback);
  }

  private static void sendJson(
      int statusCode, ObjectNode body, Response response, Callback callback) {
    response.setStatus(statusCode);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    Content.Sink.write(response, true, body + "\n", callback);
  }
}
