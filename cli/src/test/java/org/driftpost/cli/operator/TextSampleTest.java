package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.text.NetworkTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code --text-sample} of {@code network create} and {@code network update}. */
class TextSampleTest {
  private static final String SAMPLE = "Mañana llega el camión\nMañana no hay agua\n";

  @TempDir Path root;
  private TestOperator operator;

  @BeforeEach
  void createOperator() {
    operator = new TestOperator(root);
  }

  @Test
  void updatesAddATableForEachNewSampleAndRemoveNone() throws IOException {
    assertThat(operator.createNetwork(ROWS, writeSample(SAMPLE, UTF_8)).exitStatus()).isZero();
    String resaved = "\ufeff\r\nMan\u0303ana llega el\u00a0camión  \r\n\r\nMañana no hay agua";

    assertThat(operator.run("network", "update", writeSample(resaved, UTF_8)))
        .doesNotContain("text table");
    assertThat(operator.run("network", "update", writeSample("पानी छैन\nपानी आयो", UTF_8)))
        .contains("Added a text table");
    operator.run("network", "update", "--rotate-key");

    List<NetworkTable> tables =
        NetworkFile.decode(Files.readAllBytes(operator.getNetworkPath()))
            .getTextCodec()
            .getNetworkTables();
    assertThat(tables).extracting(NetworkTable::isInFirstFile).containsExactly(true, false);
  }

  @Test
  void unusableSampleIsRefusedWithItsCause() throws IOException {
    assertRefused(operator.createNetwork(ROWS, writeSample(" \n", UTF_8)), "has no text");
    assertRefused(operator.createNetwork(ROWS, writeSample(SAMPLE, UTF_16)), "is UTF-16 text");
    assertRefused(operator.createNetwork(ROWS, writeSample(SAMPLE, ISO_8859_1)), "line 1");
    assertRefused(operator.createNetwork(ROWS, "--text-sample=" + root), "no such file");
    assertThat(operator.getNetworkPath()).doesNotExist();
  }

  private String writeSample(String text, Charset charset) throws IOException {
    return "--text-sample=" + Files.writeString(root.resolve("sample.txt"), text, charset);
  }
}
