package org.driftpost.replay.scenario;

import org.driftpost.operator.table.TableReader;
import org.jspecify.annotations.Nullable;

/** Reads a table whose column 0 is a time that never decreases. */
final class TimedRowReader<T> extends RowReader<T> {
  /** Converts the table's current row. */
  interface Parser<T> {
    T parseRow(int index, int timeSeconds);
  }

  private final TableReader table;
  private final Parser<T> parser;
  private int rowCount;
  private int previousSeconds;

  TimedRowReader(TableReader table, Parser<T> parser) {
    super(table::close);
    this.table = table;
    this.parser = parser;
  }

  @Override
  protected @Nullable T computeNext() {
    if (!table.advance()) {
      return null;
    }
    int timeSeconds = table.getInt(0, 0, ScenarioSettings.MAX_SECONDS);
    if (timeSeconds < previousSeconds) {
      throw table.createError(
          0, "at least the previous row's " + previousSeconds + " (sort the rows by it)");
    }
    previousSeconds = timeSeconds;
    return parser.parseRow(rowCount++, timeSeconds);
  }
}
