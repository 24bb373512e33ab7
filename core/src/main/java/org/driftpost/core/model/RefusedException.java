package org.driftpost.core.model;

/** The node refused a request and changed nothing. The message is meant for the user. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }
}
