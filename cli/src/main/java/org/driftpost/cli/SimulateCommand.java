package org.driftpost.cli;

import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.replay.fault.Simulator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    hidden = true,
    description = "Runs real nodes under seeded faults, and checks the promises.")
final class SimulateCommand extends CommandSupport implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final int MAX_THREAD_COUNT = 1024;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "One seed, or an inclusive range; each is a run. Default: ${DEFAULT-VALUE}.")
  private String seeds = "1..1000";

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description =
          "Run only the seeds of this kind: storage, conversation, keys, restores, extended, dense, alarms, damage or loss. Repeatable.")
  private Set<Simulator.Kind> kinds = EnumSet.allOf(Simulator.Kind.class);

  @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print each event, and the stack trace of a failure.")
  private boolean trace;

  @Override
  public Integer call() throws InterruptedException {
    Matcher range = SEED_RANGE.matcher(seeds);
    long firstSeed = range.matches() ? Long.parseLong(range.group(1)) : -1;
    long lastSeed =
        firstSeed < 0 || range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
    checkUsage(
        firstSeed >= 0 && lastSeed >= firstSeed,
        "--seeds must be like 7 or 1..1000, but is '" + seeds + "'");
    checkUsage(
        threadCount >= 1 && threadCount <= MAX_THREAD_COUNT,
        "--threads must be from 1 to " + MAX_THREAD_COUNT + ", but is " + threadCount);
    PrintWriter out = getCommandLine().getOut();
    Simulator.Result result =
        Simulator.runSeeds(
            firstSeed,
            lastSeed,
            kinds,
            trace ? 1 : threadCount,
            trace ? out::println : null,
            (seed, failure) -> {
              out.println(Simulator.describeFailure(seed, failure));
              if (trace) {
                failure.printStackTrace(out);
              }
              out.flush();
            });
    result.statistics().forEach((statistic, count) -> printCount(statistic.name(), count));
    printCount("violations", result.failures().size());
    return result.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void printCount(String name, Number count) {
    printFormatted("%,15d %s", count, name.toLowerCase(Locale.ROOT).replace('_', ' '));
  }
}
