package org.driftpost.cli.replay;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.replay.engine.DeviceOptions;
import org.driftpost.replay.engine.ReleaseSeeds;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.scenario.Equipment;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.RadioPreset;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.driftpost.replay.scenario.WifiUse;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The options that change a scenario's links and devices. */
final class ConditionOptions {
  private static final long MIN_GATEWAY_BYTES = 1_000_000;
  private static final int MAX_FIX_ERROR_METRES = 100_000;
  private static final int MAX_CLOCK_SKEW_SECONDS = 86_400;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--hardware",
      paramLabel = "scenario|android",
      description =
          "Links, phones and fixes as in the scenario, or as with the app (default: ${DEFAULT-VALUE}). Other options override its values.")
  private Hardware hardware = Hardware.SCENARIO;

  @Option(
      names = "--relay-wifi",
      description = "With --hardware android, keep the scenario's Wi-Fi encounters with relays.")
  private boolean relayWifi;

  @Option(
      names = "--links",
      paramLabel = "lora-default|ble",
      description = "Replace the scenario's radio with this hardware.")
  private @Nullable RadioPreset radio;

  @Option(
      names = "--phone-storage",
      paramLabel = "SIZE",
      converter = ResourceOptions.StorageConverter.class,
      description = "Give every phone this capacity, such as 64MB.")
  private @Nullable Long phoneStorageBytes;

  @Option(
      names = "--missing-fixes",
      paramLabel = "SHARE",
      converter = ShareConverter.class,
      description = "The share of encounters before which a phone gets no position fix.")
  private double missingFixShare;

  @Option(
      names = "--fix-error",
      paramLabel = "METRES",
      description = "The standard deviation of a position fix on each axis.")
  private @Nullable Integer fixErrorMetres;

  @Option(
      names = "--clock-skew",
      paramLabel = "SECONDS",
      description = "Give each device's clock a constant error of up to this much, either way.")
  private @Nullable Integer clockSkewSeconds;

  @Option(
      names = "--invited-channels",
      paramLabel = "SHARE",
      converter = ShareConverter.class,
      description = "The share of channels that start from an invitation, and need a handshake.")
  private double invitedShare;

  @Option(
      names = "--couriers",
      paramLabel = "SHARE",
      converter = ShareConverter.class,
      description =
          "The share of phones that get the keys of their route: those that most often lack one.")
  private double courierShare;

  @Option(
      names = "--private-travel",
      paramLabel = "SHARE",
      converter = ShareConverter.class,
      description = "The share of phones that erase what they carry on leaving a zone.")
  private double privateTravelShare;

  @Option(
      names = "--urgent",
      paramLabel = "SHARE",
      converter = ShareConverter.class,
      description = "The share of messages, list messages aside, that are urgent (default: 0).")
  private double urgentShare;

  @Option(
      names = "--no-reenrollment",
      description =
          "A worker keeps the keys of the first home, even after two nights in another zone.")
  private boolean noReenrollment;

  @Option(
      names = "--no-lists",
      description =
          "Send each row of a broadcast by itself, as baseline does, and not one list message.")
  private boolean noLists;

  @Option(
      names = "--gateways",
      description = "Add a gateway beside the relay of each area's largest village.")
  private boolean gateways;

  @Option(
      names = "--gateway-count",
      paramLabel = "N",
      description = "Add N gateways, beside the relays that 'network plan' ranks first.")
  private int gatewayCount;

  @Option(
      names = "--stationary-couriers",
      paramLabel = "N",
      description = "Add N couriers without an uplink, beside the relays that it ranks next.")
  private int stationaryCourierCount;

  @Option(
      names = "--gateway-uptime",
      paramLabel = "SHARE",
      converter = ShareConverter.class,
      description = "The share of each day for which a gateway has a signal. Default: 1.")
  private double gatewayUptimeShare = 1;

  @Option(
      names = "--gateway-bytes",
      paramLabel = "SIZE",
      converter = ResourceOptions.SizeConverter.class,
      description =
          "The most that a gateway exchanges with the others in a day (default: ${DEFAULT-VALUE}).")
  private long gatewayDailyBytes = Equipment.DEFAULT_DAILY_BYTES;

  @Option(
      names = "--release",
      paramLabel = "SIZE",
      converter = ResourceOptions.SizeConverter.class,
      description = "Spread an APK of this size, from one phone in each area's largest village.")
  private @Nullable Long releaseBytes;

  /** Accepts a fraction from 0 to 1, or a percentage. */
  static final class ShareConverter implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (text.matches("(\\d+\\.?\\d*|\\.\\d+) ?%?")) {
        double share = Double.parseDouble(text.replace("%", "")) / (text.endsWith("%") ? 100 : 1);
        if (share <= 1) {
          return share;
        }
      }
      throw new TypeConversionException("'" + text + "' is not a share such as 0.01 or 1%");
    }
  }

  Scenario applyLinks(Scenario scenario, Map<Setting, Double> overrides) {
    if (relayWifi && hardware != Hardware.ANDROID) {
      throw new ParameterException(spec.commandLine(), "--relay-wifi needs --hardware android");
    }
    WifiUse wifiUse = hardware == Hardware.ANDROID ? WifiUse.NONE : WifiUse.ALL;
    Scenario changed =
        scenario.withLinks(hardware.selectRadio(radio), relayWifi ? WifiUse.WITH_RELAYS : wifiUse);
    checkRange("--gateway-count", gatewayCount, 0, NetworkBuilder.MAX_RELAY_COUNT);
    checkRange("--stationary-couriers", stationaryCourierCount, 0, NetworkBuilder.MAX_RELAY_COUNT);
    if (gateways && gatewayCount > 0) {
      throw new ParameterException(
          spec.commandLine(), "give --gateways or --gateway-count, not both");
    }
    if (gatewayUptimeShare < 1 && !gateways && gatewayCount == 0) {
      throw new ParameterException(
          spec.commandLine(), "--gateway-uptime needs --gateway-count or --gateways");
    }
    return gateways || gatewayCount + stationaryCourierCount > 0
        ? changed.withEquipment(placeEquipment(changed, overrides))
        : changed;
  }

  private Equipment placeEquipment(Scenario scenario, Map<Setting, Double> overrides) {
    checkRange("--gateway-bytes", gatewayDailyBytes, MIN_GATEWAY_BYTES, Long.MAX_VALUE);
    Set<Integer> relays = new LinkedHashSet<>(gateways ? scenario.listTownRelays() : List.of());
    if (gateways && relays.size() < 2) {
      throw new RefusedException(
          "--gateways needs relays with positions in at least two areas, but the scenario has "
              + relays.size());
    }
    int uplinkCount = relays.size() + gatewayCount;
    int totalCount = uplinkCount + stationaryCourierCount;
    if (relays.size() < totalCount) {
      relays.addAll(ScenarioNetwork.selectGatewayRelays(scenario, overrides, totalCount));
    }
    if (relays.size() < totalCount) {
      throw new RefusedException(
          "%s gateways and stationary couriers need a zone with a relay each, but the scenario has %s"
              .formatted(totalCount, relays.size()));
    }
    List<Integer> ranked = List.copyOf(relays);
    return new Equipment(
        ranked.subList(0, uplinkCount),
        ranked.subList(uplinkCount, totalCount),
        Equipment.DEFAULT_STORAGE_BYTES,
        gatewayDailyBytes,
        gatewayUptimeShare);
  }

  DeviceOptions createDeviceOptions(Design design) {
    int errorMetres = Objects.requireNonNullElse(fixErrorMetres, hardware.fixErrorMetres);
    int skewSeconds = Objects.requireNonNullElse(clockSkewSeconds, hardware.clockSkewSeconds);
    checkRange("--fix-error", errorMetres, 0, MAX_FIX_ERROR_METRES);
    checkRange("--clock-skew", skewSeconds, 0, MAX_CLOCK_SKEW_SECONDS);
    return new DeviceOptions(
        hardware,
        Objects.requireNonNullElse(phoneStorageBytes, hardware.phoneStorageBytes),
        missingFixShare,
        errorMetres,
        skewSeconds,
        invitedShare,
        courierShare,
        privateTravelShare,
        urgentShare,
        !noReenrollment,
        !noLists && design != Design.BASELINE,
        1);
  }

  RunSettings applyRelease(Scenario scenario, RunSettings settings) {
    if (releaseBytes == null) {
      return settings;
    }
    if (scenario.listTownRelays().isEmpty()) {
      throw new RefusedException("--release needs relays and phones with positions");
    }
    return settings.withRelease(
        ReleaseSeeds.create(scenario, NetworkFile.decode(settings.network()), releaseBytes));
  }

  void addReportFields(Map<String, Object> fields) {
    fields.put("hardware", hardware.toString());
    fields.put("links", Objects.toString(hardware.selectRadio(radio), "scenario"));
    fields.put("relay_wifi", relayWifi);
    fields.put("gateways", gateways || gatewayCount > 0);
    fields.put("gateway_count", gatewayCount);
    fields.put("gateway_uptime", gatewayUptimeShare);
    fields.put("stationary_couriers", stationaryCourierCount);
  }

  private void checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new ParameterException(
          spec.commandLine(),
          option + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
