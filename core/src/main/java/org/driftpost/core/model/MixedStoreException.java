package org.driftpost.core.model;

/** The storage holds files of several copies, and its owner must select a {@link StoreState}. */
public final class MixedStoreException extends StorageException {
  private static final long serialVersionUID = 1;

  public MixedStoreException() {
    super(
        "The store holds files of several copies, and nothing was changed. Copy it again into an"
            + " empty directory, or run 'driftpost store states' and select one",
        null);
  }
}
