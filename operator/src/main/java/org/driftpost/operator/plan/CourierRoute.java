package org.driftpost.operator.plan;

import java.util.List;

/** Where a courier or a gateway connects villages. */
public interface CourierRoute {
  /** Returns relay names, the home first. */
  List<String> stops();

  /** Returns whether it stays at its home, and has a link to the other gateways. */
  boolean gateway();
}
