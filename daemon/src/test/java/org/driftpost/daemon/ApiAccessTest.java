package org.driftpost.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.api.ApiCredentials;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.Backup;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limited tokens, and the page's login as docs/api.md describes it. */
class ApiAccessTest {
  private static final String NONCE = "0123456789abcdef".repeat(2);

  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private TestDaemon phone;
  private String pageKey;

  @BeforeEach
  void startDaemon(@TempDir Path root) throws IOException {
    phone = TestDaemon.start(root.resolve("phone"), NetworkFile.getAdHoc());
    pageKey = ApiCredentials.derivePageKey(phone.directory().loadApiToken(), getPort());
  }

  @AfterEach
  void stopDaemon() {
    phone.close();
  }

  @Test
  void metricsTokenAllowsOnlyMetrics() throws Exception {
    String token = Files.readString(phone.directory().getPath().resolve("metrics-token")).strip();
    for (Route route : Route.values()) {
      if (route != Route.START_SESSION) {
        assertThat(getStatusCode(route, token))
            .as(route.name())
            .isEqualTo(route == Route.GET_METRICS ? 200 : 403);
      }
    }
  }

  @Test
  void pageTokenYieldsNoKeys() throws Exception {
    String token = startSession();
    assertThat(getStatusCode(Route.LIST_CONTACTS, pageKey)).isEqualTo(401);
    assertThat(getStatusCode(Route.LIST_CONTACTS, token)).isEqualTo(200);
    for (Route route :
        List.of(
            Route.EXPORT_BACKUP,
            Route.GET_NETWORK,
            Route.UPDATE_NETWORK,
            Route.SET_PEERS,
            Route.EXECUTE_BATCH)) {
      assertThat(getStatusCode(route, token)).as(route.name()).isEqualTo(403);
    }

    String body = send(Route.SAVE_BACKUP, token, "{\"passphrase\":\"secret\"}").body();
    JsonNode result = Json.getMapper().readTree(body);
    assertThat(result).hasSize(1);
    Path file = Path.of(result.path("file").asText());
    assertThat(Backup.readFile(file, () -> "secret".getBytes(UTF_8)).isFromEncryptedStore())
        .isFalse();
  }

  @Test
  void keyThatNoCommandTakesIsRefused() throws Exception {
    String token = phone.directory().loadApiToken();
    for (int length : new int[] {15, 4097}) {
      byte[] key = new byte[length];
      key[0] = (byte) 0xff;
      String request = Json.createObject().put("forgotten", true).put("new_key", key).toString();

      assertThat(send(Route.CHANGE_PASSPHRASE, token, request).statusCode()).isEqualTo(400);
    }
  }

  @Test
  void portAndKeySurviveARestartButTheSessionTokenDoesNot() throws Exception {
    int port = getPort();
    String oldToken = startSession();

    phone.close();
    phone = TestDaemon.start(phone.directory());

    assertThat(getPort()).isEqualTo(port);
    assertThat(getStatusCode(Route.GET_STATUS, oldToken)).isEqualTo(401);
    assertThat(getStatusCode(Route.GET_STATUS, startSession())).isEqualTo(200);
  }

  @Test
  void processOnTheOldPortCannotGetAProofFromTheDaemon() throws Exception {
    int port = getPort();
    phone.close();
    try (ServerSocket otherProcess = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      phone = TestDaemon.start(phone.directory());

      assertThat(getPort()).isNotEqualTo(otherProcess.getLocalPort());
      JsonNode answer = sendChallenge();
      assertThat(answer.path("proof").asText()).hasSize(64).isNotEqualTo(computeProof(answer));
    }
  }

  private String startSession() throws Exception {
    JsonNode answer = sendChallenge();
    assertThat(answer.path("proof").asText()).isEqualTo(computeProof(answer));
    return computeMac("driftpost session " + answer.path("run_nonce").asText());
  }

  private JsonNode sendChallenge() throws Exception {
    String body = "{\"nonce\":\"" + NONCE + "\"}";
    return Json.getMapper().readTree(send(Route.START_SESSION, "none", body).body());
  }

  private String computeProof(JsonNode answer) throws Exception {
    return computeMac("driftpost server " + NONCE + " " + answer.path("run_nonce").asText());
  }

  private String computeMac(String message) throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(pageKey.getBytes(UTF_8), "HmacSHA256"));
    return HexFormat.of().formatHex(mac.doFinal(message.getBytes(UTF_8)));
  }

  private int getPort() throws IOException {
    return URI.create(phone.directory().readApiAddress()).getPort();
  }

  private int getStatusCode(Route route, String token) throws Exception {
    return send(route, token, "").statusCode();
  }

  private HttpResponse<String> send(Route route, String token, String body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create(phone.directory().readApiAddress() + route.getPath()))
            .header("Authorization", "Bearer " + token)
            .method(route.getMethod(), HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
