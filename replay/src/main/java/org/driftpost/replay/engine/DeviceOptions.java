package org.driftpost.replay.engine;

import java.util.Map;
import org.driftpost.replay.scenario.LinkType;

/**
 * How the simulated devices and their owners differ from what the scenario states.
 *
 * @param phoneStorageBytes the capacity of every phone, or 0 for that of nodes.csv
 * @param missingFixShare the share of encounters before which a phone gets no position fix
 * @param fixErrorMetres the standard deviation of a fix on each axis
 * @param clockSkewSeconds the largest error of a device's wall clock
 * @param invitedShare the share of channels that start from an accepted invitation, and so need a
 *     handshake through the network
 * @param courierShare the share of phones that are couriers
 * @param privateTravelShare the share of phones, couriers aside, that use private travel
 * @param reenrollment whether a worker enrolls again after two nights in another zone
 * @param lists whether a broadcast is one list message, and not a message for each row
 * @param airtimeShares by link, the share of an encounter after its first second that can be used;
 *     below 1 where the scenario has only a sample of the load
 */
public record DeviceOptions(
    long phoneStorageBytes,
    double missingFixShare,
    int fixErrorMetres,
    int clockSkewSeconds,
    double invitedShare,
    double courierShare,
    double privateTravelShare,
    boolean reenrollment,
    boolean lists,
    Map<LinkType, Double> airtimeShares) {
  public static final DeviceOptions DEFAULT = new DeviceOptions(0, 0, 0, 0, 0, 0, 0, true, true);

  /** Creates the options for a scenario that has its whole load. */
  public DeviceOptions(
      long phoneStorageBytes,
      double missingFixShare,
      int fixErrorMetres,
      int clockSkewSeconds,
      double invitedShare,
      double courierShare,
      double privateTravelShare,
      boolean reenrollment,
      boolean lists) {
    this(
        phoneStorageBytes,
        missingFixShare,
        fixErrorMetres,
        clockSkewSeconds,
        invitedShare,
        courierShare,
        privateTravelShare,
        reenrollment,
        lists,
        Map.of());
  }

  public DeviceOptions withSampling(double couriers, Map<LinkType, Double> airtime) {
    return new DeviceOptions(
        phoneStorageBytes,
        missingFixShare,
        fixErrorMetres,
        clockSkewSeconds,
        invitedShare,
        couriers,
        privateTravelShare,
        reenrollment,
        lists,
        airtime);
  }
}
