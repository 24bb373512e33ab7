package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.TestDaemon;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client inside a program that has used HttpURLConnection with the JDK's defaults. */
class HttpApiClientTest {
  @BeforeAll
  static void useHttpUrlConnection() throws IOException {
    try (TestServer server = TestServer.start(HttpApiClientTest::sendEmptyObject);
        InputStream input =
            URI.create(server.getUrl()).toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      assertThat(input).hasContent("{}");
    }
  }

  @Test
  void firstRequestReachesADaemonThatRestartedOnTheSamePort(@TempDir Path root) throws IOException {
    DataDirectory directory;
    String address;
    try (TestDaemon daemon = TestDaemon.start(root.resolve("phone"), NetworkFile.getAdHoc())) {
      directory = daemon.directory();
      address = directory.readApiAddress();
      assertThat(setRetention(directory, 5).path("retention_days").asInt()).isEqualTo(5);
    }

    try (TestDaemon unused = TestDaemon.start(directory)) {
      assertThat(directory.readApiAddress()).isEqualTo(address);
      assertThat(setRetention(directory, 6).path("retention_days").asInt()).isEqualTo(6);
    }
  }

  @Test
  void unansweredPostIsNotRepeated() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpHandler disconnect =
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          requestCount.incrementAndGet();
          exchange.close();
        };
    try (TestServer server = TestServer.start(disconnect)) {
      assertThatIOException()
          .isThrownBy(
              () ->
                  HttpApiClient.tryExecute(
                      server.getUrl(), "token", Route.RECEIVE_MESSAGES, Json.createObject(), null));
    }
    assertThat(requestCount).hasValue(1);
  }

  private static JsonNode setRetention(DataDirectory directory, int dayCount) throws IOException {
    try (NodeClient client = new NodeClient(directory, SecretSource.NONE)) {
      return client.execute(
          Route.UPDATE_SETTINGS, Json.createObject().put("retention_days", dayCount));
    }
  }

  private static void sendEmptyObject(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    exchange.sendResponseHeaders(200, 2);
    exchange.getResponseBody().write("{}".getBytes(US_ASCII));
    exchange.close();
  }

  private record TestServer(HttpServer server) implements AutoCloseable {
    static TestServer start(HttpHandler handler) throws IOException {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", handler);
      server.start();
      return new TestServer(server);
    }

    String getUrl() {
      return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
