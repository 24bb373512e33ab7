package org.driftpost.operator.table;

import de.siegmar.fastcsv.reader.CloseableIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a CSV file with named columns. It accepts any column order and letter case, extra
 * columns, empty rows, a title above the header, and commas, semicolons, tabs or bars. Its errors
 * name the file, the line and the value.
 */
public final class TableReader implements AutoCloseable {
  private static final int MAX_TITLE_LINES = 20;
  private static final Pattern NOT_NAME = Pattern.compile("[^a-z0-9]");

  /** What a decoder or a spreadsheet puts in place of a letter that its encoding lacks. */
  private static final Pattern LOST_LETTER = Pattern.compile("[\uFFFD?]");

  /** A remark in a header, as in "Latitude (degrees)". */
  private static final Pattern UNIT = Pattern.compile("(?<=\\S)\\s*[(\\[][^(\\[]*[)\\]]\\s*$");

  /** What remains in a label that was split at the wrong separator, or not split at all. */
  private static final Pattern WRONG_SPLIT = Pattern.compile("[,;\\t|()\\[\\]]");

  private static final Pattern SPACES = Pattern.compile("(?U)[\\s\\x00]+");
  private static final Pattern TOTALS = Pattern.compile("(?i)(grand )?totals?:?");
  private static final Pattern LINE_BREAK = Pattern.compile("\\r\\n?|\\n");

  /** "1.000" is excluded, since it is one thousand in many countries. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]0{1,2}$");

  /** Thousands set off by spaces or apostrophes, which are nowhere a decimal separator. */
  private static final Pattern GROUPED_DIGITS = Pattern.compile("\\d{1,3}([\\h']\\d{3}){1,5}");

  private static final Pattern EXPONENT_FORM = Pattern.compile("[\\d.]{1,20}[eE]\\+?\\d{1,2}");

  private final Path file;
  private final List<String> names;
  private final int[] fieldIndexes;
  private final CloseableIterator<CsvRecord> records;
  private final Header header;
  private CsvRecord current;

  private record Header(int line, char separator, List<String> labels, List<String> keys) {
    /** Returns how many of the columns {@code names} show signs of a wrong separator. */
    long countWrongSplits(List<String> names) {
      return names.stream()
          .map(name -> removeUnit(labels.get(findField(keys, name))))
          .filter(label -> WRONG_SPLIT.matcher(label).find())
          .count();
    }

    /** Returns the index in {@code synonyms} of the one that the line has. */
    int getRank(String synonyms) {
      return Arrays.stream(synonyms.split("[|]", -1))
          .map(TableReader::toKey)
          .toList()
          .indexOf(keys.get(findField(keys, synonyms)));
    }

    /** Returns whether the line is a label with its value, as in a title's "Contact:,Roisin". */
    boolean isFormField(String synonyms) {
      int field = findField(keys, synonyms);
      return field + 1 < labels.size()
          && labels.get(field).strip().endsWith(":")
          && !labels.get(field + 1).isBlank()
          && !labels.get(field + 1).strip().endsWith(":");
    }
  }

