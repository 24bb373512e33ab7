package org.driftpost.replay.engine;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scenario that a replay in one process runs.
 *
 * @param resumeDirectory has the checkpoint to start from; null starts at the beginning
 * @param stopSeconds the replay ends here, or at the end of the scenario if that is earlier
 * @param saveDirectory gets a checkpoint at {@code stopSeconds}, which must then be a restart
 */
public record ReplayRange(
    @Nullable Path resumeDirectory, int stopSeconds, @Nullable Path saveDirectory) {
  public static final ReplayRange WHOLE = new ReplayRange(null, Integer.MAX_VALUE, null);
}
