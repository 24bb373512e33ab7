package org.driftpost.replay.scenario;

/** What a node of a scenario is. */
public enum DeviceKind {
  PHONE,
  RELAY,
  /** A phone with the keys of every zone in which the scenario has it. */
  COURIER,
  /** A courier that stays beside a relay. Only {@link Scenario#withEquipment} adds the rest. */
  STATIONARY_COURIER,
  /** A stationary courier with a link to the hub. */
  GATEWAY,
  HUB
}
