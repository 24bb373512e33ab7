package org.driftpost.replay.scenario;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.jspecify.annotations.Nullable;

/** A row of nodes.csv. A phone's position is its owner's home; {@code name} may be empty. */
public record NodeRow(
    DeviceKind kind, long storageBytes, int area, @Nullable Position position, String name) {
  public Role role() {
    return kind == DeviceKind.RELAY || kind == DeviceKind.HUB ? Role.RELAY : Role.PHONE;
  }

  /** A gateway is one too. */
  @JsonIgnore
  public boolean isStationaryCourier() {
    return kind == DeviceKind.STATIONARY_COURIER || kind == DeviceKind.GATEWAY;
  }

  /** Returns whether a worker carries the device. */
  @JsonIgnore
  public boolean isCarried() {
    return kind == DeviceKind.PHONE || kind == DeviceKind.COURIER;
  }
}
