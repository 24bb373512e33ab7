package org.driftpost.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses plain sockets, because HTTP clients do not let their callers set Host and Origin. */
class HttpApiTest {
  private record Response(int statusCode, String headers, String body) {
    JsonNode parseBody() throws IOException {
      return Json.getMapper().readTree(body);
    }
  }

  @TempDir Path root;
  private TestDaemon phone;
  private URI address;
  private String hostHeader;
  private String tokenHeader;

  @BeforeEach
  void startDaemon() throws IOException {
    phone = TestDaemon.start(root, NetworkFile.getAdHoc());
    address = URI.create(phone.directory().readApiAddress());
    hostHeader = "Host: " + address.getAuthority();
    tokenHeader = "Authorization: Bearer " + phone.directory().loadApiToken();
  }

  @AfterEach
  void stopDaemon() {
    phone.close();
  }

  @Test
  void everyOperationNeedsTheToken() throws IOException {
    List<String> requests = new ArrayList<>();
    for (Route route : Route.values()) {
      if (route != Route.START_SESSION) {
        requests.add(route.getMethod() + " " + route.getPath());
      }
    }
    for (String request : requests) {
      assertThat(sendRaw(request, "", hostHeader).statusCode()).isEqualTo(401);
      assertThat(sendRaw(request, "", hostHeader, tokenHeader + "0").statusCode()).isEqualTo(401);
    }
  }

  @Test
  void idempotencyKeyIsTheSameInAHeaderABodyAndABatch() throws IOException {
    send("POST /v1/invitations", "{\"name\":\"a\"}");
    String header = "Idempotency-Key: आदेश-17";
    String fields = "\"to\":\"a\",\"text\":\"20 doses\"";
    String batch = "{\"path\":\"/v1/messages\",\"requests\":[{" + fields + "}]}";

    JsonNode first = send("POST /v1/messages", "{" + fields + "}", header).parseBody();

    assertThat(first.has("id")).isTrue();
    assertThat(
            send("POST /v1/messages", "{" + fields + ",\"idempotency_key\":\"आदेश-17\"}")
                .parseBody())
        .isEqualTo(first);
    assertThat(send("POST /v1/batch", batch, header).parseBody()).containsExactly(first);
  }

  @Test
  void openApiEnumsListEveryState() throws IOException {
    JsonNode schemas = send("GET /openapi.json", "").parseBody().at("/components/schemas");
    Map.of(
            "/Contact/properties/state/enum", Contact.State.values(),
            "/Contact/properties/problem/enum", Contact.Problem.values(),
            "/MessageState/enum", SentMessage.State.values())
        .forEach(
            (pointer, values) ->
                assertThat(schemas.at(pointer).valueStream().map(JsonNode::asText))
                    .containsAll(
                        Stream.of(values)
                            .map(value -> value.name().toLowerCase(Locale.ROOT))
                            .toList()));
  }

  @Test
  void everyMetricHasAHelpSentence() throws IOException {
    List<String> lines = send("GET /metrics", "").body().lines().toList();
    assertThat(lines.stream().filter(line -> line.startsWith("# HELP ")))
        .as("the entries of metrics.properties")
        .hasSize(lines.size() / 3)
        .allMatch(line -> line.endsWith("."));
  }

