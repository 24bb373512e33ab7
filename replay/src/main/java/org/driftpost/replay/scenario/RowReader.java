package org.driftpost.replay.scenario;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.driftpost.operator.table.TableReader;
import org.jspecify.annotations.Nullable;

/** Streams rows in time order. A bad row is a {@link MalformedDataException}. Not thread-safe. */
public abstract class RowReader<T> implements AutoCloseable {
  /** Converts the current row of a table. */
  interface Parser<T> {
    T parseRow(int index, int timeSeconds);
  }

  private final Runnable closeAction;
  private @Nullable T nextRow;
  private boolean exhausted;

  protected RowReader(Runnable closeAction) {
    this.closeAction = closeAction;
  }

  /** Reads a table whose column 0 is a time that never decreases. */
  static <T> RowReader<T> open(TableReader table, Parser<T> parser) {
    return new RowReader<>(table::close) {
      private int rowCount;
      private int previousSeconds;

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
    };
  }

  /** Returns the next row of the source. It is not called again after it has returned null. */
  protected abstract @Nullable T computeNext();

  /** Returns the next row without consuming it, or null at the end. */
  public final @Nullable T peek() {
    if (nextRow == null && !exhausted) {
      nextRow = computeNext();
      exhausted = nextRow == null;
    }
    return nextRow;
  }

  /** Returns the next row, or null at the end. */
  public final @Nullable T read() {
    T row = peek();
    nextRow = null;
    return row;
  }

  /** Consumes the rows before the first that fails {@code condition}. */
  public final void readWhile(Predicate<T> condition, Consumer<T> action) {
    for (T row; (row = peek()) != null && condition.test(row); nextRow = null) {
      action.accept(row);
    }
  }

  /** Consumes the remaining rows, and closes this reader. */
  public final void readAll(Consumer<T> action) {
    try (this) {
      readWhile(row -> true, action);
    }
  }

  @Override
  public final void close() {
    closeAction.run();
  }
}
