package org.driftpost.core.store;

import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;

/** Adds a watermark in memory to a storage that keeps none. */
final class WatermarkStorage extends ForwardingStorage {
  private Watermark watermark;

  WatermarkStorage(Storage delegate, Watermark watermark) {
    super(delegate);
    this.watermark = watermark;
  }

  @Override
  public Watermark readWatermark() {
    return watermark;
  }

  @Override
  public void writeWatermark(Watermark update) {
    watermark = update;
  }
}
