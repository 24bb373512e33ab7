package org.driftpost.core.model;

/** Bytes or text from outside the node do not follow their format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  public MalformedDataException(String message) {
    this("malformed", message);
  }

  public MalformedDataException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns a stable name of the cause, by which a program or a translation can tell it. */
  public String getCode() {
    return code;
  }
}
