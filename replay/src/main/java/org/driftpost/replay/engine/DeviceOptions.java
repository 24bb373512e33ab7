package org.driftpost.replay.engine;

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
    boolean lists) {
  public static final DeviceOptions DEFAULT = new DeviceOptions(0, 0, 0, 0, 0, 0, 0, true, true);

  public DeviceOptions withCourierShare(double share) {
    return new DeviceOptions(
        phoneStorageBytes,
        missingFixShare,
        fixErrorMetres,
        clockSkewSeconds,
        invitedShare,
        share,
        privateTravelShare,
        reenrollment,
        lists);
  }
}
