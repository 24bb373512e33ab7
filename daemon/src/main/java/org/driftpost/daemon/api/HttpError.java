package org.driftpost.daemon.api;

/** A request that the HTTP server refuses before it reaches the node. */
final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;

  HttpError(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  int getStatusCode() {
    return statusCode;
  }
}
