package org.driftpost.cli.replay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.Setting;
import org.driftpost.replay.adversary.AdversaryReplay;
import org.driftpost.replay.distributed.Coordinator;
import org.driftpost.replay.distributed.LocalWorkers;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.LoadScaler;
import org.driftpost.replay.engine.LocalReplay;
import org.driftpost.replay.engine.ReplayRange;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.report.ReportWriter;
import org.driftpost.replay.report.ScenarioAnalysis;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code driftpost replay}. */
@Command(
    name = "replay",
    description = {
      "Run real nodes through a scenario in virtual time.",
      "Writes report.html, report.json and deliveries.csv. A broken promise gives exit status 1."
    })
public final class ReplayCommand implements Callable<Integer> {
  private static final int MAX_LOAD = 100;

  @Spec private CommandSpec spec;
  @Mixin private ResourceOptions resources;
  @Mixin private ConditionOptions conditions;
  @Mixin private TextOptions texts;
  @Mixin private WorkerOptions workers;
  @Mixin private AdversaryOptions adversary;
  @Mixin private RangeOptions range;

  @Parameters(paramLabel = "SCENARIO_DIR", description = "The scenario directory.")
  private Path scenarioDirectory;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "Output directory.")
  private Path outputDirectory;

  @Option(
      names = "--design",
      paramLabel = "baseline|zoned",
      description = "Routing design (default: zoned). baseline sends no receipts.")
  private Design design = Design.ZONED;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of all randomness (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Override a network setting, such as min_zone_population=500. Repeatable.")
  private Map<String, Double> namedOverrides = new LinkedHashMap<>();

  @Option(
      names = "--load",
      paramLabel = "F",
      defaultValue = "1",
      description = "Offer F times the messages. The derived scenario goes to DIR/scenario.")
  private double load;

  @Option(
      names = "--restart-hours",
      paramLabel = "N",
      converter = ResourceOptions.CountConverter.class,
      description =
          "Simulated hours between the restarts of all nodes, at which workers take checkpoints"
              + " (default: ${DEFAULT-VALUE}).")
  private int periodHours = RunSettings.DEFAULT_PERIOD_HOURS;

  private record Outcome(String summary, boolean hasViolations) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    Map<Setting, Double> overrides = parseOverrides();
    Scenario scenario = loadScenario(scenarioDirectory, "scenario");
    RunSettings settings = createSettings(scenario, seed);
    Map<String, Object> fields = createReportFields(overrides, settings);
    Outcome outcome = runReplay(scenario, settings, fields);
    spec.commandLine().getOut().println(outcome.summary().stripTrailing());
    return outcome.hasViolations() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private Scenario loadScenario(Path directory, String scaledName) throws IOException {
    Scenario scenario = Scenario.load(directory);
    Path scaledDirectory = Files.createDirectories(outputDirectory).resolve(scaledName);
    return conditions.applyLinks(
        load == 1 ? scenario : LoadScaler.scale(scenario, load, seed, scaledDirectory),
        parseOverrides());
  }

  private RunSettings createSettings(Scenario scenario, long runSeed) {
    RunSettings settings =
        RunSettings.create(
                scenario,
                ScenarioNetwork.create(scenario, design, parseOverrides(), texts.createBuilder()),
                runSeed)
            .withTexts(texts.readTexts())
            .withPeriodHours(periodHours)
            .withDevices(conditions.createDeviceOptions(design));
    return conditions.applyRelease(scenario, settings);
  }

  private AdversaryReplay.@Nullable Input loadFittingInput() throws IOException {
    if (adversary.fittingDirectory == null) {
      return null;
    }
    Scenario scenario = loadScenario(adversary.fittingDirectory, "fit-scenario");
    if (Files.isSameFile(adversary.fittingDirectory, scenarioDirectory)) {
      throw new ParameterException(
          spec.commandLine(), "--adversary-fit must name another scenario than the scored one");
    }

    // Another seed, so that the two runs share no keys or addresses.
    return new AdversaryReplay.Input(scenario, createSettings(scenario, seed + 1));
  }

  private Outcome runReplay(
      Scenario scenario, RunSettings settings, Map<String, Object> reportFields)
      throws IOException, InterruptedException {
    ScenarioAnalysis analysis = new ScenarioAnalysis(scenario);
    try (ProgressDisplay progress =
            new ProgressDisplay(
                spec.commandLine().getErr(), scenario.getSettings().durationSeconds());
        LocalWorkers localWorkers = new LocalWorkers()) {
      if (!workers.isDistributed()) {
        LocalReplay replay = resources.createReplay(outputDirectory, progress);
        if (!adversary.isEnabled()) {
          ReplayRange part = range.createRange(spec.commandLine(), settings);
          if (part.stopSeconds() < scenario.getSettings().durationSeconds()) {
            reportFields.put("stopped_at_s", part.stopSeconds());
          }
          ReplayResult result = replay.run(scenario, settings, EncounterHook.NONE, part);
          return writeReport(analysis, result, reportFields);
        }
        AdversaryReplay.Options options = adversary.createOptions();
        AdversaryReplay.Input input = new AdversaryReplay.Input(scenario, settings);
        AdversaryReplay.Outcome measured =
            AdversaryReplay.run(replay, input, loadFittingInput(), options);
        reportFields.put("adversary_keys", options.keys().name().toLowerCase(Locale.ROOT));
        reportFields.put("privacy", measured.privacy());
        return writeReport(analysis, measured.result(), reportFields);
      }
      Coordinator coordinator =
          workers.prepareWorkers(localWorkers, resources, outputDirectory.resolve("workers"));
      return coordinator.run(
          scenario,
          settings,
          progress,
          (result, figures) -> {
            reportFields.put("distribution", figures);
            return writeReport(analysis, result, reportFields);
          });
    }
  }

  private Outcome writeReport(
      ScenarioAnalysis analysis, ReplayResult result, Map<String, Object> reportFields)
      throws IOException {
    String summary = ReportWriter.write(analysis, result, reportFields, outputDirectory);
    return new Outcome(summary, result.getViolationCount() > 0);
  }

  private void checkOptions() {
    if (adversary.isEnabled() && workers.isDistributed()) {
      throw new ParameterException(
          spec.commandLine(),
          "--adversary runs in one process, without --workers or --local-workers");
    }
    if (range.isEnabled() && (adversary.isEnabled() || workers.isDistributed())) {
      throw new ParameterException(
          spec.commandLine(),
          "--stop-hours, --save-checkpoint and --resume run in one process, without an adversary");
    }
    if (!(load > 0 && load <= MAX_LOAD)) {
      throw new ParameterException(
          spec.commandLine(), "--load must be above 0 and at most " + MAX_LOAD + ", not " + load);
    }
    if (workers.workersFile != null && workers.localWorkerCount > 0) {
      throw new ParameterException(
          spec.commandLine(), "--workers and --local-workers exclude each other");
    }
  }

  private Map<Setting, Double> parseOverrides() {
    Map<Setting, Double> overrides = new EnumMap<>(Setting.class);
    try {
      namedOverrides.forEach((name, value) -> overrides.put(Setting.parse(name), value));
      overrides.forEach(Setting::checkValue);
    } catch (RefusedException e) {
      throw new ParameterException(spec.commandLine(), "--set: " + e.getMessage(), e);
    }
    return overrides;
  }

  private Map<String, Object> createReportFields(
      Map<Setting, Double> overrides, RunSettings settings) {
    Map<String, Double> settingsByName = new TreeMap<>();
    overrides.forEach((setting, value) -> settingsByName.put(setting.getName(), value));
    Map<String, Object> fields = new HashMap<>();
    conditions.addReportFields(fields);
    texts.addReportFields(fields);
    fields.put("devices", settings.devices());
    fields.put("design", design.name().toLowerCase(Locale.ROOT));
    fields.put("seed", seed);
    fields.put("load", load);
    fields.put("settings", settingsByName);
    return fields;
  }
}
