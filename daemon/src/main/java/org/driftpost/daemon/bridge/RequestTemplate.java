package org.driftpost.daemon.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.host.api.Json;
import org.jspecify.annotations.Nullable;

/**
 * A request to the far end, in which each {@code {{field}}} stands for a field of a message. A
 * value is encoded for its position, and is never scanned for placeholders.
 *
 * @param headers each as "Name: value"
 * @param body JSON if it starts with a bracket or with a brace that opens no placeholder, and
 *     otherwise a form. If null, a POST has all fields as JSON.
 * @param successText must occur in a response that counts as an acceptance
 */
public record RequestTemplate(
    Method method, String url, List<String> headers, @Nullable String body, String successText) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{\\s*(\\w+)\\s*\\}\\}");
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[|\\{(?!\\{))");
  private static final Pattern HEADER = Pattern.compile("([\\w-]+):\\s*([ -~]*)");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)localhost|127(\\.\\d+){3}|\\[::1\\]");
  private static final int TIMEOUT_MILLIS = 30_000;
  static final int SLOW_RESPONSE_MILLIS = 1000;
  private static final int MAX_RESPONSE_BYTES = 16 * 1024;

  /** These usually concern one message only. Any other failure may be an outage. */
  private static final Set<Integer> REJECTION_STATUS_CODES = Set.of(400, 409, 413, 414, 422, 500);

  /** A read timeout bounds only one read, so the caller waits for another thread. */
  private static final ExecutorService REQUEST_EXECUTOR =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "request to the far end");
            thread.setDaemon(true);
            return thread;
          });

  /** Runs on the caller's thread, while a request has had no response for a second. */
  interface SlowResponseHandler {
    SlowResponseHandler NONE = () -> {};

    void handleSlowResponse() throws IOException;
  }

  public enum Method {
    GET,
    POST,
    PUT
  }

  /** The far end has answered, and has not accepted this message. */
  static final class RejectedException extends IOException {
    private static final long serialVersionUID = 1;

    RejectedException(String message) {
      super(message);
    }
  }

  /** There was no connection, so the failure does not concern this message. */
  static final class UnreachableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreachableException(IOException cause) {
      super(cause.toString(), cause);
    }
  }

  /** Throws {@link MalformedDataException} for a fault. The URL's option is {@code urlKey}. */
  public RequestTemplate validate(String urlKey, List<String> fieldNames, boolean allowsPlainHttp) {
    String allText = String.join("\n", url, String.join("\n", headers), String.valueOf(body));
    for (Matcher placeholder = PLACEHOLDER.matcher(allText); placeholder.find(); ) {
      checkCondition(
          fieldNames.contains(placeholder.group(1)),
          "the request to %s has the unknown field %s; the fields are %s"
              .formatted(urlKey, placeholder.group(), String.join(", ", fieldNames)));
    }
    validateUrl(urlKey, allowsPlainHttp);
    checkCondition(
        headers.stream().allMatch(header -> HEADER.matcher(header).matches()),
        "each header must be 'Name: value', in ASCII");
    checkCondition(body == null || method != Method.GET, "a GET request cannot have forward_body");
    if (body != null && isJson()) {
      try {
        // An empty string inside quotes is a syntax error, which a number there would not be.
        Json.getMapper().readTree(PLACEHOLDER.matcher(body).replaceAll("\"\""));
      } catch (IOException e) {
        throw new MalformedDataException(
            "forward_body is not valid JSON; write each {{field}} without quotes");
      }
    }
    return this;
  }

  private void validateUrl(String urlKey, boolean allowsPlainHttp) {
    // In a path, even the encoded text ".." would select another resource.
    checkCondition(
        !PLACEHOLDER.matcher(url.split("\\?", 2)[0]).find(),
        urlKey + " may have a {{field}} only after its '?'");
    URI uri;
    try {
      uri = new URI(PLACEHOLDER.matcher(url).replaceAll("x"));
    } catch (URISyntaxException e) {
      throw new MalformedDataException(urlKey + " is not a URL: " + e.getReason());
    }
    boolean isPlain = "http".equalsIgnoreCase(uri.getScheme());
    String authority = Objects.requireNonNullElse(uri.getRawAuthority(), "");
    // URI has no host if it has an underscore, as the name of a container can.
    boolean hasUnderscore = uri.getHost() == null && authority.matches("[\\w.-]*_[\\w.-]*(:\\d+)?");
    checkCondition(
        !authority.contains("@"),
        urlKey + " must not have a user name; give an Authorization header instead");
    checkCondition(
        (isPlain || "https".equalsIgnoreCase(uri.getScheme()))
            && (uri.getHost() != null || hasUnderscore),
        urlKey + " must start with https://HOST or http://HOST");
    checkCondition(
        isPlain || !hasUnderscore,
        urlKey + " has an underscore in its host, which a TLS certificate's name cannot have");
    checkCondition(
        !isPlain
            || allowsPlainHttp
            || (!hasUnderscore && LOOPBACK_HOST.matcher(uri.getHost()).matches()),
        urlKey + " would leave this host unencrypted; use https, or set allow_plain_http = true");
  }

  /** Returns once the far end has accepted the request. No exception's text holds a field. */
  void send(JsonNode fields) throws IOException {
    send(fields, SlowResponseHandler.NONE);
  }

  void send(JsonNode fields, SlowResponseHandler handler) throws IOException {
    send(fields, TIMEOUT_MILLIS, handler);
  }

  /** {@code timeoutMillis} bounds the whole request. */
  void send(JsonNode fields, int timeoutMillis, SlowResponseHandler handler) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    HttpURLConnection connection = createConnection(fields);
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    Future<?> exchange =
        REQUEST_EXECUTOR.submit(
            () -> {
              runExchange(connection, fields);
              return null;
            });
    try {
      try {
        exchange.get(Math.min(timeoutMillis, SLOW_RESPONSE_MILLIS), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        handler.handleSlowResponse();
        exchange.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause
          ? cause
          : new IOException(String.valueOf(e.getCause()).split(":", 2)[0], e);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException("no complete response in " + timeoutMillis + " ms");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the bridge is stopping");
    } finally {
      if (exchange.cancel(true)) {
        // This can wait for the read in progress.
        REQUEST_EXECUTOR.execute(connection::disconnect);
      }
    }
  }

  private HttpURLConnection createConnection(JsonNode fields) throws IOException {
    URI uri = URI.create(expand(url, fields, RequestTemplate::encodePercent));
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(method.name());
    // A redirect would take the text and the credentials to a host that nobody has configured.
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Accept", "*/*");
    if (method != Method.GET) {
      connection.setRequestProperty(
          "Content-Type", isJson() ? "application/json" : "application/x-www-form-urlencoded");
    }
    for (String header : headers) {
      String[] parts = header.split(":\\s*", 2);
      connection.setRequestProperty(
          parts[0], expand(parts[1], fields, RequestTemplate::encodePercent));
    }
    connection.setDoOutput(method != Method.GET);
    return connection;
  }

  private void runExchange(HttpURLConnection connection, JsonNode fields) throws IOException {
    try {
      connection.connect();
    } catch (IOException e) {
      throw new UnreachableException(e);
    }
    if (method != Method.GET) {
      try (OutputStream output = connection.getOutputStream()) {
        output.write(formatBody(fields).getBytes(UTF_8));
      }
    }
    checkResponse(connection);
  }

  private void checkResponse(HttpURLConnection connection) throws IOException {
    int statusCode = connection.getResponseCode();
    if (statusCode / 100 != 2) {
      connection.disconnect();
      String problem = "HTTP status " + statusCode;
      throw REJECTION_STATUS_CODES.contains(statusCode)
          ? new RejectedException(problem)
          : new IOException(problem);
    }
    try (InputStream input = connection.getInputStream()) {
      byte[] response = new byte[MAX_RESPONSE_BYTES];
      for (int length = 0; !new String(response, 0, length, UTF_8).contains(successText); ) {
        int readCount = input.read(response, length, response.length - length);
        if (readCount <= 0 || Thread.currentThread().isInterrupted()) {
          throw new RejectedException("HTTP status " + statusCode + " without success_text");
        }
        length += readCount;
      }
    }
  }

  private boolean isJson() {
    return body == null || JSON_START.matcher(body).lookingAt();
  }

  private String formatBody(JsonNode fields) {
    return body == null
        ? fields.toString()
        : expand(body, fields, isJson() ? JsonNode::toString : RequestTemplate::encodePercent);
  }

  private static String expand(
      String template, JsonNode fields, Function<JsonNode, String> encoder) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            placeholder -> {
              JsonNode value = fields.get(placeholder.group(1));
              return Matcher.quoteReplacement(
                  encoder.apply(value == null ? NullNode.getInstance() : value));
            });
  }

  /** A plus sign means a space only in a form, and this result is also valid in a header. */
  private static String encodePercent(JsonNode value) {
    return URLEncoder.encode(value.asText(""), UTF_8).replace("+", "%20");
  }

  private static void checkCondition(boolean isValid, String problem) {
    if (!isValid) {
      throw new MalformedDataException(problem);
    }
  }
}
