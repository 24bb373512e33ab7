package org.driftpost.core.model;

import org.jspecify.annotations.Nullable;

/** A read, write or sync failed. The node reloads its state from disk on its next call. */
public class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StorageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
