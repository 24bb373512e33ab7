package org.driftpost.replay.scenario.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.driftpost.replay.scenario.MessageRange;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProfileTest {
  @TempDir Path directory;

  @Test
  void surgeKeepsItsPublishedBytes() throws IOException {
    Profile.SURGE.generate(directory, 0.05, 1);
    assertThat(computeChecksum()).isEqualTo(3748023218L);
  }

  @Test
  void harvestKeepsItsPublishedBytes() throws IOException {
    Profile.HARVEST.generate(directory, 0.1, 1);
    assertThat(computeChecksum()).isEqualTo(2426917062L);
  }

  @Test
  void surveyKeepsItsPublishedBytes() throws IOException {
    Profile.SURVEY.generate(directory, 0.1, 1);

    assertThat(computeChecksum()).isEqualTo(707540273L);
  }

  /** Returns the checksum of the files, in the order of their names. */
  private long computeChecksum() throws IOException {
    CRC32 checksum = new CRC32();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        checksum.update(Files.readAllBytes(file));
      }
    }
    return checksum.getValue();
  }

  @ParameterizedTest
  @EnumSource(names = {"EXPLORERS", "HERDERS", "CAMPS"})
  void irregularProfileIsValidAndHasTravel(Profile profile) throws IOException {
    profile.generate(directory, 0.05, 3);
    Scenario scenario = Scenario.load(directory);
    assertThat(ScenarioFiles.readAll(scenario.openMessages())).hasSizeGreaterThan(100_000);
    assertThat(ScenarioFiles.readAll(scenario.openEncounters()))
        .hasSizeGreaterThan(300_000)
        .anyMatch(row -> scenario.getRange(row.nodeA(), row.nodeB()) == MessageRange.SAME_AREA);
  }
}
