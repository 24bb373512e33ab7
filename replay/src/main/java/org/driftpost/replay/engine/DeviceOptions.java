package org.driftpost.replay.engine;

import java.util.Map;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.LinkType;

/**
 * How the simulated devices and their owners differ from what the scenario states.
 *
 * @param hardware decides how phones restart and whether they spend nights indoors
 * @param phoneStorageBytes the capacity of every phone, or 0 for that of nodes.csv
 * @param missingFixShare the share of encounters before which a phone gets no position fix
 * @param fixErrorMetres the standard deviation of a fix on each axis
 * @param clockSkewSeconds the largest error of a device's wall clock
 * @param invitedShare the share of channels that start from an accepted invitation, and so need a
 *     handshake through the network
 * @param courierShare the share of phones that are couriers
 * @param privateTravelShare the share of phones, couriers aside, that use private travel
 * @param urgentShare the share of messages, broadcasts aside, that are urgent
 * @param reenrollment whether a worker enrolls again after two nights in another zone
 * @param lists whether a broadcast is one list message, and not a message for each row
 * @param airtimeShares by link, the share of an encounter after its first second that can be used;
 *     below 1 where the scenario has only a sample of the load
 */
public record DeviceOptions(
    Hardware hardware,
    long phoneStorageBytes,
    double missingFixShare,
    int fixErrorMetres,
    int clockSkewSeconds,
    double invitedShare,
    double courierShare,
    double privateTravelShare,
    double urgentShare,
    boolean reenrollment,
    boolean lists,
    Map<LinkType, Double> airtimeShares) {
  public static final DeviceOptions DEFAULT = create(Hardware.SCENARIO);

  /** Returns the defaults of {@code hardware}. */
  public static DeviceOptions create(Hardware hardware) {
    return new DeviceOptions(
        hardware,
        hardware.phoneStorageBytes,
        0,
        hardware.fixErrorMetres,
        hardware.clockSkewSeconds,
        0,
        0,
        0,
        0,
        true,
        true,
        Map.of());
  }

  public DeviceOptions withSampling(double couriers, Map<LinkType, Double> airtime) {
    return new DeviceOptions(
        hardware,
        phoneStorageBytes,
        missingFixShare,
        fixErrorMetres,
        clockSkewSeconds,
        invitedShare,
        couriers,
        privateTravelShare,
        urgentShare,
        reenrollment,
        lists,
        airtime);
  }
}
