package org.driftpost.cli.replay;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.operator.table.TextSample;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a replay's messages real texts. */
final class TextOptions {
  @Option(
      names = "--texts",
      paramLabel = "FILE",
      description =
          "Cut the messages from FILE's lines, to the scenario's sizes (default: random bytes).")
  private @Nullable Path textsFile;

  @Option(
      names = "--text-sample",
      paramLabel = "FILE",
      description = "Create the network with a text table that is trained on FILE's lines.")
  private @Nullable Path sampleFile;

  List<String> readTexts() {
    return textsFile == null ? List.of() : TextSample.readLines(textsFile);
  }

  /** Returns the builder of the replay's network. */
  NetworkBuilder createBuilder() {
    NetworkBuilder builder = ScenarioNetwork.createBuilder();
    return sampleFile == null ? builder : builder.addTextTable(TextSample.trainTable(sampleFile));
  }

  void addReportFields(Map<String, Object> fields) {
    if (textsFile != null) {
      fields.put("texts", textsFile.getFileName().toString());
    }
    if (sampleFile != null) {
      fields.put("text_sample", sampleFile.getFileName().toString());
    }
  }
}
