package org.driftpost.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.driftpost.replay.scenario.generate.Profile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code driftpost scenario}. */
@Command(
    name = "scenario",
    description = "Create scenarios for the replay.",
    subcommands = {ScenarioCommand.Generate.class})
final class ScenarioCommand {
  private ScenarioCommand() {}

  @Command(
      name = "generate",
      description = "Write a synthetic week of encounters and messages.",
      showDefaultValues = true)
  static final class Generate implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "The scenario directory to write.")
    Path outputDirectory;

    @Option(
        names = "--profile",
        paramLabel = "NAME",
        description = "One of ${COMPLETION-CANDIDATES}.")
    Profile profile = Profile.VALLEYS;

    @Option(
        names = "--scale",
        paramLabel = "F",
        description = "1 is 40,000 phones and 1 GB of CSV; 0.05, the least, is 2,000 phones.")
    double scale = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Equal arguments give equal files.")
    long seed = 1;

    @Override
    public Integer call() throws IOException {
      if (!(scale > 0 && scale <= Profile.MAX_SCALE)) {
        throw new ParameterException(
            spec.commandLine(),
            "--scale must be above 0 and at most " + Profile.MAX_SCALE + ", but is " + scale);
      }
      profile.generate(outputDirectory, scale, seed);
      spec.commandLine().getOut().println("Wrote " + profile + " to " + outputDirectory);
      return 0;
    }
  }
}
