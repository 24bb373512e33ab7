package org.driftpost.replay.distributed;

/** The messages between the processes of a replay. The ordinal is the code on the wire. */
enum MessageType {
  RESPONSE(false),
  ERROR(false),
  PING(false),
  /** Coordinator: return the build, and after a claim the snapshots of a run. */
  LIST_SNAPSHOTS(true),
  /** Coordinator: host these nodes. */
  START_ATTEMPT(true),
  /** Coordinator, without response: the next events; an empty batch ends the trace. */
  EVENTS(false),
  /** Coordinator, without response: the nodes that move at the start of the next period. */
  START_PERIOD(false),
  GET_STATUS(false),
  /** Coordinator: return what each node has cost since the last such request. */
  TAKE_LOAD_REPORT(false),
  /** Coordinator: delete the snapshots that a newer complete checkpoint has replaced. */
  PRUNE_SNAPSHOTS(true),
  /** Coordinator: return where the time of a finished attempt went. */
  GET_PROFILE(false),
  /** Coordinator: return the next page of node logs; an empty page is the last. */
  GET_LOGS(true),
  /** Peer, without response: turns of encounters. */
  TURNS(false),
  /** Peer: continue this node from its snapshot. */
  MOVE_NODE(false),
  PUT_SNAPSHOT(true),
  GET_SNAPSHOT(true),
  /** Coordinator: stop the current attempt unless its epoch is higher; return the higher epoch. */
  CLAIM_WORKER(true);

  /** Whether the handler may block, and so must not run on the event loop. */
  final boolean blocking;

  MessageType(boolean blocking) {
    this.blocking = blocking;
  }
}
