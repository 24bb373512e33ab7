package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "At its limit, the JDK's server refuses the new connection, not an idle one",
      withExceptions = AssertionError.class)
  void idleConnectionsDoNotBlockTheApi(@TempDir Path root) throws Exception {
    TestNode other = TestNode.create(root, "phone");
    List<Socket> sockets = new ArrayList<>();
    try (DaemonProcess process = other.startProcess()) {
      process.getStatus();
      URI url = URI.create(process.getDirectory().readApiAddress());
      for (int index = 0; index < 520; index++) {
        sockets.add(new Socket(url.getHost(), url.getPort()));
      }
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        // A refusal is an empty response or a reset, depending on when the request arrives.
        String response = assertDoesNotThrow(() -> exchangeText(socket, "/openapi.json"));
        assertThat(response).startsWith("HTTP/1.1 200");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The JDK's server answers a malformed URL itself, in HTML",
      withExceptions = AssertionError.class)
  void malformedUrlGetsAJsonError() throws IOException {
    try (Socket socket = openSocket()) {
      assertThat(exchangeText(socket, "/v1/inbox?contact=%zz")).contains("\"code\"");
    }
  }

  private static String exchangeText(Socket socket, String target) throws IOException {
    String request = "GET " + target + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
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
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                operation, daemon.getDirectory().loadApiToken(), body.getBytes(UTF_8).length, body);
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      String statusLine =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
      return Integer.parseInt(statusLine.substring(9, 12));
    }
  }

  private static Socket openSocket() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(120_000);
    socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
    return socket;
  }
}
