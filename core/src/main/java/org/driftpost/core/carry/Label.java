package org.driftpost.core.carry;

import java.util.List;

/** Where a copy came from, which decides the links that may see it. */
public enum Label {
  /** Received in this zone, during this stay. */
  LOCAL,
  /** Written here, or held since before this stay. */
  PRIVATE;

  /** Both labels, local first, without the copy that {@code values()} makes. */
  public static final List<Label> VALUES = List.of(LOCAL, PRIVATE);
}
