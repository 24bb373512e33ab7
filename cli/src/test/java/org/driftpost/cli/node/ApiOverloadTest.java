package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.driftpost.cli.demo.DaemonProcess;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large bodies and stalled clients, against a daemon process with the smallest supported heap. */
class ApiOverloadTest {
  private static final int CLIENT_COUNT = 40;
  private static final String SEND = "POST /v1/messages";
  private static final int BODY_BYTES = 500_000;

  private static TestNode node;
  private static DaemonProcess daemon;
  private static URI address;

  @BeforeAll
  static void startDaemon(@TempDir Path root) throws Exception {
    node = TestNode.create(root, "phone");
    node.run("invite", "create", "a");
    daemon = node.startProcess();
    TestNode.waitUntil("the API", () -> daemon.getDirectory().readApiAddress() != null);
    address = URI.create(daemon.getDirectory().readApiAddress());
  }

  @AfterAll
  static void stopDaemon() throws Exception {
    daemon.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[[[[]]]],", "{},", "1,"})
  void concurrentBodiesOfManyTokensAreRefused(String element) throws Exception {
    checkConcurrentRequests(
        SEND,
        CLIENT_COUNT,
        "{\"to\":[" + element.repeat(BODY_BYTES / element.length()) + "0]}",
        400);
  }

  @Test
  void concurrentLongTextsAreRefused() throws Exception {
    checkConcurrentRequests(
        SEND, CLIENT_COUNT, "{\"to\":\"a\",\"text\":\"ख" + "x".repeat(BODY_BYTES) + "\"}", 409);
  }

  @Test
  void concurrentNetworkFilesOfTheLargestSizeAreParsed() throws Exception {
    checkConcurrentRequests(
        "PUT /v1/network", 8, "{\"file\":\"" + "A".repeat(5_600_000) + "\"}", 400);
  }

  @Test
  void clientsThatNeverReadDoNotBlockTheApi() throws Exception {
    // The responses to each client exceed the socket buffers.
    byte[] requests =
        "GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(500).getBytes(UTF_8);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        sockets.add(openSocket());
        sockets.get(index).getOutputStream().write(requests);
      }
      // Each call waits behind a response to every client, so the buffers are full by the last.
      for (int index = 0; index < 500; index++) {
        assertThat(sendRequest(SEND, "{}")).isEqualTo(400);
      }
      assertThat(node.run("status")).contains("running on udp");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void authenticatedClientsThatStallAreDisconnected() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        sockets.add(openSocket());
        // The body never arrives.
        String request =
            "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n"
                .formatted(SEND, daemon.getDirectory().loadApiToken());
        sockets.get(index).getOutputStream().write(request.getBytes(UTF_8));
      }

