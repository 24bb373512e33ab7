package org.driftpost.replay.engine;

/** What a task does, for the report of where a replay's time goes. */
public enum Activity {
  CREATION,
  ENCOUNTER,
  /** One side of an encounter whose other side is on another worker. */
  REMOTE_ENCOUNTER,
  SEND,
  /** The shutdown or the boot of a node. */
  RESTART,
  /** Saving a node's snapshot, or booting from it. */
  CHECKPOINT,
  /** Passing a node to another worker. */
  MOVE,
  OTHER
}
