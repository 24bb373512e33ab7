package org.driftpost.core;

import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.model.Role;

/** A snapshot of a node for its owner. A zone is -1 while unknown. */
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
    EnrollmentStatus enrollment) {}
