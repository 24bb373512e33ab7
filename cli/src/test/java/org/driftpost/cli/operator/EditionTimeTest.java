package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.OperatorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The times from which {@code network health} counts how long a relay has lacked a file. */
class EditionTimeTest {
  @Test
  void laterUpdatesKeepTheTimeFromWhichAnEditionIsNeeded(@TempDir Path root) throws IOException {
    TestOperator operator = new TestOperator(root);
    operator.createNetwork(TestOperator.ROWS);
    operator.run("network", "update", "--set", "max_resends=3");
    Map<Integer, Long> firstTimes = readNeededSeconds(operator);
    Instant later = Instant.now().plus(Duration.ofDays(6));
    operator.getNode().run("clock", "set", later.toString());

    operator.enrollCourier("bus", "Ford");
    assertThat(readNeededSeconds(operator)).containsKey(2).isEqualTo(firstTimes);

    operator.run("network", "update", "--set", "max_resends=4");
    assertThat(readNeededSeconds(operator)).containsAllEntriesOf(firstTimes);
    assertThat(readNeededSeconds(operator).get(4)).isGreaterThan(later.getEpochSecond() - 60);
  }

  private static Map<Integer, Long> readNeededSeconds(TestOperator operator) throws IOException {
    return OperatorState.read(operator.getDirectory(), SecretSource.NONE)
        .readEditionNeededSeconds();
  }
}
