package org.driftpost.cli.operator;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.table.TextSample;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set a network's design, settings and text tables. */
final class SettingOptions {
  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Override a setting, such as min_zone_population=500. Repeatable.")
  private final Map<String, Double> settings = new LinkedHashMap<>();

  @Option(
      names = "--design",
      paramLabel = "zoned|baseline",
      description = "The routing design. A new network is zoned.")
  private @Nullable Design design;

  @Option(
      names = "--text-sample",
      paramLabel = "FILE",
      description =
          "Typical messages, one a line. Adds a table that compresses their language for good.")
  private @Nullable Path textSample;

  boolean isEmpty() {
    return settings.isEmpty() && design == null && textSample == null;
  }

  void applyTo(NetworkBuilder builder) {
    settings.forEach((name, value) -> builder.set(Setting.parse(name), value));
    if (design != null) {
      builder.setDesign(design);
    }
    if (textSample != null) {
      builder.addTextTable(TextSample.trainTable(textSample));
    }
  }
}
