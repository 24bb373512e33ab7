package org.driftpost.cli.node;

import java.nio.file.Path;
import org.driftpost.daemon.serial.Modulation;
import org.driftpost.daemon.serial.RadioSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code driftpost run} for a modem on a serial port. See docs/radio.md. */
final class RadioOptions {
  @Option(
      names = "--serial",
      paramLabel = "DEVICE",
      description = "The serial port of a radio modem. It may be plugged in later.")
  private @Nullable Path device;

  @Option(
      names = "--modem",
      paramLabel = "kiss|rnode",
      description = "The modem's protocol. Default: kiss.")
  private RadioSettings.Protocol protocol = RadioSettings.Protocol.KISS;

  @Option(
      names = "--serial-baud",
      paramLabel = "N",
      description = "The serial port's speed. Default: ${DEFAULT-VALUE}.")
  private int baudRate = 115_200;

  @Option(
      names = "--radio-frequency",
      paramLabel = "HZ",
      description = "The center frequency. Required for rnode.")
  private @Nullable Long frequencyHertz;

  @Option(
      names = "--radio-bandwidth",
      paramLabel = "HZ",
      description = "The LoRa bandwidth. Default: ${DEFAULT-VALUE}.")
  private int bandwidthHertz = 125_000;

  @Option(
      names = "--radio-spreading-factor",
      paramLabel = "N",
      description = "The LoRa spreading factor, 5 to 12. Default: ${DEFAULT-VALUE}.")
  private int spreadingFactor = 7;

  @Option(
      names = "--radio-coding-rate",
      paramLabel = "N",
      description = "The LoRa coding rate 4/N, 5 to 8. Default: ${DEFAULT-VALUE}.")
  private int codingRate = 5;

  @Option(
      names = "--radio-power",
      paramLabel = "DBM",
      description = "An RNode's transmit power. Default: ${DEFAULT-VALUE}.")
  private int powerDbm = 14;

  @Option(
      names = "--radio-bit-rate",
      paramLabel = "N",
      description = "The bits per second on air of a KISS modem that is not LoRa.")
  private @Nullable Integer bitsPerSecond;

  @Option(
      names = "--duty-cycle",
      paramLabel = "PERCENT",
      description =
          "The most of any hour to transmit for. Default: the EU868 sub-band's limit, or else 1.")
  private @Nullable Double dutyCyclePercent;

  /** Returns null without {@code --serial}. */
  @Nullable RadioSettings createSettings() {
    if (device == null) {
      return null;
    }
    Modulation modulation =
        bitsPerSecond == null
            ? new Modulation.Lora(bandwidthHertz, spreadingFactor, codingRate)
            : new Modulation.Hdlc(bitsPerSecond);
    return new RadioSettings(
        device, protocol, baudRate, modulation, frequencyHertz, powerDbm, dutyCyclePercent);
  }
}
