package org.driftpost.replay.scenario.generate;

import static org.driftpost.operator.table.TableReader.quote;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.operator.table.TableReader;

/**
 * Refuses a header whose names contradict the columns that were assigned by position.
 *
 * @param names the header's field for each column of {@code format}
 */
record TraceHeaderCheck(Path file, TraceFormat format, List<String> names) {
  private static final Pattern WORD_BOUNDARY = Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final String TIME_WORDS =
      "t|ts|time.*|date.*|when|start.*|begin.*|end|ended|stop.*|finish.*|last|since|until";
  private static final String DEVICE_WORDS = "node|host|device|user|peer|mac|observe[rd]|src|dst";
  private static final String DURATION_WORDS = "dur|duration.*|len|length.*|elapsed";

  /** The unit alone, or after a time's name. "Teams" is no unit. */
  private static final String MILLISECOND_WORDS =
      "(start|begin|end|stop|finish|first|last|from|to|dur|duration|len|length|elapsed)?"
          + "(t|ts|time|date|datetime)?(stamp|epoch|unix|utc|at)?(ms|msecs?|millis|millisec.*)";

  private static final String OTHER_UNIT_WORDS =
      "mins?|minutes?|h|hrs?|hours?|days?|us|usec|micros|microseconds|ns|nanos|nanoseconds";

  /** {@code unitSeconds} is the value of --time-unit. */
  void checkColumns(double unitSeconds) {
    for (int column = 0; column < names.size(); column++) {
      String name = names.get(column);
      boolean isTime = format.isTimeColumn(column);
      if (format == TraceFormat.INTERVALS && column == 3 && hasWord(name, DURATION_WORDS)) {
        throw new MalformedDataException(
            "%s: the header has %s, but the format needs an end time".formatted(file, quote(name)));
      }
      if (isTime && unitSeconds == 1 && hasWord(name, OTHER_UNIT_WORDS)) {
        throw new MalformedDataException(
            "%s: the times under %s are not in seconds; convert them, or give --time-unit"
                .formatted(file, quote(name)));
      }
      boolean namesTime = hasWord(name, TIME_WORDS);
      boolean namesDevice = hasWord(name, DEVICE_WORDS);
      if (!TableReader.toKey(name).matches(format.columnPatterns.get(column))
          && namesTime != namesDevice
          && (namesTime ? format.isDeviceColumn(column) : isTime)) {
        throw createAmbiguityError();
      }
    }
  }

  /**
   * Unnamed devices and times can be told apart only in the format's own order.
   *
   * @param indexes each column's index in the header, or -1 if the header does not name it
   */
  void checkOrder(int[] indexes) {
    List<Integer> unnamed =
        IntStream.range(0, indexes.length).filter(column -> indexes[column] < 0).boxed().toList();
    boolean isReordered =
        IntStream.range(0, indexes.length)
            .anyMatch(column -> indexes[column] >= 0 && indexes[column] < column);
    if (isReordered
        && unnamed.stream().anyMatch(format::isDeviceColumn)
        && unnamed.stream().anyMatch(format::isTimeColumn)) {
      throw createAmbiguityError();
    }
  }

  BitSet findMillisecondColumns() {
    BitSet columns = new BitSet();
    for (int column = 0; column < names.size(); column++) {
      columns.set(column, hasWord(names.get(column), MILLISECOND_WORDS));
    }
    return columns;
  }

  boolean areAllTimesInMilliseconds() {
    return IntStream.range(0, names.size())
        .filter(format::isTimeColumn)
        .allMatch(findMillisecondColumns()::get);
  }

  private MalformedDataException createAmbiguityError() {
    return new MalformedDataException(
        "%s: the header does not say which column is which; name them: %s"
            .formatted(file, format.getExampleHeader()));
  }

  private static boolean hasWord(String name, String wordPattern) {
    return WORD_BOUNDARY
        .splitAsStream(name)
        .anyMatch(word -> word.toLowerCase(Locale.ROOT).matches(wordPattern));
  }
}
