package org.driftpost.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each fuzz target without Jazzer's agent: on its seeds, past findings, and mutations. */
class FuzzRegressionTest {
  private static final Path FINDINGS = Path.of("src/test/resources/fuzz");
  private static final int MUTATION_COUNT = 200;

  static Set<String> listTargets() {
    return Fuzzer.TARGETS.keySet();
  }

  @ParameterizedTest
  @MethodSource("listTargets")
  void targetSurvivesItsInputs(String name) throws IOException {
    FuzzTarget target = Fuzzer.TARGETS.get(name).get();
    List<byte[]> inputs = new ArrayList<>(target.createSeeds());
    assertThat(inputs).isNotEmpty();
    if (Files.isDirectory(FINDINGS.resolve(name))) {
      try (Stream<Path> files = Files.list(FINDINGS.resolve(name))) {
        for (Path file : files.sorted().toList()) {
          inputs.add(Files.readAllBytes(file));
        }
      }
    }
    Random random = new Random(1);
    for (int i = 0; i < MUTATION_COUNT; i++) {
      byte[] input = inputs.get(random.nextInt(inputs.size())).clone();
      input[random.nextInt(input.length)] = (byte) random.nextInt();
      inputs.add(input);
    }
    for (byte[] input : inputs) {
      assertThatCode(() -> target.runInput(input))
          .as(() -> "input " + HexFormat.of().formatHex(input))
          .doesNotThrowAnyException();
    }
  }
}
