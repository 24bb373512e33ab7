package org.driftpost.cli.staff;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffKeys;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.operator.table.RowErrors;
import org.driftpost.operator.table.TableReader;

/** Reads a staff sheet, and checks the rules that span its rows. */
final class StaffSheet {
  /** {@code location} is the row's file and line. */
  record Row(String location, StaffEntry entry) {}

  private static final int ID = 0;
  private static final int NAME = 1;
  private static final int VILLAGE = 2;
  private static final int TEAM = 3;
  private static final int SUPERVISOR = 4;
  private static final int LISTS = 5;
  private static final int REQUIRED_COLUMN_COUNT = 3;
  private static final String[] COLUMNS = {
    "id|staff id|worker id|employee id",
    "name|full name|worker",
    "village",
    "team|teams",
    "supervisor|supervisor id|manager",
    "lists|list"
  };

  private static final int MAX_ROW_COUNT = 100_000;

  /** An export of a numeric column may add it. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=^\\d{1,40})[.,]0{1,2}$");

  private static final Pattern EXPONENT_FORM =
      Pattern.compile("\\d([.,]\\d{1,20})?[eE]\\+\\d{1,2}");

  /** As a team's name, it would connect everyone who has no team. "Na" and "Nan" are names. */
  private static final Pattern NO_VALUE =
      Pattern.compile(
          "\\p{Pd}+|NA|na|NAN|NaN|nan|<NA>|nil|(?iu:n/[ad]|none|null|ningun[oa]"
              + "|nenhuma?|aucune?|keine?|nessun[oa]|нет|छैन)");

  /** Excel's errors are upper case in every language. LibreOffice's have a word and a number. */
  private static final Pattern FORMULA_ERROR =
      Pattern.compile("#[¡¿]?[\\p{Lu}/._ ]{2,}0?[!?]?|#[^#]+[!?]|#{2,}|\\p{L}{3,7} ?:[57]\\d\\d");

  private final List<String> ignoredLabels;
  private final List<Row> rows;

  /** Reads the whole file, and makes every check that does not need the office. */
  StaffSheet(Path file) {
    List<Row> typedRows = new ArrayList<>();
    List<String> listCells = new ArrayList<>();
    try (TableReader reader = new TableReader(file, REQUIRED_COLUMN_COUNT, COLUMNS)) {
      ignoredLabels =
          reader.getOtherFields().values().stream().filter(label -> !label.isEmpty()).toList();
      reader.forEachRow(
          () -> {
            if (typedRows.size() == MAX_ROW_COUNT) {
              // This is no row's error, so it ends the reading.
              throw new RefusedException(file + " exceeds " + MAX_ROW_COUNT + " rows");
            }
            typedRows.add(readRow(reader));
            listCells.add(reader.getText(LISTS));
          });
    }
    if (typedRows.isEmpty()) {
      throw new MalformedDataException(file + " has no rows below its header");
    }
    rows = resolveRows(file, typedRows, listCells);
  }

  List<String> getIgnoredLabels() {
    return ignoredLabels;
  }

  /** Returns the row without its lists, which depend on the whole column. */
  private static Row readRow(TableReader reader) {
    if (reader.hasFieldsBeyondHeader()) {
      throw reader.createError(
          "the row has more values than the header; put a name or several lists in quotes");
    }

    readOptional(reader, LISTS);
    if (NO_VALUE.matcher(readCell(reader, ID)).matches()) {
      throw reader.createError(ID, "a value, and not a mark for an empty cell");
    }
    String team = readOptional(reader, TEAM);
    if (team.contains(";") || team.contains("\u061b") || team.contains("\uff1b")) {
      throw reader.createError(TEAM, "one name without a semicolon, since a worker has one team");
    }
    StaffEntry entry =
        new StaffEntry(
            restoreNumber(reader, ID, readCell(reader, ID)),
            readCell(reader, NAME),
            readCell(reader, VILLAGE),
            team,
            restoreNumber(reader, SUPERVISOR, readCell(reader, SUPERVISOR)),
            List.of());
    String error = entry.findError();
    if (error != null) {
      throw reader.createError(error);
    }
    return new Row(reader.getLocation(), entry);
  }

  private static String readCell(TableReader reader, int column) {
    String value = reader.getName(column);
    if (FORMULA_ERROR.matcher(value).matches()) {
      throw reader.createError(column, "a value, and not a formula's error");
    }
    return value;
  }

