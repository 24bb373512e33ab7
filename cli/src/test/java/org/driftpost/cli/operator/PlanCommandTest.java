package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanCommandTest {
  @TempDir Path root;

  @Test
  void mapReplacesOnlyAnEarlierPlan() throws IOException {
    TestOperator operator = new TestOperator(root);
    assertThat(operator.createNetwork(TestOperator.ROWS, "--no-encrypt").exitStatus()).isZero();
    for (String name : List.of("operator.json", "zones.html")) {
      Path file = operator.getDirectory().resolve(name);
      byte[] expectedContent = Files.readAllBytes(file);

      TestOperator.assertRefused(
          operator.tryRun("network", "plan", "--gateways=1", "--map=" + file), "already exists");
      assertThat(file).hasBinaryContent(expectedContent);
    }

    Path mapFile = root.resolve("plan.html");
    operator.run("network", "plan", "--gateways=1", "--map=" + mapFile);
    operator.run("network", "plan", "--gateways=2", "--map=" + mapFile);
    assertThat(mapFile).content().contains("rank 2", "route added from positions</span>");
  }
}
