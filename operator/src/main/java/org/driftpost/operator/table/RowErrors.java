package org.driftpost.operator.table;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;

/** Collects the errors of a file's rows, so that one run reports them all. */
public final class RowErrors {
  private static final int MAX_KEPT_COUNT = 10_000;

  private final Path file;
  private final List<MalformedDataException> errors = new ArrayList<>();
  private long errorCount;

  public RowErrors(Path file) {
    this.file = file;
  }

  /** Runs {@code rowReader}, and records its {@link MalformedDataException}. */
  public void tryRow(Runnable rowReader) {
    try {
      rowReader.run();
    } catch (MalformedDataException e) {
      if (errorCount++ < MAX_KEPT_COUNT) {
        errors.add(e);
      }
    }
  }

  /** Throws the only error, or a summary that holds each error as a suppressed exception. */
  public void throwIfAny() {
    if (errorCount == 1) {
      throw errors.get(0);
    }
    if (errorCount > 1) {
      MalformedDataException summary =
          new MalformedDataException(file + " has " + errorCount + " errors; nothing was changed");
      errors.forEach(summary::addSuppressed);
      throw summary;
    }
  }
}
