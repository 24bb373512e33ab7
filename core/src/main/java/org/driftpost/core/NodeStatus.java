package org.driftpost.core;

import java.util.List;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.Trip;
import org.driftpost.core.model.UsageLimits;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a node for its owner. A zone is -1 while unknown.
 *
 * @param undecodableRecordCount the intact records that the node could not read, and does not use
 * @param suspendedNames the contacts and groups whose tasks a bug has failed
 * @param positionNeeded whether the phone lacks a recent fix, and so only receives and carries
 * @param zoneKeyMissing whether it is not enrolled in or next to its current zone
 * @param suggestedCourierRoute the zones of a route on which it often lacks a key, the home first;
 *     empty with private travel
 * @param carryChoiceNeeded whether the owner has yet to decide for or against private travel
 * @param lastEncounterSeconds the wall time of the latest encounter since the start, or 0
 */
public record NodeStatus(
    Role role,
    boolean adHocNetwork,
    int networkSerialNumber,
    int currentZone,
    int homeZone,
    int envelopeCount,
    long usedBytes,
    long diskBytes,
    long capacityBytes,
    int encounterCount,
    boolean clockTrusted,
    boolean peersDisagreeOnTime,
    int damagedRegionCount,
    int undecodableRecordCount,
    List<String> suspendedNames,
    EnrollmentStatus enrollment,
    boolean positionNeeded,
    boolean zoneKeyMissing,
    List<Integer> suggestedCourierRoute,
    boolean stationary,
    boolean privateTravel,
    boolean carryChoiceNeeded,
    UsageLimits limits,
    @Nullable Trip trip,
    long lastEncounterSeconds) {}
