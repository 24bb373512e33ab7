package org.driftpost.host.api;

/** A bug interrupted a request after a commit, which a nearly full store makes early. */
final class PartialRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PartialRequestException(RuntimeException cause) {
    super("internal error after a commit; a part of the request may have taken effect", cause);
  }
}
