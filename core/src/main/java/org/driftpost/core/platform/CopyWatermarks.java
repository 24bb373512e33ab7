package org.driftpost.core.platform;

import java.util.List;

/**
 * The watermarks in a directory in which one copy of a store was written over another.
 *
 * @param commitEnds the commit end of each watermark, as a log position
 * @param ownEnd that of the directory's own state, if the last copy may be of that state; otherwise
 *     {@link #UNKNOWN}
 * @param lastCopyEnd that of the other copy that was written last, {@link #UNKNOWN}, {@link
 *     #CONTRADICTED} or {@link #OLDEST}
 * @param diverged whether the copies are of several histories, which use the same file names for
 *     different entries
 */
public record CopyWatermarks(
    List<Long> commitEnds, long ownEnd, long lastCopyEnd, boolean diverged) {
  public static final long UNKNOWN = -1;

  /** An older copy was written last, and may have replaced segments by those of another history. */
  public static final long CONTRADICTED = -2;

  /** The last copy is from release 0.1.0, which had no watermark, and so is the oldest state. */
  public static final long OLDEST = 0;

  public static final CopyWatermarks NONE = new CopyWatermarks(List.of(), UNKNOWN, UNKNOWN, false);
}
