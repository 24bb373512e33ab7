package org.driftpost.core.gateway;

import org.driftpost.core.network.FieldReader;
import org.jspecify.annotations.Nullable;

/** A gateway's or a hub's use of one connection whose ends trust each other. */
interface Session {
  /** Ignores an unknown {@code kind}. */
  void handleFrame(byte kind, FieldReader body);

  /** Returns a frame that answers received ones, and so must precede their confirmation. */
  default @Nullable Frame pollReply() {
    return null;
  }

  /** Returns any other frame. Called only while the connection's window has space. */
  @Nullable Frame pollFrame();

  /** Follows the outcomes of the unconfirmed frames. */
  void handleClose();
}
