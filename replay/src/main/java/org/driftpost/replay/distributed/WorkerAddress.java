package org.driftpost.replay.distributed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;

/** Where a worker listens. */
public record WorkerAddress(String host, int port) {
  private static final Pattern FORMAT = Pattern.compile("\\[?([^\\s\\[\\]]+?)]?:(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /** Parses {@code HOST:PORT}. */
  public static WorkerAddress parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new MalformedDataException("expected HOST:PORT, found '" + text + "'");
    }
    return new WorkerAddress(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /** Reads one address a line. Skips empty lines, repeats and comments that start with #. */
  public static List<WorkerAddress> readFile(Path file) throws IOException {
    List<WorkerAddress> addresses =
        Files.readAllLines(file).stream()
            .map(line -> line.replaceAll("\uFEFF|#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .map(WorkerAddress::parse)
            .distinct()
            .toList();
    if (addresses.isEmpty()) {
      throw new MalformedDataException(file + " lists no worker");
    }
    return addresses;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
