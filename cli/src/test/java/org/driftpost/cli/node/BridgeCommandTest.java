package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.driftpost.cli.Main;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.api.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bridge's configuration, and {@code inbox --csv}. tools/bridge-test has the far ends. */
class BridgeCommandTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          name = 'a'                                                       | give forward_url, listen or both
          listen = '0.0.0.0:0'                                             | not a loopback address
          listen = '127.0.0.1:0'; secret_file = 'bridge.toml'              | at least 16 ASCII characters
          forward_url = 'http://far.invalid/in'                            | would leave this host unencrypted
          forward_url = 'file:///in'                                       | must start with https://
          forward_url = 'https://far.invalid/{{text}}'                     | only after its '?'
          forward_url = 'https://far.invalid/?a={{txt}}'                   | unknown field {{txt}}
          forward_url = 'https://far.invalid'; header = 'no colon'         | 'Name: value'
          forward_url = 'https://far.invalid'; forward_body = '["{{text}}"]' | without quotes
          forward_url = 'https://far.invalid'; name = '../a'               | name must have
          """)
  void unsafeOrWrongConfigurationIsRefused(String keys, String expectedError) throws IOException {
    TestNode node = TestNode.create(root, "office");
    Path file = Files.writeString(root.resolve("bridge.toml"), keys.replace("; ", "\n"));

    TestNode.Result result = node.tryRun("bridge", "--config=" + file);

    assertThat(result.err()).contains(expectedError);
    assertThat(result.exitStatus()).isNotZero();
  }

  @Test
  void messageOfARemovedContactIsForwardedOnceAndStopsNoLaterOne() throws Exception {
    TestNode office = TestNode.create(root, "office");
    for (String name : List.of("departed", "present")) {
      TestNode worker = TestNode.create(root, name);
      worker.establishWith(office);
      worker.run("send", "office", "from " + name);
      worker.meetUntil(office, () -> office.listField("text", "inbox").contains("from " + name));
    }
    office.run("contact", "remove", "departed");
    List<String> texts = new CopyOnWriteArrayList<>();
    HttpServer farEnd =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    farEnd.createContext(
        "/",
        exchange -> {
          texts.add(Json.getMapper().readTree(exchange.getRequestBody()).path("text").asText());
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    Path config =
        Files.writeString(
            root.resolve("bridge.toml"),
            "forward_url = 'http://127.0.0.1:%s/'".formatted(farEnd.getAddress().getPort()));
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "bridge",
            "--config=" + config,
            "--data-dir=" + office.directory());

    try (Daemon unused = office.startDaemon()) {
      farEnd.start();
      Process bridge = builder.redirectError(root.resolve("bridge.log").toFile()).start();
      try {
        TestNode.waitUntil(
            "both read marks", () -> !office.listField("unread", "inbox").contains("true"));
        TestNode.waitUntil("the later message", () -> texts.size() >= 2);
      } finally {
        bridge.destroyForcibly().waitFor();
        farEnd.stop(0);
      }
    }

    assertThat(texts).containsExactly("from departed", "from present");
  }

  @Test
  void csvKeepsEachTextAsText() throws Exception {
    TestNode office = TestNode.create(root, "office");
    TestNode worker = TestNode.create(root, "=worker");
    worker.establishWith(office);
    List<String> texts =
        List.of("=1+1", " @SUM(A1)", "a;=1+1;", "\"x\", y\nनमस्ते", "\t=1\u001b[2J");
    texts.forEach(text -> worker.run("send", "office", text));
    worker.meetUntil(office, () -> office.runJson("inbox").size() == texts.size());

    String csv = office.tryRun("inbox", "--csv").out();

    assertThat(csv).startsWith("\uFEFFid,");
    List<NamedCsvRecord> records =
        CsvReader.builder().ofNamedCsvRecord(csv.substring(1)).stream().toList();
    assertThat(records)
        .map(record -> record.getField("text"))
        .containsExactly(
            "'=1+1", "' @SUM(A1)", "a;'=1+1;", "\"x\", y\nनमस्ते", "\\u0009=1\\u001b[2J");
    assertThat(records.get(0).getField("name")).isEqualTo("'=worker");
    assertThat(records)
        .map(record -> record.getField("id"))
        .isEqualTo(office.listField("first_id", "inbox").stream().map(id -> "id:" + id).toList());
    assertThat(office.run("inbox", "--csv", "--after=1000")).hasLineCount(1);
    office.checkFailure(2, "not both", "inbox", "--csv", "--json");
  }
}