  /**
   * Opens {@code file}. A column's index is its index in {@code names}, whose first {@code
   * requiredCount} must exist. A name may list its synonyms after bars, as in "latitude|lat".
   */
  public TableReader(Path file, int requiredCount, String... names) {
    this.file = file;
    this.names = Arrays.stream(names).map(TableReader::getMainName).toList();
    try {
      header = findHeader(file, List.of(names).subList(0, requiredCount));
      fieldIndexes = Arrays.stream(names).mapToInt(name -> findField(header.keys, name)).toArray();
      checkRepeatedColumns();
      records = openRecords(file, header.line, header.separator);
      current = records.next();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Skips to {@code firstLine} by lines, since a title need not be valid CSV. */
  private static CloseableIterator<CsvRecord> openRecords(Path file, int firstLine, char separator)
      throws IOException {
    BufferedReader reader = TextFiles.openText(file);
    for (int line = 1; line < firstLine; line++) {
      reader.readLine();
    }
    return CsvReader.builder()
        .fieldSeparator(separator)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .skipEmptyLines(false)
        .ofCsvRecord(reader)
        .iterator();
  }

  private static Header findHeader(Path file, List<String> required) throws IOException {
    Header header = null;
    for (int line = 1; line <= MAX_TITLE_LINES; line++) {
      Header candidate = parseHeader(file, line, required);
      if (candidate != null && required.size() != 1) {
        return candidate;
      } else if (candidate != null) {
        header =
            header == null ? candidate : selectHeader(file, header, candidate, required.get(0));
      }
    }
    if (header != null) {
      return header;
    }
    String columns = String.join(",", required.stream().map(TableReader::getMainName).toList());
    throw new MalformedDataException(
        "%s: the first %s lines have no header with the columns %s"
            .formatted(file, MAX_TITLE_LINES, columns));
  }

  private static @Nullable Header parseHeader(Path file, int line, List<String> required)
      throws IOException {
    List<Header> candidates = new ArrayList<>();
    for (char separator : new char[] {',', ';', '\t', '|'}) {
      List<String> labels = readLabels(file, line, separator);
      List<String> keys = labels.stream().map(label -> toKey(removeUnit(label))).toList();
      if (required.stream().allMatch(name -> findField(keys, name) >= 0)) {
        candidates.add(new Header(line, separator, labels, keys));
      }
    }
    return candidates.stream()
        .min(Comparator.comparingLong(header -> header.countWrongSplits(required)))
        .orElse(null);
  }

  /** One word of {@code synonyms} can also be a cell of a title, or a value such as a role. */
  private static Header selectHeader(Path file, Header first, Header later, String synonyms) {
    int laterRank = later.getRank(synonyms);
    boolean isFormField = first.isFormField(synonyms);
    if (first.keys.equals(later.keys)
        || later.line <= first.line + countLineBreaks(first.labels)
        || (!isFormField && laterRank > 0 && laterRank >= first.getRank(synonyms))) {
      return first;
    } else if (isFormField && laterRank == 0) {
      return later;
    }
    throw new MalformedDataException(
        "%s: lines %s and %s both look like the header; start the file with the header, and call its column %s"
            .formatted(file, first.line, later.line, quote(getMainName(synonyms))));
  }

  private static List<String> readLabels(Path file, int line, char separator) throws IOException {
    try (CloseableIterator<CsvRecord> rows = openRecords(file, line, separator)) {
      return rows.hasNext() ? rows.next().getFields() : List.of();
    } catch (CsvParseException otherSeparator) {
      return List.of();
    }
  }

  private static long countLineBreaks(List<String> fields) {
    return fields.stream().flatMap(text -> LINE_BREAK.matcher(text).results()).count();
  }

  private static String removeUnit(String label) {
    return UNIT.matcher(label).replaceAll("");
  }

  private void checkRepeatedColumns() {
    for (int field : fieldIndexes) {
      if (field >= 0 && header.keys.lastIndexOf(header.keys.get(field)) != field) {
        String label = quote(header.labels.get(field));
        throw new MalformedDataException(
            formatLocation(header.line) + ": two columns have the name " + label);
      }
    }
  }

  private static String getMainName(String synonyms) {
    return synonyms.split("[|]", -1)[0];
  }

  /** Returns the index in {@code keys} of the first of {@code synonyms} that is there, or -1. */
  private static int findField(List<String> keys, String synonyms) {
    return Arrays.stream(synonyms.split("[|]", -1))
        .mapToInt(name -> keys.indexOf(toKey(name)))
        .filter(index -> index >= 0)
        .findFirst()
        .orElse(-1);
  }

  /** Returns {@code name} in lower case, without anything but letters and digits. */
  public static String toKey(String name) {
    return NOT_NAME.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  /** Returns {@code value} in quotes, shortened, and without control characters. */
  public static String quote(String value) {
    String shortened = value.length() > 60 ? value.substring(0, 60) + "..." : value;
    return '"' + shortened.replaceAll("\\p{C}", "?") + '"';
  }

  /** Moves to the next row that is not empty, and returns false at the end. */
  public boolean advance() {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        current = record;
        if (isRepeatedHeader(record.getFields())) {
          continue;
        }
        for (int field = 0; field < record.getFieldCount(); field++) {
          if (!record.getField(field).isBlank()) {
            return true;
          }
        }
      }
      return false;
    } catch (CsvParseException e) {
      long breakCount = countLineBreaks(current.getFields());
      throw new MalformedDataException(
          formatLocation(getLine() + breakCount + 1)
              + ": the row is not valid CSV; check that each of its quotes is closed");
    }
  }

  /** Sheets that were pasted together each bring their header. */
  private boolean isRepeatedHeader(List<String> fields) {
    // The first comparison keeps the rows of a large table from being normalized.
    return !fields.isEmpty()
        && (fields.get(0).startsWith("\uFEFF")
            || fields.get(0).strip().equalsIgnoreCase(header.labels.get(0).strip()))
        && fields.stream().map(label -> toKey(removeUnit(label))).toList().equals(header.keys);
  }

  /** Runs {@code rowReader} on each remaining row, and then throws the errors of all of them. */
  public void forEachRow(Runnable rowReader) {
    RowErrors errors = new RowErrors(file);
    while (advance()) {
      errors.tryRow(rowReader);
    }
    errors.throwIfAny();
  }

  /** Returns whether the row has a value right of the header, as an unquoted separator causes. */
  public boolean hasFieldsBeyondHeader() {
    return current.getFields().stream()
        .skip(header.labels.size())
        .anyMatch(field -> !field.isBlank());
  }

  /** Returns the trimmed value, or "" if the row or the file lacks the column. */
  public String getText(int column) {
    return getFieldText(fieldIndexes[column]);
  }

  /** Returns the value with single spaces, and refuses one that lost letters when it was saved. */
  public String getName(int column) {
    String name = SPACES.matcher(getText(column)).replaceAll(" ").strip();
    if (name.chars().anyMatch(Character::isISOControl)) {
      throw createError(column, "free of control characters");
    }
    if (TOTALS.matcher(name).matches()) {
      throw createError(quote(name) + " looks like a row of totals; delete or rename it");
    }
    if (LOST_LETTER.matcher(name).find()) {
      throw createError(
          "%s %s has lost letters or a question mark; save the file as CSV UTF-8"
              .formatted(names.get(column), quote(name)));
    }
    return name;
  }

  /** Returns the header's labels, by field index, of the columns that were not asked for. */
  public Map<Integer, String> getOtherFields() {
    Map<Integer, String> labels = new TreeMap<>();
    for (int field = 0; field < header.labels.size(); field++) {
      labels.put(field, header.labels.get(field).strip());
    }
    Arrays.stream(fieldIndexes).forEach(labels::remove);
    return labels;
  }

  /** Returns the trimmed value at an index of the file's own order, or "" beyond the row. */
  public String getFieldText(int field) {
    return field < 0 || field >= current.getFieldCount() ? "" : current.getField(field).strip();
  }

  public int getInt(int column, int minimum, int maximum) {
    return (int) getLong(column, minimum, maximum);
  }

  public long getLong(int column, long minimum, long maximum) {
    String text = getText(column);
    long value;
    try {
      value = parseLong(text);
    } catch (NumberFormatException | ArithmeticException e) {
      if (!GROUPED_DIGITS.matcher(text).matches()) {
        throw createError(column, "an integer without separators");
      }
      value = Long.parseLong(text.replaceAll("\\D", ""));
    }
    if (value < minimum || value > maximum) {
      throw createError(column, "from " + minimum + " to " + maximum);
    }
    return value;
  }

  private static long parseLong(String text) {
    if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      // R and spreadsheets write 100000 as 1e+05.
      return EXPONENT_FORM.matcher(text).matches()
          ? new BigDecimal(text).longValueExact()
          : Long.parseLong(text);
    }
    boolean hasFraction = text.indexOf('.') >= 0 || text.indexOf(',') >= 0;
    return Long.parseLong(hasFraction ? ZERO_FRACTION.matcher(text).replaceFirst("") : text);
  }

