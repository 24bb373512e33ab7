package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bridge's configuration, and {@code inbox --csv}. tools/bridge-test runs the bridge. */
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
