package org.driftpost.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.generate.Profile;
import org.driftpost.replay.scenario.generate.TraceFormat;
import org.driftpost.replay.scenario.generate.TraceImporter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "scenario",
    description = "Create scenarios for the replay.",
    subcommands = {ScenarioCommand.Generate.class, ScenarioCommand.ImportTrace.class})
final class ScenarioCommand {
  private ScenarioCommand() {}

  abstract static class ScenarioWritingCommand extends CommandSupport implements Callable<Integer> {

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "The scenario directory to write.")
    Path outputDirectory;
  }

  @Command(
      name = "generate",
      description = "Write a synthetic week of encounters and messages.",
      showDefaultValues = true)
  static final class Generate extends ScenarioWritingCommand {
    @Option(
        names = "--profile",
        paramLabel = "NAME",
        description = "One of ${COMPLETION-CANDIDATES}.")
    Profile profile = Profile.VALLEYS;

    @Option(
        names = "--scale",
        paramLabel = "F",
        description = "1 is 40,000 phones and 1 GB of CSV; 0.05 is one area of 2,000 phones.")
    double scale = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Equal arguments give equal files.")
    long seed = 1;

    @Override
    public Integer call() throws IOException {
      try {
        profile.checkScale(scale);
      } catch (RefusedException e) {
        throw new ParameterException(getCommandLine(), "--scale: " + e.getMessage(), e);
      }
      if (profile.roundScale(scale) != scale) {
        printDiagnostic(
            "warning: %s has whole areas of 2,000 phones, so --scale %s becomes %s"
                .formatted(profile, scale, profile.roundScale(scale)));
      }
      profile.generate(outputDirectory, scale, seed);
      printLine("Wrote " + profile + " to " + outputDirectory);
      return 0;
    }
  }

  @Command(
      name = "import",
      description = "Convert a recorded contact trace to a scenario, and add seeded traffic.",
      showDefaultValues = true)
  static final class ImportTrace extends ScenarioWritingCommand {
    @Parameters(paramLabel = "FILE", description = "The trace, which may be gzipped or unsorted.")
    Path file;

    @Option(
        names = "--format",
        required = true,
        paramLabel = "FORMAT",
        description =
            "one (time CONN a b up|down), sociopatterns (t i j) or intervals (a b start end).")
    TraceFormat format;

    @Option(
        names = "--link",
        paramLabel = "TYPE",
        description = "radio or wifi, for every contact.")
    LinkType link = LinkType.RADIO;

    @Option(
        names = "--time-unit",
        paramLabel = "DURATION",
        defaultValue = "1s",
        description = "The unit of the trace's times, such as 5m for steps of five minutes.")
    Duration timeUnit;

    @Option(
        names = "--instant-seconds",
        paramLabel = "N",
        description = "The length given to a zero-length contact. Default: one time unit.")
    @Nullable Integer instantSeconds;

    @Option(
        names = "--daily-messages",
        paramLabel = "F",
        description = "The mean number of messages that a phone sends in a day.")
    double dailyMessages = 10;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic.")
    long seed = 1;

    @Override
    public Integer call() throws IOException {
      checkUsage(
          !timeUnit.isZero() && timeUnit.compareTo(Duration.ofDays(1)) <= 0,
          "--time-unit must be from 1ms to 1d");
      checkUsage(
          instantSeconds == null || (instantSeconds >= 1 && instantSeconds <= 3600),
          "--instant-seconds must be from 1 to 3600, but is " + instantSeconds);
      checkUsage(dailyMessages > 0, "--daily-messages must be above 0, but is " + dailyMessages);
      double unitSeconds = timeUnit.toMillis() / 1000.0;
      int minSeconds = instantSeconds == null ? (int) Math.max(1, unitSeconds) : instantSeconds;
      String summary =
          new TraceImporter(format, link, unitSeconds, minSeconds, dailyMessages, seed)
              .importTrace(file, outputDirectory);
      printLine("Wrote " + summary + " to " + outputDirectory);
      return 0;
    }
  }
}
