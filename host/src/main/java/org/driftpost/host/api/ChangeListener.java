package org.driftpost.host.api;

import org.driftpost.core.platform.NodeListener;

/** Runs an action after each durable change to what the chat page shows, on the node's thread. */
public final class ChangeListener implements NodeListener {
  private final Runnable action;
  private boolean changeStaged;

  /** {@code action} must not call the node. */
  public ChangeListener(Runnable action) {
    this.action = action;
  }

  @Override
  public void onMessengerChanged() {
    changeStaged = true;
  }

  @Override
  public void onReleaseChanged() {
    action.run();
  }

  @Override
  public void onCommitted() {
    if (changeStaged) {
      changeStaged = false;
      action.run();
    }
  }
}
