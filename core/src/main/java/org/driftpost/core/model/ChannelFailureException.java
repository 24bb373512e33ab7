package org.driftpost.core.model;

/**
 * A bug interrupted the work on one contact or group. The node discards what it had not committed,
 * and suspends that channel, so that the call can be repeated.
 */
public final class ChannelFailureException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ChannelFailureException(RuntimeException cause) {
    super("a contact or group failed, and is suspended", cause);
  }
}
