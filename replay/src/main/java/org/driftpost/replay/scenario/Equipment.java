package org.driftpost.replay.scenario;

import java.util.List;

/**
 * The devices that an operator adds to a scenario, each beside a relay that has a position.
 *
 * @param courierRelays those with a stationary courier that is no gateway
 * @param storageBytes each device's capacity
 * @param dailyBytes each gateway's cap
 * @param uptimeShare the share of each day for which a gateway reaches the hub
 */
public record Equipment(
    List<Integer> gatewayRelays,
    List<Integer> courierRelays,
    long storageBytes,
    long dailyBytes,
    double uptimeShare) {
  public static final long DEFAULT_STORAGE_BYTES = 128_000_000;
  public static final long DEFAULT_DAILY_BYTES = 400_000_000;

  /** Returns gateways that are always online. */
  public static Equipment createGateways(List<Integer> relays, long storageBytes) {
    return new Equipment(relays, List.of(), storageBytes, DEFAULT_DAILY_BYTES, 1);
  }
}