      assertThat(sendRequest("GET /v1/status", "")).isEqualTo(200);
      assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** The server accepts connections in order, so the request finds the limit of 512 reached. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "GET /v1/st",
        "POST /v1/sessions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{"
      })
  void stalledConnectionsDoNotBlockTheApi(String requestStart) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try (Socket eventSocket = openSocket()) {
      BufferedReader events = writeRequest(eventSocket, "GET /v1/events", "");
      assertThat(events.readLine()).contains("200");
      for (int index = 0; index < 600; index++) {
        sockets.add(openSocket());
        sockets.get(index).getOutputStream().write(requestStart.getBytes(UTF_8));
      }

      assertThat(sendRequest("GET /v1/status", "")).isEqualTo(200);
      // The oldest connection has an authenticated request, and so still gets events.
      node.run("invite", "create", "stalled " + requestStart.length());
      assertThat(events.lines().filter("event: changed"::equals).limit(2).count()).isEqualTo(2);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/inbox?contact=%zz", "/v1/%zz", "/v1/inbox?contact=a b", "/../x"})
  void malformedUrlGetsAJsonError(String target) throws IOException {
    assertThat(exchangeText(target)).startsWith("HTTP/1.1 400").contains("\"code\":\"malformed\"");
  }

  @Test
  void longUrlGetsAJsonError() throws IOException {
    assertThat(exchangeText("/v1/inbox?contact=" + "a".repeat(17_000)))
        .startsWith("HTTP/1.1 414")
        .contains("\"code\":\"too_large\"");
  }

  @Test
  void incompleteRequestWithTooManyHeaderFieldsIsDisconnected() throws IOException {
    assertThat(sendTooManyFields("GET / HTTP/1.1\r\nHost: localhost\r\n"))
        .matches("(?s)|HTTP/1.1 431.*too_large.*");
  }

  @Test
  void incompleteRequestWithTooManyTrailerFieldsIsDisconnected() throws IOException {
    String head = "POST /v1/sessions HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n";

    assertThat(sendTooManyFields(head + "\r\n0\r\n")).matches("(?s)HTTP/1.1 400.*malformed.*");
  }

  /** Returns what the server sends before it closes the connection. */
  private String sendTooManyFields(String requestStart) throws IOException {
    try (Socket socket = openSocket()) {
      // Shorter than the server's idle timeout.
      socket.setSoTimeout(15_000);
      socket.getOutputStream().write((requestStart + "a:b\r\n".repeat(200)).getBytes(UTF_8));

      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void errorBeforeTheBodyAnnouncesThatTheConnectionCloses() throws IOException {
    try (Socket socket = openSocket()) {
      String headers = SEND + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n";
      socket.getOutputStream().write(headers.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 401")
          .contains("Connection: close");
    }
  }

  @Test
  void requestThatWaitsLongerThanTheBodyTimeoutGetsAResponse() throws Exception {
    try (Socket slowSocket = openSocket();
        Socket queuedSocket = openSocket()) {
      String headers =
          "PUT /v1/network HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 12\r\nExpect: 100-continue\r\n\r\n"
              .formatted(daemon.getDirectory().loadApiToken());
      slowSocket.getOutputStream().write(headers.getBytes(UTF_8));
      // The interim response shows that this request holds the lock for network files.
      assertThat(slowSocket.getInputStream().read()).isEqualTo('H');
      BufferedReader response = writeRequest(queuedSocket, "PUT /v1/network", "{}");
      for (int index = 0; index < 12; index++) {
        Thread.sleep(1000);
        slowSocket.getOutputStream().write(' ');
      }

      assertThat(response.readLine()).startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void streamedResponseIsChunkedOnAConnectionThatCloses() throws IOException {
    assertThat(exchangeText("/v1/backup"))
        .containsIgnoringCase("Transfer-Encoding: chunked")
        .endsWith("\r\n0\r\n\r\n");
  }

  private static String exchangeText(String target) throws IOException {
    try (Socket socket = openSocket()) {
      StringWriter response = new StringWriter();
      writeRequest(socket, "GET " + target, "", "Connection: close\r\n").transferTo(response);
      return response.toString();
    }
  }

  private static void checkConcurrentRequests(
      String operation, int clientCount, String body, int expectedStatusCode) throws Exception {
    ExecutorService clients = Executors.newFixedThreadPool(clientCount);
    try {
      Callable<Integer> request = () -> sendRequest(operation, body);
      for (Future<Integer> statusCode :
          clients.invokeAll(Collections.nCopies(clientCount, request))) {
        assertThat(statusCode.get()).isEqualTo(expectedStatusCode);
      }
    } finally {
      clients.shutdown();
    }
    assertThat(node.run("status")).contains("running on udp");
    assertThat(Files.readString(node.getLogFile())).doesNotContain("OutOfMemory");
  }

  private static int sendRequest(String operation, String body) throws IOException {
    try (Socket socket = openSocket()) {
      return Integer.parseInt(writeRequest(socket, operation, body).readLine().substring(9, 12));
    }
  }

  /** Sends an authenticated request, and returns the reader of its response. */
  private static BufferedReader writeRequest(
      Socket socket, String operation, String body, String... headerLines) throws IOException {
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s"
            .formatted(
                operation,
                daemon.getDirectory().loadApiToken(),
                body.getBytes(UTF_8).length,
                String.join("", headerLines),
                body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  private static Socket openSocket() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(120_000);
    socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
    return socket;
  }
}
