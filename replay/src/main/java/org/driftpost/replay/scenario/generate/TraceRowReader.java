package org.driftpost.replay.scenario.generate;

import static org.driftpost.operator.table.TableReader.quote;

import de.siegmar.fastcsv.reader.CsvReader;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.operator.table.TableReader;
import org.driftpost.operator.table.TextFiles;

/**
 * Splits a recorded trace into the columns of its format. The file may be gzipped, and may have
 * comments, a title and a header, whose names then give the column order.
 */
final class TraceRowReader {
  private static final int MAX_TITLE_LINES = 20;

  /** A quote inside is doubled, or escaped by a backslash as R does. */
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"(?:[^\"\\\\]|\\\\.|\"\")*+\"");

  private static final Pattern SPACE_SEPARATED_FIELD =
      Pattern.compile(QUOTED_TEXT.pattern() + "|[^\\s\"]+");
  private static final Pattern DIGIT = Pattern.compile("\\d");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+[.,]?\\d*|[.,]\\d+)([eE][+-]?\\d{1,2})?");
  private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2},\\d{3}");

  private static final Pattern POINT_THOUSANDS = Pattern.compile("[1-9]\\d{0,2}\\.\\d{3}");

  /** A cell such as #N/A, which is a bad value and not a comment. */
  private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#(N/A|[A-Z/0]+[!?])");

  /** As Unix seconds this is the year 5138, so a larger time is in milliseconds. */
  private static final double MIN_EPOCH_MILLIS = 1e11;

  /** As Unix milliseconds this is the year 2286. */
  private static final double MAX_EPOCH_MILLIS = 1e13;

  /** yyyyMMddHHmm[ss], which as Unix milliseconds would be in 1976 or after 2500. */
  private static final Pattern COMPACT_TIME =
      Pattern.compile("((?:19|20)\\d\\d)(\\d\\d)(\\d\\d)T?(\\d\\d)(\\d\\d)(\\d\\d)?");

  /** This many consecutive integers in the first column are row numbers. */
  private static final int MIN_NUMBERED_ROWS = 4;

  /** The header of a column of row numbers, as R, pandas and spreadsheets write it. */
  private static final Pattern ROW_NUMBER_KEY =
      Pattern.compile("|unnamed0|index|no|row(id|name|number)?s?");

  /** The comment sign before a header, and a label such as "columns:". */
  private static final Pattern HEADER_PREFIX =
      Pattern.compile("^\\s*([#%/][#%/\\s]*([\\p{L} ]+:\\s*)?)?");

  /** ISO 8601 allows this for the next day's midnight. */
  private static final Pattern END_OF_DAY = Pattern.compile("T24:00(:00(\\.0+)?)?(?![:.\\d])");

  private static final Pattern QUOTED_ROW_NAME = Pattern.compile("\"\\d+\".*[^\"]");
  private static final Pattern QUOTED_NUMBER = Pattern.compile("\"[\\d.]+\"");

  private static final DateTimeFormatter ISO_TIME =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private final Path file;
  private final TraceFormat format;
  private final double unitSeconds;
  private final int[] fieldIndexes;
  private final BitSet millisecondColumns = new BitSet();
  private List<String> fields = List.of();
  private int lineNumber;
  private boolean semicolonSeparated;

  /** Empty without a header. */
  private List<String> header = List.of();

  TraceRowReader(Path file, TraceFormat format, double unitSeconds) {
    this.unitSeconds = unitSeconds;
    this.file = file;
    this.format = format;
    fieldIndexes = IntStream.range(0, format.columnPatterns.size()).toArray();
  }

  /** Calls {@code rowHandler} with this reader at each data row. */
  void forEachRow(Runnable rowHandler) throws IOException {
    try (BufferedReader reader = openTrace()) {
      List<String> head = new ArrayList<>();
      for (String line; head.size() < MAX_TITLE_LINES && (line = reader.readLine()) != null; ) {
        head.add(line);
      }
      lineNumber = countPreambleLines(head);
      skipRowNumbers(head.subList(lineNumber, head.size()));
      head.subList(lineNumber, head.size()).forEach(line -> handleLine(line, rowHandler));
      for (String line; (line = reader.readLine()) != null; ) {
        handleLine(line, rowHandler);
      }
    } catch (ZipException | EOFException e) {
      throw new MalformedDataException(
          file + ": the gzip data is damaged or truncated after line " + lineNumber);
    }
  }

  boolean hasHeader() {
    return !header.isEmpty();
  }

  String getText(int column) {
    int index = fieldIndexes[column];
    if (index >= fields.size() || fields.get(index).isEmpty()) {
      throw createError(
          "field " + (index + 1) + " is missing in " + quote(String.join(" ", fields)));
    }
    return fields.get(index);
  }

  /** Returns the field after the format's last column, or "" without one. */
  String getTrailingText() {
    int index = fieldIndexes[fieldIndexes.length - 1] + 1;
    return index < fields.size() ? fields.get(index) : "";
  }

  /** Parses a number of time units, Unix milliseconds, or an ISO 8601 time (UTC by default). */
  double getSeconds(int column) {
    String text = getText(column);
    if (THOUSANDS.matcher(text).matches()) {
      throw createSeparatorError("comma", text, "use a decimal point");
    }
    if (semicolonSeparated && POINT_THOUSANDS.matcher(text).matches()) {
      throw createSeparatorError("point", text, "save the file with commas between its fields");
    }
    Matcher compact = COMPACT_TIME.matcher(text);
    boolean isCompact = compact.matches() && !millisecondColumns.get(column);
    if (!isCompact && NUMBER.matcher(text).matches()) {
      double value = Double.parseDouble(text.replace(',', '.'));
      if (value >= MAX_EPOCH_MILLIS) {
        throw createError(quote(text) + " is not a time in seconds or milliseconds");
      }
      return value >= MIN_EPOCH_MILLIS || millisecondColumns.get(column)
          ? value / 1000
          : value * unitSeconds;
    }
    try {
      String iso =
          isCompact
              ? compact.replaceFirst(
                  compact.group(6) == null ? "$1-$2-$3T$4:$5" : "$1-$2-$3T$4:$5:$6")
              : text.replaceFirst("(?<=^\\S{10}) ", "T").replace(" ", "");
      String normalized = END_OF_DAY.matcher(iso).replaceFirst("T00:00");
      OffsetDateTime time = OffsetDateTime.parse(normalized, ISO_TIME);
      return time.plusDays(normalized.equals(iso) ? 0 : 1).toInstant().toEpochMilli() / 1000.0;
    } catch (DateTimeParseException | ArithmeticException e) {
      throw createError(quote(text) + " is not a time such as 120.5 or 2024-05-31T08:00:00");
    }
  }

  MalformedDataException createError(String problem) {
    return new MalformedDataException(
        "%s line %s: %s (format %s: %s)"
            .formatted(file, lineNumber, problem, format, format.layout));
  }

  private MalformedDataException createSeparatorError(
      String separator, String time, String advice) {
    return createError(
        "the %s in time %s may be a decimal or a thousands separator; %s"
            .formatted(separator, quote(time), advice));
  }

  private BufferedReader openTrace() throws IOException {
    InputStream stream = new BufferedInputStream(Files.newInputStream(file));
    stream.mark(2);
    boolean gzipped = (stream.read() | (stream.read() << 8)) == GZIPInputStream.GZIP_MAGIC;
    stream.reset();
    return TextFiles.openText(gzipped ? new GZIPInputStream(stream) : stream, "the input");
  }

  private void handleLine(String line, Runnable rowHandler) {
    lineNumber++;
    fields = splitLine(line);
    semicolonSeparated = line.indexOf(';') >= 0;
    if (!isComment(line) && !fields.stream().allMatch(String::isEmpty) && !fields.equals(header)) {
      rowHandler.run();
    }
  }

  private static boolean isComment(String line) {
    String text = line.stripLeading();
    return (text.startsWith("#") && !SPREADSHEET_ERROR.matcher(text).lookingAt())
        || text.startsWith("%")
        || text.startsWith("//");
  }

  /**
   * Returns the lines up to the header, or else those before the first that has mostly numbers
   * where the format has them.
   */
  private int countPreambleLines(List<String> head) {
    int count = 0;
    while (count < head.size()
        && (isComment(head.get(count)) || isTitle(splitLine(head.get(count))))) {
      count++;
    }
    int fieldCount = count < head.size() ? splitLine(head.get(count)).size() : 0;
    for (int line = count - 1; line >= 0; line--) {
      String text = head.get(line);
      List<String> names = splitLine(HEADER_PREFIX.matcher(text).replaceFirst(""));
      // A longer comment is a sentence, unless it has a word for each field of the rows.
      boolean fits = names.size() == fieldIndexes.length || names.size() == fieldCount;
      if ((fits || !isComment(text)) && applyHeader(names, isComment(text))) {
        return count;
      }
    }
    // A title may start with a number.
    for (int line = count; line < head.size(); line++) {
      if (!isComment(head.get(line)) && applyHeader(splitLine(head.get(line)), false)) {
        if (head.subList(count, line).stream().anyMatch(this::isDataRow)) {
          lineNumber = line + 1;
          throw createError("the header follows rows of data; move it to the top");
        }
        return line + 1;
      }
    }
    // The line above the rows may be a header without any known name.
    if (count > 0 && fieldCount >= fieldIndexes.length) {
      String text = head.get(count - 1);
      List<String> names = splitLine(HEADER_PREFIX.matcher(text).replaceFirst(""));
      if (names.size() == fieldCount) {
        TraceHeaderCheck check = createHeaderCheck(names);
        if (!isComment(text)) {
          check.checkColumns(unitSeconds);
        }
        // A comment may be a sentence, unless each time column has the unit.
        if (!isComment(text) || check.areAllTimesInMilliseconds()) {
          millisecondColumns.or(check.findMillisecondColumns());
        }
      }
    }
    return count;
  }

  private boolean isDataRow(String line) {
    List<String> values = splitLine(line).stream().filter(value -> !value.isEmpty()).toList();
    return !isComment(line)
        && values.size() >= fieldIndexes.length
        && values.stream().filter(TraceRowReader::isTime).count() >= 2;
  }

  /** Skips a first column of row numbers that the header, if there is one, has no field for. */
  private void skipRowNumbers(List<String> head) {
    List<String> lines = head.stream().filter(line -> !line.isBlank() && !isComment(line)).toList();
    List<List<String>> rows = lines.stream().map(this::splitLine).toList();
    if (rows.isEmpty() || rows.get(0).size() <= Math.max(header.size(), fieldIndexes.length)) {
      return;
    }
    int first = rows.get(0).get(0).equals("0") ? 0 : 1;
    boolean isNumbered =
        rows.size() >= MIN_NUMBERED_ROWS
            && IntStream.range(0, rows.size())
                .allMatch(row -> rows.get(row).get(0).equals(Integer.toString(first + row)));
    if (!isNumbered && !hasRowNames(lines, rows)) {
      return;
    }
    if (format == TraceFormat.INTERVALS && header.isEmpty()) {
      throw new MalformedDataException(
          file
              + ": the first column may hold row numbers or device IDs; add a header that names "
              + format.layout);
    }
    if (header.isEmpty()) {
      List<String> times = rows.stream().map(row -> row.size() > 1 ? row.get(1) : "").toList();
      if (times.stream().noneMatch(TraceRowReader::isTime)) {
        return;
      }
      if (format == TraceFormat.SOCIOPATTERNS && mayBeDeviceIds(times)) {
        throw new MalformedDataException(
            file
                + ": the first column may hold row numbers or times; add a header that names every"
                + " column, with "
                + format.layout);
      }
    }
    Arrays.setAll(fieldIndexes, column -> fieldIndexes[column] + 1);
  }

  /** Small integers pass for SocioPatterns times only if they differ by whole steps of 20 s. */
  private static boolean mayBeDeviceIds(List<String> values) {
    return values.stream().allMatch(value -> value.matches("\\d{1,8}"))
        && (values.stream().distinct().count() == 1
            || values.stream()
                    .map(
                        value ->
                            Integer.parseInt(value) % RecordedTrace.SOCIOPATTERNS_INTERVAL_SECONDS)
                    .distinct()
                    .count()
                > 1);
  }

  /** R writes a distinct name before each row, by default in quotes, and no label for it. */
  private boolean hasRowNames(List<String> lines, List<List<String>> rows) {
    int nameIndex = header.size();
    if (header.isEmpty()
        || rows.stream()
            .anyMatch(row -> row.size() != nameIndex + 1 || row.get(nameIndex).isEmpty())
        || rows.stream().map(row -> row.get(0)).distinct().count() < rows.size()) {
      return false;
    }
    if (lines.stream().allMatch(TraceRowReader::hasQuotedRowName)) {
      return true;
    }
    throw new MalformedDataException(
        "%s: the rows have %s fields and the header %s, so the first may be a row name; name every column"
            .formatted(file, nameIndex + 1, nameIndex));
  }

  /** R quotes no number but the row's name. */
  private static boolean hasQuotedRowName(String line) {
    return QUOTED_ROW_NAME.matcher(line).matches()
        && QUOTED_NUMBER.matcher(line).results().count() == 1;
  }

  private boolean isTitle(List<String> line) {
    if (format == TraceFormat.INTERVALS) {
      return line.stream().noneMatch(TraceRowReader::isTime)
          || (!isTime(line.get(0))
              && line.stream().skip(2).limit(2).noneMatch(TraceRowReader::isTime));
    }
    return !isTime(line.get(0)) && line.stream().filter(TraceRowReader::isTime).count() < 2;
  }

  static boolean isTime(String field) {
    return DIGIT.matcher(field).lookingAt() || NUMBER.matcher(field).matches();
  }

  /**
   * Unnamed columns take the header's other fields in order, unless some would be left over. A
   * comment may leave only the devices unnamed.
   */
  private boolean applyHeader(List<String> names, boolean comment) {
    if (names.size() < fieldIndexes.length || names.stream().anyMatch(TraceRowReader::isTime)) {
      return false;
    }
    List<String> keys = names.stream().map(TableReader::toKey).toList();
    List<Integer> unclaimed = new ArrayList<>(IntStream.range(0, names.size()).boxed().toList());
    if (names.size() > fieldIndexes.length
        && !comment
        && ROW_NUMBER_KEY.matcher(keys.get(0)).matches()) {
      unclaimed.remove(0);
    }
    int[] indexes = new int[fieldIndexes.length];
    Arrays.setAll(
        indexes,
        column ->
            unclaimed.stream()
                .filter(index -> keys.get(index).matches(format.columnPatterns.get(column)))
                .min(Comparator.comparing(index -> rankKey(keys.get(index), column)))
                .orElse(-1));
    unclaimed.removeAll(Arrays.stream(indexes).boxed().toList());
    List<Integer> unnamed =
        IntStream.range(0, indexes.length).filter(column -> indexes[column] < 0).boxed().toList();
    if (unclaimed.size() == names.size()) {
      return false;
    }
    if (comment && !unnamed.isEmpty()) {
      unclaimed.removeIf(index -> !TraceFormat.isDeviceKey(keys.get(index)));
      if (unclaimed.size() != unnamed.size()) {
        checkNoOtherOrder(names, indexes);
        return false;
      }
    }
    // These name two devices or two times, whichever pair is left.
    if (unnamed.size() == 2 && keys.contains("from") && keys.contains("to")) {
      unclaimed.clear();
      unclaimed.addAll(List.of(keys.indexOf("from"), keys.indexOf("to")));
    }
    boolean isAmbiguous = !unnamed.isEmpty() && unclaimed.size() > unnamed.size();
    Arrays.setAll(
        fieldIndexes, column -> indexes[column] >= 0 ? indexes[column] : unclaimed.remove(0));
    header = names;
    millisecondColumns.or(createHeaderCheck(names).findMillisecondColumns());
    if (isAmbiguous) {
      throw new MalformedDataException(
          "%s: the header %s has extra columns, so it must name the needed ones: %s"
              .formatted(file, quote(String.join(",", names)), format.getExampleHeader()));
    }
    createHeaderCheck(names).checkColumns(unitSeconds);
    createHeaderCheck(names).checkOrder(indexes);
    return true;
  }

  private TraceHeaderCheck createHeaderCheck(List<String> names) {
    return new TraceHeaderCheck(
        file, format, Arrays.stream(fieldIndexes).mapToObj(names::get).toList());
  }

  /** Returns a lower number for the better of several names that match {@code column}. */
  private int rankKey(String key, int column) {
    // Beside a start and an end, first_seen and last_seen describe a device.
    return key.equals(format.getExampleHeader().split(" ", -1)[column])
        ? 0
        : key.contains("seen") ? 2 : 1;
  }

  /** Refuses a comment that may be a sentence, but as a header would move several columns. */
  private void checkNoOtherOrder(List<String> names, int[] indexes) {
    if (IntStream.range(0, indexes.length)
            .filter(column -> indexes[column] >= 0 && indexes[column] != column)
            .count()
        > 1) {
      throw new MalformedDataException(
          "%s: the comment %s may be a header; remove it, or name the columns: %s"
              .formatted(file, quote(String.join(" ", names)), format.getExampleHeader()));
    }
  }

  private List<String> splitLine(String line) {
    String unquoted = line.indexOf('"') < 0 ? line : QUOTED_TEXT.matcher(line).replaceAll("");
    for (char separator : new char[] {'\t', ';', '|', ','}) {
      if (unquoted.indexOf(separator) >= 0) {
        List<String> parts =
            line.indexOf('"') < 0
                ? Arrays.asList(line.split(separator == '|' ? "\\|" : "" + separator, -1))
                : CsvReader.builder().fieldSeparator(separator).ofSingleCsvRecord(line).getFields();
        // Some traces separate their first columns by spaces and the others by tabs.
        boolean mixed = separator == '\t' && parts.get(0).strip().matches("[\\d.]+ .*");
        if (parts.size() >= fieldIndexes.length && !mixed) {
          return parts.stream().map(String::strip).toList();
        }
      }
    }
    // A spreadsheet with the whole row in one cell quotes it.
    String text = QUOTED_TEXT.matcher(line.strip()).matches() ? line.replace('"', ' ') : line;
    List<String> parts =
        SPACE_SEPARATED_FIELD
            .matcher(text.strip())
            .results()
            .map(field -> field.group().replace('"', ' ').strip())
            .toList();
    return parts.isEmpty() ? List.of("") : parts;
  }
}
