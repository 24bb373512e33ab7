package org.driftpost.replay.engine;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioSettings;

/** Derives a scenario with the same encounters and a multiple of the messages. */
public final class LoadScaler {
  private static final List<String> UNCHANGED_FILES =
      List.of(
          ScenarioSettings.FILE_NAME, "nodes.csv", "channels.csv", "encounters.csv", "faults.csv");
  private static final int RECENT_ROW_COUNT = 1 << 20;

  private LoadScaler() {}

  /**
   * Writes the scenario to {@code directory} and loads it. An added message has the time of one row
   * and the channel and size of a random recent one, so that bursts do not grow with the factor.
   */
  public static Scenario scale(Scenario scenario, double factor, long seed, Path directory)
      throws IOException {
    if (Files.isSameFile(Files.createDirectories(directory), scenario.directory)) {
      throw new RefusedException("scaling the load would overwrite " + directory);
    }
    for (String name : UNCHANGED_FILES) {
      Path source = scenario.directory.resolve(name);
      if (Files.exists(source)) {
        Files.copy(source, directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      } else {
        Files.deleteIfExists(directory.resolve(name));
      }
    }
    RandomSource random = RandomStream.LOAD.create(seed, 0, 0);
    MessageRow[] recentRows = new MessageRow[RECENT_ROW_COUNT];
    try (RowReader<MessageRow> rows = scenario.openMessages();
        Writer output = Files.newBufferedWriter(directory.resolve("messages.csv"))) {
      output.write("time_s,sender,recipient,size_bytes,broadcast\n");
      for (MessageRow row; (row = rows.read()) != null; ) {
        recentRows[row.index() % RECENT_ROW_COUNT] = row;
        int copyCount = (int) (factor + random.nextDouble());
        for (int copy = 0; copy < copyCount; copy++) {
          MessageRow model =
              copy == 0
                  ? row
                  : recentRows[random.nextInt(Math.min(row.index() + 1, RECENT_ROW_COUNT))];
          output.write(row.timeSeconds() + "," + model.sender() + "," + model.recipient());
          boolean broadcast = copy == 0 && row.broadcast() != MessageRow.NO_BROADCAST;
          output.write("," + model.sizeBytes() + "," + (broadcast ? row.broadcast() : "") + "\n");
        }
      }
    }
    return Scenario.load(directory);
  }
}
