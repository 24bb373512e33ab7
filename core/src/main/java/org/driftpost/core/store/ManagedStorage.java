package org.driftpost.core.store;

import java.io.IOException;
import org.driftpost.core.platform.Storage;

/** Storage whose host also keeps a watermark outside the log's files, and may encrypt them. */
public interface ManagedStorage extends Storage {
  /** Returns the last watermark written, an earlier one, or {@link Watermark#NONE}. */
  Watermark readWatermark();

  /** Follows each commit. Best effort: an earlier watermark is still a valid lower bound. */
  void writeWatermark(Watermark watermark);

  /** Makes deleted files undecryptable with the stored key. Does nothing without encryption. */
  void rotateKey() throws IOException;
}