  private static String readOptional(TableReader reader, int column) {
    String value = readCell(reader, column);
    if (value.equals("0")) {
      throw reader.createError(column, "empty or another name, since a lookup of nothing gives 0");
    }
    return NO_VALUE.matcher(value).matches() ? "" : value;
  }

  /** Undoes a spreadsheet's format of a number, and refuses a long one that it has rounded. */
  private static String restoreNumber(TableReader reader, int column, String id) {
    if (!EXPONENT_FORM.matcher(id).matches()) {
      return ZERO_FRACTION.matcher(id).replaceFirst("");
    }
    BigDecimal number = new BigDecimal(id.replace(',', '.'));
    if (number.scale() < 0) {
      throw reader.createError(column, "complete, so format its column as text");
    }
    return number.stripTrailingZeros().toPlainString();
  }

  /** Returns the rows, with the spelling of {@code stored} for each ID, village, team and list. */
  List<Row> listRows(Collection<StaffEntry> stored) {
    Map<String, String> ids = findSpellings(stored, e -> List.of(e.id()), StaffKeys::getIdKey);
    Map<String, String> villages =
        findSpellings(stored, e -> List.of(e.village()), StaffKeys::getNameKey);
    Map<String, String> teams =
        findSpellings(stored, e -> List.of(e.team()), StaffKeys::getNameKey);
    Map<String, String> lists = findSpellings(stored, StaffEntry::lists, StaffKeys::getNameKey);
    if (Stream.of(ids, villages, teams, lists).allMatch(Map::isEmpty)) {
      return rows;
    }
    List<Row> respelled = new ArrayList<>();
    for (Row row : rows) {
      StaffEntry entry = row.entry();
      respelled.add(
          new Row(
              row.location(),
              new StaffEntry(
                  ids.getOrDefault(entry.id(), entry.id()),
                  entry.name(),
                  villages.getOrDefault(entry.village(), entry.village()),
                  teams.getOrDefault(entry.team(), entry.team()),
                  ids.getOrDefault(entry.supervisorId(), entry.supervisorId()),
                  entry.lists().stream().map(name -> lists.getOrDefault(name, name)).toList())));
    }
    return respelled;
  }

  /** Maps each value of the column that {@code stored} has only in another spelling to that one. */
  private Map<String, String> findSpellings(
      Collection<StaffEntry> stored,
      Function<StaffEntry, List<String>> column,
      UnaryOperator<String> keyFunction) {
    Set<String> storedValues = new LinkedHashSet<>();
    stored.forEach(entry -> storedValues.addAll(column.apply(entry)));
    Set<String> unknownValues = new HashSet<>();
    rows.forEach(row -> unknownValues.addAll(column.apply(row.entry())));
    storedValues.forEach(unknownValues::remove);
    Map<String, String> unknownValuesByKey = new HashMap<>();
    unknownValues.forEach(value -> unknownValuesByKey.put(keyFunction.apply(value), value));
    Map<String, String> spellings = new HashMap<>();
    for (String value : unknownValues.isEmpty() ? Set.<String>of() : storedValues) {
      String unknownValue = unknownValuesByKey.get(keyFunction.apply(value));
      if (unknownValue != null) {
        spellings.putIfAbsent(unknownValue, value);
      }
    }
    return spellings;
  }

