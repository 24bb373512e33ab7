package org.driftpost.core.store;

/** The outcome of {@link RecordStore#erasePart}. */
public enum ErasureResult {
  FINISHED,
  UNFINISHED,

  /** Nothing was erased, since that would take the space that a full disk holds for alarms. */
  NO_DISK_SPACE
}
