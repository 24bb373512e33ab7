package org.driftpost.cli.replay;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.driftpost.cli.TerminalText;
import org.driftpost.cli.operator.DirectoryOptions;
import org.driftpost.operator.directory.Courier;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.RelaySpreadsheet;
import org.driftpost.replay.engine.LocalReplay;
import org.driftpost.replay.forecast.Assumptions;
import org.driftpost.replay.forecast.Deployment;
import org.driftpost.replay.forecast.Forecast;
import org.driftpost.replay.forecast.ForecastPage;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.RadioPreset;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code driftpost network forecast}. */
@Command(
    name = "forecast",
    description = {
      "Estimate delivery by village, by replaying synthetic movement on the network's map.",
      "Writes report.html and report.json. The --add options and --relays describe a variant to compare."
    })
public final class NetworkForecastCommand implements Callable<Integer> {
  private static final int MAX_DAILY_MESSAGES = 1_000;
  private static final long MIN_DEFAULT_STORAGE_BYTES = 32_000_000;

  @Spec private CommandSpec spec;
  @Mixin private DirectoryOptions directory;
  @Mixin private ResourceOptions resources;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "Output directory.")
  private Path outputDirectory;

  @Option(names = "--quick", description = "Simulate a smaller sample, for a laptop.")
  private boolean quick;

  @Option(
      names = "--daily-messages",
      paramLabel = "N",
      description = "The messages that a worker sends in a day (default: ${DEFAULT-VALUE}).")
  private double dailyMessages = 37.5;

  @Option(
      names = "--phone-storage",
      paramLabel = "SIZE",
      converter = ResourceOptions.StorageConverter.class,
      description = "A phone's capacity (default: 128MB for android, else 32MB).")
  private @Nullable Long phoneStorageBytes;

  @Option(
      names = "--hardware",
      paramLabel = "scenario|android",
      description =
          "The phones: the app on BLE (default), or a 2,700 bytes/s radio with Wi-Fi at relays.")
  private Hardware hardware = Hardware.ANDROID;

  @Option(
      names = "--links",
      paramLabel = "lora-default|ble",
      description = "The phones' radio (default: that of --hardware).")
  private @Nullable RadioPreset radio;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of all randomness (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--add-courier",
      paramLabel = "'VILLAGE;VILLAGE...'",
      description =
          "What if a courier drove through these villages and back every day? Repeatable.")
  private List<String> addedCouriers = new ArrayList<>();

  @Option(
      names = "--add-gateway",
      paramLabel = "VILLAGE",
      description = "What if this village had a gateway? Repeatable.")
  private List<String> addedGateways = new ArrayList<>();

  @Option(
      names = "--add-courier-share",
      paramLabel = "SHARE",
      converter = ConditionOptions.ShareConverter.class,
      description =
          "What if this share of the workers, those who most often lack a key, were couriers?")
  private double courierShare;

  @Option(
      names = "--relays",
      paramLabel = "FILE",
      description = "What if the network had the relays and routes of this spreadsheet?")
  private @Nullable Path spreadsheet;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(dailyMessages >= 1 && dailyMessages <= MAX_DAILY_MESSAGES)) {
      throw new ParameterException(
          spec.commandLine(),
          "--daily-messages must be from 1 to " + MAX_DAILY_MESSAGES + ", but is " + dailyMessages);
    }
    OperatorState state = directory.readState();
    Deployment current = new Deployment(state.createLayout(), state.network(), state.couriers(), 0);
    List<String> changes = describeChanges();
    Deployment changed = changes.isEmpty() ? null : createVariant(state, current);
    long storageBytes =
        Objects.requireNonNullElse(
            phoneStorageBytes, Math.max(MIN_DEFAULT_STORAGE_BYTES, hardware.phoneStorageBytes));
    Assumptions assumptions =
        new Assumptions(hardware, dailyMessages, storageBytes, radio, quick, seed);
    int totalSeconds = Forecast.computeTotalSeconds(changed != null);
    JsonNode report;
    try (ProgressDisplay progress =
        new ProgressDisplay(spec.commandLine().getErr(), totalSeconds)) {
      LocalReplay replay = resources.createReplay(outputDirectory, progress);
      report =
          new Forecast(assumptions, replay, outputDirectory).writeReport(current, changed, changes);
    }
    PrintWriter out = spec.commandLine().getOut();
    ForecastPage.listSentences(report).forEach(line -> out.println(TerminalText.escape(line)));
    out.println("Report: " + outputDirectory.resolve("report.html"));
    return report.path("promise_violations").asLong() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private List<String> describeChanges() {
    List<String> changes = new ArrayList<>();
    addedCouriers.forEach(route -> changes.add("a courier through " + route.replace(";", ", ")));
    addedGateways.forEach(village -> changes.add("a gateway at " + village));
    if (courierShare > 0) {
      changes.add(
          String.format(Locale.ROOT, "%.1f%% of the workers as couriers", 100 * courierShare));
    }
    if (spreadsheet != null) {
      changes.add("the relays and routes of " + spreadsheet.getFileName());
    }
    return changes;
  }

  private Deployment createVariant(OperatorState state, Deployment current) {
    RelayLayout layout = current.layout();
    List<Courier> couriers = new ArrayList<>(current.couriers());
    if (spreadsheet != null) {
      List<RelayRow> rows = RelaySpreadsheet.readRows(spreadsheet);
      layout = new RelayLayout(rows, current.network().getProjection());
      couriers = new ArrayList<>(state.listCouriersAfterUpdate(rows));
    }
    for (String route : addedCouriers) {
      List<String> stops =
          Arrays.stream(route.split(";", -1)).filter(stop -> !stop.isBlank()).toList();
      if (stops.size() < 2) {
        throw new ParameterException(
            spec.commandLine(),
            "--add-courier needs at least two villages, as in 'Market;Ford', but is '%s'"
                .formatted(route));
      }
      couriers.add(new Courier(route, 0, stops, false));
    }
    for (String village : addedGateways) {
      couriers.add(new Courier(village, 0, List.of(village), true));
    }
    Deployment variant = new Deployment(layout, current.network(), couriers, courierShare);
    if (!addedGateways.isEmpty() && variant.listGatewayVillages().size() < 2) {
      throw new ParameterException(
          spec.commandLine(),
          "a gateway needs another to link to; give --add-gateway for two villages");
    }
    return variant;
  }
}
