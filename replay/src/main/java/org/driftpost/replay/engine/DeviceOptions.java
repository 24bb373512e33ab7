package org.driftpost.replay.engine;

import org.driftpost.replay.scenario.Hardware;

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
 * @param loadShare below 1 where the scenario has only a sample of the load, which then gets only
 *     that share of the airtime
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
    double loadShare) {
  public static final DeviceOptions DEFAULT = create(Hardware.SCENARIO, 0, 1);

  /** Returns the defaults of {@code hardware}, with the capacities of nodes.csv. */
  public static DeviceOptions create(Hardware hardware, double courierShare, double loadShare) {
    int errorMetres = hardware.fixErrorMetres;
    int skewSeconds = hardware.clockSkewSeconds;
    return new DeviceOptions(
        hardware, 0, 0, errorMetres, skewSeconds, 0, courierShare, 0, 0, true, true, loadShare);
  }
}
