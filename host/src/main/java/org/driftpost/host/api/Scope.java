package org.driftpost.host.api;

/** Who calls the API, and so which routes they may use. */
public enum Scope {
  /** Every route. */
  OWNER,
  /** What a worker does in the chat page, which never yields the node's own keys. */
  PAGE,
  /** Only the totals of {@link Route#GET_METRICS}. */
  METRICS;

  public void checkAccess(Route route) {
    if (this != OWNER && this != route.getScope()) {
      String token = "the " + JsonViews.formatName(this) + " token";
      throw new ApiError(403, "forbidden", token + " does not allow " + route.getPath());
    }
  }
}
