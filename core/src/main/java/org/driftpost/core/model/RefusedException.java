package org.driftpost.core.model;

/** The node refused a request and changed nothing. The message is meant for the user. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  public RefusedException(String message) {
    this("refused", message);
  }

  public RefusedException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns a stable name of the cause, by which a program or a translation can tell it. */
  public String getCode() {
    return code;
  }
}
