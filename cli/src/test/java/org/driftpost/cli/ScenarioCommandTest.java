package org.driftpost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioCommandTest {
  @Test
  void scaleThatIsRoundedToWholeAreasGetsAWarning(@TempDir Path root) {
    TestNode.Result result =
        TestNode.execute(
            "scenario", "generate", "--profile=sparse", "--scale=0.005", "--out=" + root);

    assertThat(result.exitStatus()).isZero();
    assertThat(result.err()).contains("2,000 phones, so --scale 0.005 becomes 0.05");
  }
}
