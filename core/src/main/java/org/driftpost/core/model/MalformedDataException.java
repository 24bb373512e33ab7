package org.driftpost.core.model;

/** Bytes or text from outside the node do not follow their format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
