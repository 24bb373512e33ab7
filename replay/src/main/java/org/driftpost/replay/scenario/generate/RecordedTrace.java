package org.driftpost.replay.scenario.generate;

import static org.driftpost.operator.table.TableReader.quote;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.LinkType;

/**
 * The contacts of a recorded trace, whatever the order of its rows: nodes numbered densely, times
 * from 0, and each pair's overlapping contacts merged.
 */
final class RecordedTrace {
  static final int SOCIOPATTERNS_INTERVAL_SECONDS = 20;
  private static final int MAX_DAYS = 1_000;
  private static final int MAX_DEVICES_PER_TIME = 10;
  private static final Pattern INTEGER = Pattern.compile("0*(\\d+)(?:[.,]0{1,2})?");

  /**
   * A missing value or a rounded number would merge several devices into one. Na and Nan are names.
   */
  private static final Pattern NOT_AN_ID =
      Pattern.compile(
          "(?!Nan?$)(?i)nan?|n/a|null|none|-\\d+(?:[.,]0+)?|#.*|\\d(?:[.,]\\d+)?e\\+\\d+");

  /** Orders integers by value. */
  private static final Comparator<String> ID_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private record Pair(String first, String second) {
    /** The default multiplier, 31, is also String's, so pairs of numeric IDs would collide. */
    @Override
    public int hashCode() {
      return first.hashCode() * 0x9e3779b1 + second.hashCode();
    }
  }

  private record Interval(double start, double end) {}

  /** The ONE events of a pair at one time, as bits. */
  private static final int UP = 1;

  private static final int DOWN = 2;

  private final TraceRowReader reader;
  private final Map<Pair, List<Interval>> intervals = new HashMap<>();

  /** Each pair's events, by the optional name of the interface and then by time. */
  private final Map<Pair, Map<String, NavigableMap<Double, Integer>>> events = new HashMap<>();

  private final Map<String, String> idsBySpelling = new HashMap<>();
  private double firstSeconds = Double.POSITIVE_INFINITY;
  private double lastSeconds = Double.NEGATIVE_INFINITY;

  RecordedTrace(Path file, TraceFormat format, double unitSeconds) throws IOException {
    reader = new TraceRowReader(file, format, unitSeconds);
    double stepSeconds = Math.max(unitSeconds, SOCIOPATTERNS_INTERVAL_SECONDS);
    reader.forEachRow(
        switch (format) {
          case ONE -> this::addEvent;
          case SOCIOPATTERNS ->
              () -> addInterval(1, reader.getSeconds(0) - stepSeconds, reader.getSeconds(0));
          case INTERVALS -> () -> addInterval(0, reader.getSeconds(2), reader.getSeconds(3));
        });
    events.forEach(this::convertInterfaces);
    intervals.keySet().removeIf(pair -> pair.first.equals(pair.second));
    if (intervals.isEmpty()) {
      throw new MalformedDataException(
          file
              + ": no contact between two devices in format %s (%s)"
                  .formatted(format, format.layout));
    }
    if (format != TraceFormat.ONE && !reader.hasHeader()) {
      checkColumnOrder(file, format);
    }
  }

  /** Times in a device's column would make each row a new device, and the devices the few times. */
  private void checkColumnOrder(Path file, TraceFormat format) {
    int idCount = idsBySpelling.size();
    int minTimeCount = idCount / MAX_DEVICES_PER_TIME;
    long timeCount =
        intervals.values().stream()
            .flatMap(List::stream)
            .map(Interval::end)
            .distinct()
            .limit(minTimeCount)
            .count();
    if (timeCount < minTimeCount
        && idsBySpelling.keySet().stream().filter(TraceRowReader::isTime).count() > idCount / 2) {
      throw new MalformedDataException(
          "%s: as '%s', the rows have %s devices but only %s times, so the columns may be in another order; add a header that names them in the file's order, with the words: %s"
              .formatted(file, format.layout, idCount, timeCount, format.getExampleHeader()));
    }
  }

  /** Returns the trace's ID of each node. */
  List<String> listIds() {
    return intervals.keySet().stream()
        .flatMap(pair -> Stream.of(pair.first, pair.second))
        .distinct()
        .sorted(ID_ORDER)
        .toList();
  }

  /** Returns the encounters in time order. A contact of 0 s lasts {@code instantSeconds}. */
  List<EncounterRow> listEncounters(LinkType link, int instantSeconds) {
    Map<String, Integer> nodes = new HashMap<>();
    listIds().forEach(id -> nodes.put(id, nodes.size()));
    List<EncounterRow> rows = new ArrayList<>();
    intervals.forEach(
        (pair, list) -> {
          int nodeA = Objects.requireNonNull(nodes.get(pair.first));
          int nodeB = Objects.requireNonNull(nodes.get(pair.second));
          list.sort(Comparator.comparingDouble(Interval::start));
          for (int i = 0; i < list.size(); ) {
            int start = toScenarioTime(list.get(i).start);
            int end = start;
            for (; i < list.size() && toScenarioTime(list.get(i).start) <= end; i++) {
              int nextStart = toScenarioTime(list.get(i).start);
              int nextEnd = toScenarioTime(list.get(i).end);
              end = Math.max(end, nextEnd > nextStart ? nextEnd : nextStart + instantSeconds);
            }
            rows.add(new EncounterRow(start, end, nodeA, nodeB, link, null));
          }
        });
    rows.sort(
        Comparator.comparingInt(EncounterRow::startSeconds)
            .thenComparingInt(EncounterRow::nodeA)
            .thenComparingInt(EncounterRow::nodeB));
    return rows;
  }