  /** Returns the position in {@code xColumn} and the next column, or null if both are empty. */
  public @Nullable Position getPosition(int xColumn) {
    if (getText(xColumn).isEmpty() && getText(xColumn + 1).isEmpty()) {
      return null;
    }
    return new Position(getMetres(xColumn), getMetres(xColumn + 1));
  }

  private int getMetres(int column) {
    String text = getText(column);
    try {
      double metres = text.indexOf('.') < 0 ? Integer.parseInt(text) : Double.parseDouble(text);
      if (Math.abs(metres) <= 1e8) {
        return (int) Math.round(metres);
      }
    } catch (NumberFormatException e) {
      throw createError(column, "a number of metres such as 1250 or 1250.5");
    }
    throw createError(column, "within 100000000 m of the origin");
  }

  public <E extends Enum<E>> E getEnum(int column, E[] values) {
    String text = getText(column);
    for (E value : values) {
      if (value.name().equalsIgnoreCase(text)) {
        return value;
      }
    }
    throw createError(column, "one of " + Arrays.toString(values).toLowerCase(Locale.ROOT));
  }

  public MalformedDataException createError(int column, String expected) {
    return createError(
        names.get(column) + " must be " + expected + ", but is " + quote(getText(column)));
  }

  public MalformedDataException createError(String problem) {
    return new MalformedDataException(getLocation() + ": " + problem);
  }

  /** Returns the file and the line of the current row, for a message. */
  public String getLocation() {
    return formatLocation(getLine());
  }

  private long getLine() {
    return header.line - 1 + current.getStartingLineNumber();
  }

  private String formatLocation(long line) {
    return file + " line " + line;
  }

  @Override
  public void close() {
    try {
      records.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
