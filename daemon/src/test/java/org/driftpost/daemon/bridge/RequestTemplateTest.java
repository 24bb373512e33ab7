package org.driftpost.daemon.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URLDecoder;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.driftpost.daemon.bridge.RequestTemplate.Method;
import org.driftpost.daemon.bridge.RequestTemplate.RejectedException;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestTemplateTest {
  private static final String TEXT = "a&b=\"c\"\r\nX-Injected: 1 {{id}} $1 \\ नमस्ते";
  private static final JsonNode FIELDS =
      Json.createObject().put("id", "7").put("text", TEXT).put("alarm", true).putNull("author");

  private record Received(String query, String header, String body) {}

  private final List<Received> requests = new CopyOnWriteArrayList<>();
  private volatile int statusCode = 200;
  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    url = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    server.createContext(
        "/",
        exchange -> {
          requests.add(
              new Received(
                  String.valueOf(exchange.getRequestURI().getRawQuery()),
                  String.valueOf(exchange.getRequestHeaders().getFirst("X-Text")),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          exchange.getResponseHeaders().set("Location", url + "other");
          exchange.sendResponseHeaders(statusCode, -1);
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void textStaysTextInQueryHeaderAndJson() throws IOException {
    String body = "{\"message\": {\"text\": {{text}}, \"sos\": {{alarm}}, \"by\": {{author}}}}";

    new RequestTemplate(Method.POST, url + "?t={{text}}", List.of("X-Text: {{text}}"), body, "")
        .validate("url", MessageFields.NAMES, false)
        .send(FIELDS);

    Received request = requests.get(0);
    assertThat(request.header()).matches("[\\w%-]+");
    assertThat(URLDecoder.decode(request.header(), UTF_8)).isEqualTo(TEXT);
    assertThat(request.query()).isEqualTo("t=" + request.header());
    assertThat(Json.getMapper().readTree(request.body()).path("message"))
        .isEqualTo(Json.createObject().put("text", TEXT).put("sos", true).putNull("by"));
  }

  @Test
  void defaultBodyHasAllFields() throws IOException {
    createTemplate("").send(FIELDS);

    assertThat(Json.getMapper().readTree(requests.get(0).body())).isEqualTo(FIELDS);
  }

  @Test
  void redirectIsAnOutageAndIsNotFollowed() {
    statusCode = 307;

    assertThatThrownBy(() -> createTemplate("").send(FIELDS))
        .isExactlyInstanceOf(IOException.class)
        .hasMessage("HTTP status 307");
    assertThat(requests).hasSize(1);
  }

  @Test
  void responseWithoutTheSuccessTextIsARejection() {
    assertThatThrownBy(() -> createTemplate("Stored.").send(FIELDS))
        .isInstanceOf(RejectedException.class);
  }

  @Test
  void timeoutBoundsAResponseThatNeverEnds() {
    server.createContext(
        "/endless",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          while (true) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            RetryTimer.sleep(50);
          }
        });
    RequestTemplate template =
        new RequestTemplate(Method.POST, url + "endless", List.of(), null, "Stored.");

    assertThatThrownBy(() -> template.send(FIELDS, 500, RequestTemplate.SlowResponseHandler.NONE))
        .isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void hostWithAnUnderscoreIsValidOnlyWithoutTls() {
    new RequestTemplate(Method.POST, "http://courier_1:8080/in", List.of(), null, "")
        .validate("url", MessageFields.NAMES, true);

    assertThatThrownBy(
            () ->
                new RequestTemplate(Method.POST, "https://courier_1/in", List.of(), null, "")
                    .validate("url", MessageFields.NAMES, true))
        .hasMessageContaining("underscore");
  }

  private RequestTemplate createTemplate(String successText) {
    return new RequestTemplate(Method.POST, url, List.of(), null, successText);
  }
}
