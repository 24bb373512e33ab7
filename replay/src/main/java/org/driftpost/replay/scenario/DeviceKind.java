package org.driftpost.replay.scenario;

/** What a node of a scenario is. */
public enum DeviceKind {
  PHONE,
  RELAY,
  /** A phone with the keys of every zone in which the scenario has it. */
  COURIER,
  /** A stationary courier with a link to the other gateways, from {@link Scenario#withGateways}. */
  GATEWAY
}
