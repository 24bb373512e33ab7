package org.driftpost.core.platform;

import java.util.List;

/**
 * The watermarks in a directory in which one copy of a store was written over another.
 *
 * @param commitEnds the commit end of each watermark, as a log position
 * @param preferredEnds commit ends, in order of preference, whose states may have been copied after
 *     that of {@code lastCopyEnd}
 * @param lastCopyEnd the highest copied watermark of the last copy's history, {@link #UNKNOWN} or
 *     {@link #OLDEST}
 * @param diverged whether the copies are of several histories, which use the same file names for
 *     different entries
 */
public record CopyWatermarks(
    List<Long> commitEnds, List<Long> preferredEnds, long lastCopyEnd, boolean diverged) {
  public static final long UNKNOWN = -1;

  /** The last copy is from release 0.1.0, which had no watermark, and so is the oldest state. */
  public static final long OLDEST = 0;

  public static final CopyWatermarks NONE =
      new CopyWatermarks(List.of(), List.of(), UNKNOWN, false);
}