  private int toScenarioTime(double seconds) {
    return (int) Math.round(seconds - firstSeconds);
  }

  private void addInterval(int firstColumn, double start, double end) {
    if (end < start) {
      throw reader.createError(
          "the end "
              + quote(reader.getText(3))
              + " precedes the start "
              + quote(reader.getText(2)));
    }
    includeTime(start);
    includeTime(end);
    intervals
        .computeIfAbsent(readPair(firstColumn), unused -> new ArrayList<>())
        .add(new Interval(start, end));
  }

  /** The simulator's other events, such as message creation, are skipped. */
  private void addEvent() {
    double seconds = reader.getSeconds(0);
    if (!reader.getText(1).equalsIgnoreCase("CONN")) {
      if (!reader.getText(1).matches("(?i)C|S|DE|A|DR|R")) {
        throw reader.createError("unknown event " + quote(reader.getText(1)));
      }
      return;
    }
    String state = reader.getText(4).toLowerCase(Locale.ROOT);
    if (!state.equals("up") && !state.equals("down")) {
      throw reader.createError("the state must be up or down, but is " + quote(state));
    }
    includeTime(seconds);
    events
        .computeIfAbsent(readPair(2), unused -> new HashMap<>())
        .computeIfAbsent(reader.getTrailingText(), unused -> new TreeMap<>())
        .merge(seconds, state.equals("up") ? UP : DOWN, (a, b) -> a | b);
  }

  /** A number, or a value that no connection goes up with, is no interface but an extra column. */
  private void convertInterfaces(
      Pair pair, Map<String, NavigableMap<Double, Integer>> eventsByName) {
    if (eventsByName.entrySet().stream()
        .allMatch(
            entry ->
                entry.getKey().chars().anyMatch(Character::isLetter)
                    && entry.getValue().values().stream().anyMatch(states -> (states & UP) != 0))) {
      eventsByName.values().forEach(interfaceEvents -> convertEvents(pair, interfaceEvents));
      return;
    }
    TreeMap<Double, Integer> allEvents = new TreeMap<>();
    for (Map<Double, Integer> part : eventsByName.values()) {
      part.forEach((seconds, states) -> allEvents.merge(seconds, states, (a, b) -> a | b));
    }
    convertEvents(pair, allEvents);
  }

  /** A repeated state is ignored, and a connection that never goes down lasts to the end. */
  private void convertEvents(Pair pair, NavigableMap<Double, Integer> pairEvents) {
    List<Interval> list = new ArrayList<>();
    double start = Double.NaN;
    for (Map.Entry<Double, Integer> event : pairEvents.entrySet()) {
      boolean wasUp = !Double.isNaN(start);
      if (!wasUp && (event.getValue() & UP) != 0) {
        start = event.getKey();
      }
      // With both states at one time, the next event shows the result, and else the state before.
      Map.Entry<Double, Integer> next = pairEvents.higherEntry(event.getKey());
      int nextStates = next == null ? UP | DOWN : next.getValue();
      boolean staysUp =
          event.getValue() == (UP | DOWN)
              ? nextStates == DOWN || (nextStates != UP && wasUp)
              : event.getValue() == UP;
      if (!Double.isNaN(start) && (!staysUp || next == null)) {
        list.add(new Interval(start, staysUp ? lastSeconds : event.getKey()));
        start = Double.NaN;
      }
    }
    if (!list.isEmpty()) {
      intervals.computeIfAbsent(pair, unused -> new ArrayList<>()).addAll(list);
    }
  }

  private void includeTime(double seconds) {
    firstSeconds = Math.min(firstSeconds, seconds);
    lastSeconds = Math.max(lastSeconds, seconds);
    if (lastSeconds - firstSeconds > (double) MAX_DAYS * Profile.DAY_SECONDS) {
      throw reader.createError(
          "time %s makes the trace longer than %s days; ".formatted((long) seconds, MAX_DAYS)
              + "times must be in seconds, or in the unit of --time-unit");
    }
  }

  private Pair readPair(int firstColumn) {
    String a = readId(firstColumn);
    String b = readId(firstColumn + 1);
    return ID_ORDER.compare(a, b) <= 0 ? new Pair(a, b) : new Pair(b, a);
  }

  /** Returns one instance per spelling, which all of a node's pairs share. */
  private String readId(int column) {
    return idsBySpelling.computeIfAbsent(reader.getText(column), this::normalizeId);
  }

  /** Spreadsheets write 7 as 007 or 7.0, and a MAC address comes in either case. */
  private String normalizeId(String text) {
    String id = Normalizer.normalize(text, Normalizer.Form.NFKC);
    if (NOT_AN_ID.matcher(id).matches()) {
      throw reader.createError(quote(text) + " is not a device's ID");
    }
    Matcher integer = INTEGER.matcher(id);
    return integer.matches() ? integer.group(1) : id.toLowerCase(Locale.ROOT);
  }
}
