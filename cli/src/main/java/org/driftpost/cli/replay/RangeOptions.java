package org.driftpost.cli.replay;

import java.nio.file.Path;
import org.driftpost.replay.engine.ReplayRange;
import org.driftpost.replay.engine.RunSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options of {@code driftpost replay} that run only a part of the scenario. */
final class RangeOptions {
  @Option(
      names = "--stop-hours",
      paramLabel = "N",
      converter = ResourceOptions.CountConverter.class,
      description = "Stop N simulated hours after the start of the scenario.")
  private int stopHours;

  @Option(
      names = "--save-checkpoint",
      paramLabel = "DIR",
      description = "Save all nodes at --stop-hours, which must be a multiple of --restart-hours.")
  private @Nullable Path saveDirectory;

  @Option(
      names = "--resume",
      paramLabel = "DIR",
      description =
          "Continue from the newest checkpoint in DIR, which another build may have saved.")
  private @Nullable Path resumeDirectory;

  boolean isEnabled() {
    return stopHours > 0 || saveDirectory != null || resumeDirectory != null;
  }

  ReplayRange createRange(CommandLine commandLine, RunSettings settings) {
    int stopSeconds = stopHours > 0 ? stopHours * 3600 : Integer.MAX_VALUE;
    if (saveDirectory != null
        && (stopSeconds >= settings.scenario().durationSeconds()
            || stopSeconds % settings.periodSeconds() != 0)) {
      throw new ParameterException(
          commandLine,
          "--save-checkpoint needs --stop-hours at a multiple of --restart-hours, before the end"
              + " of the scenario");
    }
    return new ReplayRange(resumeDirectory, stopSeconds, saveDirectory);
  }
}