  /**
   * Returns the rows with each supervisor's ID, and the first spelling of each village, team and
   * list. Throws the errors of all rows.
   */
  private static List<Row> resolveRows(Path file, List<Row> typedRows, List<String> cells) {
    ListCells listCells = new ListCells();
    cells.forEach(listCells::addCell);
    Map<String, String> villages = new HashMap<>();
    Map<String, String> teams = new HashMap<>();
    Map<String, String> lists = new HashMap<>();
    Map<String, List<Row>> rowsById = groupRows(typedRows, entry -> StaffKeys.getIdKey(entry.id()));
    Map<String, List<Row>> rowsByName =
        groupRows(typedRows, entry -> StaffKeys.getNameKey(entry.name()));
    boolean hasNameNa =
        typedRows.stream()
            .map(Row::entry)
            .anyMatch(entry -> entry.name().equals("Na") || entry.village().equals("Na"));
    RowErrors errors = new RowErrors(file);
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < typedRows.size(); index++) {
      Row row = typedRows.get(index);
      String listCell = cells.get(index);
      errors.tryRow(
          () -> {
            StaffEntry typed = row.entry();
            checkUniqueId(
                row, Objects.requireNonNull(rowsById.get(StaffKeys.getIdKey(typed.id()))).get(0));
            StaffEntry entry =
                new StaffEntry(
                    typed.id(),
                    typed.name(),
                    unifySpelling(villages, typed.village()),
                    unifySpelling(teams, typed.team()),
                    findSupervisorId(row, rowsById, rowsByName),
                    splitLists(row, listCell, listCells).stream()
                        .map(name -> unifySpelling(lists, name))
                        .toList());
            if (!hasNameNa && (entry.team().equals("Na") || entry.lists().contains("Na"))) {
              throw createError(
                  row,
                  "the group %s may be an empty cell; empty it, or write %s",
                  "Na",
                  "\"Na team\"");
            }
            String error = entry.findError();
            if (error != null) {
              throw new MalformedDataException(row.location() + ": " + error);
            }
            rows.add(new Row(row.location(), entry));
          });
    }
    checkCounts(rows, StaffEntry::team, Office.MAX_TEAM_MEMBERS, "the team", errors);
    checkCounts(
        rows, StaffEntry::supervisorId, StaffEntry.MAX_SUPERVISED_COUNT, "the supervisor", errors);
    errors.throwIfAny();
    return rows;
  }

  private static List<String> splitLists(Row row, String cell, ListCells listCells) {
    List<String> names = listCells.split(cell);
    if (names == null) {
      throw createError(
          row, "the lists %s may be one or several; put %s after each name", cell, "a semicolon");
    }
    for (String name : names) {
      if (FORMULA_ERROR.matcher(name).matches()) {
        throw createError(row, "the list %s is %s", name, "a formula's error");
      }
    }
    return names.stream().filter(name -> !NO_VALUE.matcher(name).matches()).toList();
  }

  private static void checkUniqueId(Row row, Row first) {
    if (!first.equals(row)) {
      throw createError(row, "the id %s is also that of %s", row.entry().id(), first.location());
    }
  }

  /** The column has the supervisor's ID, or a name that only one row has. */
  private static String findSupervisorId(
      Row row, Map<String, List<Row>> rowsById, Map<String, List<Row>> rowsByName) {
    String typed = row.entry().supervisorId();
    List<Row> idMatches = rowsById.get(StaffKeys.getIdKey(typed));
    List<Row> matches =
        idMatches != null
            ? idMatches.subList(0, 1)
            : rowsByName.getOrDefault(StaffKeys.getNameKey(typed), List.of());
    if (typed.isEmpty()
        || (NO_VALUE.matcher(typed).matches()
            && matches.stream().noneMatch(match -> match.entry().name().equals(typed)))) {
      return "";
    }
    if (matches.isEmpty()) {
      throw createError(row, "the supervisor %s is unknown: no row has that %s", typed, "id");
    }
    if (matches.size() > 1) {
      throw createError(row, "the supervisor %s fits %s rows; give the id", typed, matches.size());
    }
    if (matches.get(0).equals(row)) {
      throw createError(row, "the supervisor %s is this row itself; leave it %s", typed, "empty");
    }
    return matches.get(0).entry().id();
  }

  private static void checkCounts(
      List<Row> rows,
      Function<StaffEntry, String> column,
      int maxCount,
      String description,
      RowErrors errors) {
    groupRows(rows, column)
        .forEach(
            (value, group) ->
                errors.tryRow(
                    () -> {
                      if (!value.isEmpty() && group.size() > maxCount) {
                        throw createError(
                            group.get(maxCount),
                            description + " %s has %s rows; the limit is " + maxCount,
                            value,
                            group.size());
                      }
                    }));
  }

  private static Map<String, List<Row>> groupRows(
      List<Row> rows, Function<StaffEntry, String> key) {
    return rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> key.apply(row.entry()), LinkedHashMap::new, Collectors.toList()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
  private static MalformedDataException createError(
      Row row, String format, String value, Object detail) {
    return new MalformedDataException(
        row.location() + ": " + format.formatted(TableReader.quote(value), detail));
  }

  private static String unifySpelling(Map<String, String> spellingsByKey, String name) {
    return spellingsByKey.computeIfAbsent(StaffKeys.getNameKey(name), key -> name);
  }
}
