package org.driftpost.cli.replay;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.driftpost.cli.TerminalText;
import org.driftpost.replay.engine.ProgressListener;
import org.jspecify.annotations.Nullable;

/** Shows a replay's progress: as a bar on a terminal, otherwise as a line for each tenth. */
final class ProgressDisplay implements ProgressListener, AutoCloseable {
  private static final int STEP_COUNT = 10;

  private final PrintWriter output;
  private final int durationSeconds;
  private final @Nullable ProgressBar bar;
  private final long startNanos = System.nanoTime();
  private long printedStep;

  @SuppressWarnings("SystemConsoleNull") // Console.isTerminal needs Java 22.
  ProgressDisplay(PrintWriter output, int durationSeconds) {
    this.output = output;
    this.durationSeconds = durationSeconds;
    bar =
        System.console() == null
            ? null
            : new ProgressBarBuilder()
                .setTaskName("replay")
                .setInitialMax(durationSeconds)
                .setUnit(" h", TimeUnit.HOURS.toSeconds(1))
                .setStyle(ProgressBarStyle.ASCII)
                .build();
  }

  @Override
  public void onProgress(int timeSeconds) {
    long step = (long) timeSeconds * STEP_COUNT / durationSeconds;
    if (bar != null) {
      bar.stepTo(timeSeconds);
    } else if (step > printedStep || step < printedStep - 1) {
      // --adversary starts a second run from 0.
      printedStep = step;
      onNotice(step * 100 / STEP_COUNT + "%");
    }
  }

  @Override
  public void onNotice(String text) {
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    output.println(
        (bar == null ? "" : "\n") + "[" + elapsedSeconds + " s] " + TerminalText.escape(text));
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
