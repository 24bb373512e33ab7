package org.driftpost.cli.replay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.replay.engine.DeviceOptions;
import org.driftpost.replay.scenario.RadioPreset;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The options that change a scenario's links and devices. */
public final class ConditionOptions {
  private static final long MIN_STORAGE_BYTES = 1_000_000;
  private static final int MAX_FIX_ERROR_METRES = 100_000;
  private static final int MAX_CLOCK_SKEW_SECONDS = 86_400;

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  private CommandSpec spec;

  @Option(
      names = "--links",
      paramLabel = "lora-default|ble",
      description = "Replace the scenario's radio with this hardware.")
  private @Nullable RadioPreset radio;

  @Option(
      names = "--phone-storage",
      paramLabel = "SIZE",
      converter = ResourceOptions.SizeConverter.class,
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
  private int fixErrorMetres;

  @Option(
      names = "--clock-skew",
      paramLabel = "SECONDS",
      description = "Give each device's clock a constant error of up to this much, either way.")
  private int clockSkewSeconds;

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
          "The share of phones that get the keys of their route: those that travel farthest.")
  private double courierShare;

  @Option(
      names = "--no-reenrollment",
      description =
          "A worker keeps the keys of the first home, even after two nights in another zone.")
  private boolean noReenrollment;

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

  Scenario applyLinks(Scenario scenario) {
    return radio == null ? scenario : scenario.withRadio(radio);
  }

  DeviceOptions createDeviceOptions() {
    if (phoneStorageBytes != null) {
      checkRange("--phone-storage", phoneStorageBytes, MIN_STORAGE_BYTES, Integer.MAX_VALUE / 2);
    }
    checkRange("--fix-error", fixErrorMetres, 0, MAX_FIX_ERROR_METRES);
    checkRange("--clock-skew", clockSkewSeconds, 0, MAX_CLOCK_SKEW_SECONDS);
    return new DeviceOptions(
        phoneStorageBytes == null ? 0 : phoneStorageBytes,
        missingFixShare,
        fixErrorMetres,
        clockSkewSeconds,
        invitedShare,
        courierShare,
        !noReenrollment);
  }

  /** Returns the options for report.json. */
  Map<String, Object> describe() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("links", radio == null ? "scenario" : radio.toString());
    fields.put("devices", createDeviceOptions());
    return fields;
  }

  private void checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new ParameterException(
          spec.commandLine(),
          option + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