  @Test
  void backupThatFailsDuringTheTransferDoesNotLookComplete() throws IOException {
    Path file = phone.directory().getPath().resolve("store/sparse");
    try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
      // The socket buffers hold far less, so the server has not read the file to its end.
      sparse.setLength(1 << 28);
      URLConnection connection =
          address.resolve("/v1/backup").toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestProperty("Authorization", "Bearer " + phone.directory().loadApiToken());
      try (InputStream body = connection.getInputStream()) {
        sparse.setLength(0);
        assertThatThrownBy(() -> body.transferTo(OutputStream.nullOutputStream()))
            .isInstanceOf(IOException.class);
      }
    }
    assertThat(send("GET /v1/status", "").statusCode()).isEqualTo(200);
  }

  @Test
  void foreignHostOrOriginIsRefusedEvenWithTheToken() throws IOException {
    String request = "GET /v1/status";
    for (String host : List.of("Host: page.example", "Host: 127.0.0.1.example")) {
      assertThat(sendRaw(request, "", host, tokenHeader).statusCode()).isEqualTo(403);
    }
    // HTTP/1.1 requires the header Host.
    assertThat(sendRaw(request, "", tokenHeader).statusCode()).isEqualTo(400);
    for (String origin : List.of("http://page.example", "http://127.0.0.1:1", "null")) {
      assertThat(send(request, "", "Origin: " + origin).statusCode()).isEqualTo(403);
    }
    assertThat(send(request, "", "Origin: " + address).statusCode()).isEqualTo(200);
  }

  @Test
  void pageIsPublicButHoldsNoTokenAndLoadsNothingFromElsewhere() throws IOException {
    Response page = sendRaw("GET /", "", hostHeader);
    assertThat(page.statusCode()).isEqualTo(200);
    assertThat(page.headers()).contains("default-src 'self'", "frame-ancestors 'none'");
    assertThat(page.body()).doesNotContain(phone.directory().loadApiToken());
    assertThat(send("GET /../api-token", "").statusCode()).isEqualTo(400);
    assertThat(send("GET /js/../api-token", "").statusCode()).isEqualTo(404);
  }

  @Test
  void badRequestsGetErrorsThatNameTheCause() throws IOException {
    checkError("{", 400, "not valid JSON");
    checkError("[]", 400, "JSON object");
    checkError("[".repeat(5000), 400, "nesting depth");
    checkError("{\"to\":\"a\"}", 400, "'text'");
    checkError("{\"to\":\"a\",\"text\":\"\\ud800\"}", 400, "valid Unicode");
    checkError("{\"to\":\"a\",\"text\":\"x\",\"ttl\":5}", 400, "unknown parameter 'ttl'");
    checkError("{\"to\":\"a\",\"text\":\"x\",\"ttl_seconds\":1.5}", 400, "'ttl_seconds'");
    checkError("{\"to\":\"nobody\",\"text\":\"x\"}", 409, "nobody");
    checkError(" ".repeat(512 * 1024 + 1), 413, "exceeds");
    assertThat(send("GET /v1/messages", "").statusCode()).isEqualTo(405);
    assertThat(phone.log().toString()).doesNotContain("internal error");
  }

  @Test
  void idempotencyHeaderCoversAlarmsAndInvitations() throws IOException {
    String key = "Idempotency-Key: 7";
    Response invitation = send("POST /v1/invitations", "{\"name\":\"a\"}", key);
    String batch = "{\"path\":\"/v1/invitations\",\"requests\":[{\"name\":\"a\"}]}";
    send("PUT /v1/alarms/recipients", "{\"names\":[\"a\"]}");

    Response alarm = send("POST /v1/alarms", "{\"text\":\"help\"}", key);

    assertThat(send("POST /v1/alarms", "{\"text\":\"help\"}", key).body()).isEqualTo(alarm.body());
    assertThat(send("GET /v1/outbox", "").parseBody()).hasSize(1);
    assertThat(send("POST /v1/invitations", "{\"name\":\"a\"}", key).body())
        .isEqualTo(invitation.body());
    assertThat(send("POST /v1/batch", batch, key).parseBody())
        .containsExactly(invitation.parseBody());
  }

  @Test
  void idempotencyKeyRepeatsOnlyTheSameMessage() throws IOException {
    send("POST /v1/invitations", "{\"name\":\"a\"}");
    String key = "Idempotency-Key: 7";
    Response first = send("POST /v1/messages", "{\"to\":\"a\",\"text\":\"one\"}", key);
    Response repeat = send("POST /v1/messages", "{\"to\":\"a\",\"text\":\"one\"}", key);
    send("POST /v1/messages", "{\"to\":\"a\",\"text\":\"two\"}", key);

    assertThat(repeat.body()).isEqualTo(first.body());
    assertThat(send("GET /v1/outbox", "").parseBody().findValuesAsText("text"))
        .containsExactly("one", "two");
  }

  @Test
  void batchAnswersEachRequestAndARefusalStopsNoOther() throws IOException {
    send("POST /v1/invitations", "{\"name\":\"a\"}");
    String first = "{'to':'a','text':'one','idempotency_key':'k'}";
    String requests =
        first + ",{'to':'nobody','text':'x'},{'to':'a'},{'to':'a','text':'two'}," + first;

    JsonNode results = sendBatch("/v1/messages", requests).parseBody();

    assertThat(results.get(1).path("error").asText()).contains("nobody");
    assertThat(results.get(2).path("error").asText()).contains("'text'");
    assertThat(results.get(4)).isEqualTo(results.get(0));
    assertThat(send("GET /v1/outbox", "").parseBody().findValues("id"))
        .containsExactly(results.get(0).get("id"), results.get(3).get("id"));
  }

  @Test
  void malformedBatchChangesNothing() throws IOException {
    assertThat(sendBatch("/v1/receive", "{}").body()).contains("'path' must be one of");
    for (String rest : List.of(",7", ",{'name':'b'}".repeat(50))) {
      Response response = sendBatch("/v1/invitations", "{'name':'a'}" + rest);
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("at most 50 objects");
    }
    assertThat(send("GET /v1/contacts", "").parseBody()).isEmpty();
  }

  @Test
  void cursorsSelectTheNearestMessages() throws IOException {
    send("POST /v1/invitations", "{\"name\":\"a\"}");
    for (int text = 1; text <= 5; text++) {
      send("POST /v1/messages", "{\"to\":\"a\",\"text\":\"" + text + "\"}");
    }
    JsonNode cursor = send("GET /v1/outbox", "").parseBody().get(2).get("sequence_number");

    assertThat(listOutboxTexts("limit=1&before=" + cursor)).containsExactly("2");
    assertThat(listOutboxTexts("limit=1&after=" + cursor)).containsExactly("4");
    assertThat(listOutboxTexts("after=" + cursor)).containsExactly("4", "5");
    assertThat(listOutboxTexts("limit=2&after=0")).containsExactly("1", "2");
    for (String query : List.of("after=-1", "before=x", "after=1&before=3", "cursor=1")) {
      assertThat(send("GET /v1/inbox?" + query, "").statusCode()).as(query).isEqualTo(400);
    }
  }

  @Test
  void textsAreStoredTogetherOrNotAtAll() throws IOException {
    send("POST /v1/invitations", "{\"name\":\"a\"}");
    String request = "{\"to\":\"a\",\"texts\":[\"1\",\"2\"],\"hold\":\"%s\"}";

    // The empty name is refused after both messages have been staged.
    assertThat(send("POST /v1/messages", request.formatted("")).statusCode()).isEqualTo(409);
    assertThat(listOutboxTexts("after=0")).isEmpty();

    send("POST /v1/messages", request.formatted("client"));

    assertThat(listOutboxTexts("after=0")).containsExactly("1", "2");
    assertThat(send("GET /v1/holds?name=client", "").parseBody()).hasSize(2);
  }

  @Test
  void cursorResponseHasTheStoredNumber() throws IOException {
    String request = "{\"name\":\"client\",\"sequence_number\":1000000}";

    assertThat(send("PUT /v1/cursors", request).parseBody())
        .isEqualTo(send("GET /v1/cursors", "").parseBody().get(0));
  }

  @Test
  void eventFollowsEachChange() throws IOException {
    try (Socket socket = openRequest("GET /v1/events", "", hostHeader, tokenHeader)) {
      var events =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
              .lines()
              .filter(line -> line.startsWith("data: "))
              .iterator();
      assertThat(events.next()).isEqualTo("data: {\"revision\":0}");
      send("POST /v1/invitations", "{\"name\":\"a\"}");
      assertThat(events.next()).isEqualTo("data: {\"revision\":1}");
    }
  }

  @Test
  void openApiDescriptionMatchesRoutesAndResponses() throws IOException {
    JsonNode description = send("GET /openapi.json", "").parseBody();
    assertThat(description.findValues("operationId")).hasSize(Route.values().length);
    for (Route route : Route.values()) {
      JsonNode operation =
          description
              .path("paths")
              .path(route.getPath())
              .path(route.getMethod().toLowerCase(Locale.ROOT));
      assertThat(operation.has("summary")).as(route.name()).isTrue();
      assertThat(operation.path("x-scope").asText("owner"))
          .as(route.name())
          .isEqualToIgnoringCase(route.getScope().name());
      List<String> names =
          route.hasBody()
              ? listKeys(operation.at("/requestBody/content/application~1json/schema/properties"))
              : operation.path("parameters").findValuesAsText("name");
      assertThat(names).as(route.name()).isEqualTo(route.getParameterNames());
    }

    send("POST /v1/invitations", "{\"name\":\"a\"}");
    send("POST /v1/messages", "{\"to\":\"a\",\"text\":\"x\"}");
    JsonNode schemas = description.at("/components/schemas");
    assertThat(listKeys(send("GET /v1/status", "").parseBody()))
        .isEqualTo(listKeys(schemas.at("/Status/properties")));
    assertThat(listKeys(send("GET /v1/contacts", "").parseBody().get(0)))
        .isEqualTo(listKeys(schemas.at("/Contact/properties")));
    assertThat(listKeys(send("PUT /v1/settings", "").parseBody()))
        .isEqualTo(listKeys(schemas.at("/Settings/properties")));
    assertThat(listKeys(send("GET /v1/outbox", "").parseBody().get(0)))
        .isEqualTo(listKeys(schemas.at("/SentMessage/properties")));
  }

  @Test
  void bodyOfADeleteHoldsParametersToo() throws IOException {
    send("POST /v1/invitations", "{\"name\":\"Ram\"}");
    send("POST /v1/messages", "{\"to\":\"Ram\",\"text\":\"secret\"}");

    assertThat(send("DELETE /v1/contacts?name=Ram", "{\"unknown\":1}").statusCode()).isEqualTo(400);
    assertThat(send("DELETE /v1/contacts?name=Ram", "{\"delete_messages\":true}").statusCode())
        .isEqualTo(200);
    assertThat(listOutboxTexts("")).doesNotContain("secret");
  }

  @Test
  void invalidChunkedBodyGetsAnErrorResponse() throws IOException {
    for (String path : List.of("/v1/messages", "/v1/sessions")) {
      assertThat(sendChunked(path, "zz\r\n")).startsWith("HTTP/1.1 400").contains("malformed");
      assertThat(sendChunked(path, "0\r\n" + "a: b\r\n".repeat(120) + "\r\n"))
          .startsWith("HTTP/1.1 400");
    }
  }

  private String sendChunked(String path, String chunks) throws IOException {
    String head =
        String.join(
            "\r\n",
            "POST " + path + " HTTP/1.1",
            hostHeader,
            tokenHeader,
            "Transfer-Encoding: chunked");
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.getOutputStream().write((head + "\r\n\r\n" + chunks).getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static List<String> listKeys(JsonNode object) {
    return object.properties().stream().map(property -> property.getKey()).toList();
  }

  private List<String> listOutboxTexts(String query) throws IOException {
    return send("GET /v1/outbox?" + query, "").parseBody().findValuesAsText("text");
  }

  /** {@code requests} has single quotes for double ones. */
  private Response sendBatch(String path, String requests) throws IOException {
    String body = "{'path':'" + path + "','requests':[" + requests + "]}";
    return send("POST /v1/batch", body.replace('\'', '"'));
  }

  private void checkError(String body, int statusCode, String expectedText) throws IOException {
    Response response = send("POST /v1/messages", body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(statusCode);
    assertThat(response.parseBody().path("error").asText()).contains(expectedText);
  }

  private Response send(String request, String body, String... extraHeaders) throws IOException {
    List<String> headers = new ArrayList<>(List.of(hostHeader, tokenHeader));
    headers.addAll(List.of(extraHeaders));
    return sendRaw(request, body, headers.toArray(String[]::new));
  }

  private Response sendRaw(String request, String body, String... headers) throws IOException {
    try (Socket socket = openRequest(request, body, headers)) {
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);
      return new Response(Integer.parseInt(parts[0].substring(9, 12)), parts[0], parts[1]);
    }
  }

  private Socket openRequest(String request, String body, String... headers) throws IOException {
    Socket socket = new Socket(address.getHost(), address.getPort());
    socket.setSoTimeout(120_000);
    String text =
        "%s HTTP/1.1\r\n%s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(request, String.join("\r\n", headers), body.getBytes(UTF_8).length, body);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
