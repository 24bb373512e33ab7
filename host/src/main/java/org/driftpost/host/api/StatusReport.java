package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.toZone;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.Trip;

/** The node's status for its owner, with a warning for each condition that needs attention. */
final class StatusReport {
  private static final double NEARLY_FULL_SHARE = 0.85;
  private static final String POSITION_ADVICE =
      "Run 'driftpost position set LAT,LON', or give the daemon --gpsd.";
  private static final long RESTORE_WARNING_SECONDS = 7 * 24 * 3600;
  private static final long LOW_DISK_BYTES = 1_000_000;

  private final ApiHost host;
  private final ContactWarnings contactWarnings = new ContactWarnings();

  StatusReport(ApiHost host) {
    this.host = host;
  }

  ObjectNode createReport() {
    Node node = host.getNode();
    NodeStatus status = node.getStatus();
    ObjectNode report =
        Json.createObject()
            .put("role", JsonViews.formatName(status.role()))
            .put("daemon_running", true)
            .putNull("listen_address")
            .put("ad_hoc_network", status.adHocNetwork())
            .put("design", JsonViews.formatName(node.getNetwork().getDesign()))
            .put("network_serial_number", status.networkSerialNumber())
            .put("zone_count", node.getNetwork().getZoneMap().getZoneCount())
            .put("current_zone", toZone(status.currentZone()))
            .put("home_zone", toZone(status.homeZone()))
            .put("envelope_count", status.envelopeCount())
            .put("used_bytes", status.usedBytes())
            .put("disk_bytes", status.diskBytes())
            .put("capacity_bytes", status.capacityBytes())
            .put("encrypted", host.isStoreEncrypted())
            .put("damaged_region_count", status.damagedRegionCount())
            .put("time", JsonViews.formatTime(host.getWallMillis() / 1000))
            .put("clock_trusted", status.clockTrusted())
            .put("encounter_count", status.encounterCount());
    report.putObject("links");
    ObjectNode counters = report.putObject("counters");
    for (Counter counter : Counter.values()) {
      counters.put(JsonViews.formatName(counter), node.getCounters().get(counter));
    }
    ArrayNode warnings = report.putArray("warnings");
    addStorageWarnings(warnings, status, host);
    long restoreAgeSeconds = host.getWallMillis() / 1000 - node.getMessenger().getRestoreSeconds();
    addWarnings(
        warnings,
        status,
        host.wasRestored()
            || (node.getMessenger().getRestoreSeconds() > 0
                && restoreAgeSeconds < RESTORE_WARNING_SECONDS));
    addEnrollmentWarning(warnings, status);
    contactWarnings.addWarnings(node.getMessenger(), warnings);
    report.put("current_village", Villages.formatZone(node.getNetwork(), status.currentZone()));
    report.put("home_village", Villages.formatZone(node.getNetwork(), status.homeZone()));
    report.set("enrollment", JsonViews.toJson(status.enrollment()));
    report.set("settings", OwnerSettings.describeSettings(node, status));
    Trip trip = status.trip();
    report.set(
        "trip",
        trip == null
            ? null
            : JsonViews.describeTrip(node.getNetwork(), trip.zone(), trip.untilSeconds()));
    report.put("last_encounter", JsonViews.formatOptionalTime(status.lastEncounterSeconds()));
    host.describeLinks(report);
    return report;
  }

  /** The owner's data evicts carried envelopes, so a full store alone needs no warning. */
  private static void addStorageWarnings(ArrayNode warnings, NodeStatus status, ApiHost host) {
    if (host.getNode().getMessenger().getOutboxUsedShare() > NEARLY_FULL_SHARE) {
      addWarning(
          warnings, "outbox_full", "The outbox is nearly full. New messages may be refused.");
    }
    if (host.getUsableDiskBytes() < LOW_DISK_BYTES) {
      addWarning(warnings, "disk_full", "The disk is nearly full. Free some space.");
    }
    if (status.damagedRegionCount() > 0) {
      addWarning(
          warnings, "storage_damaged", "Part of the store was damaged, and its records are lost.");
    }
  }

  private static void addWarnings(ArrayNode warnings, NodeStatus status, boolean restored) {
    if (!status.clockTrusted()) {
      addWarning(
          warnings,
          "clock_untrusted",
          "The clock is untrusted, so nothing is sent or delivered. Run 'driftpost clock set'.");
    }
    if (status.peersDisagreeOnTime()) {
      addWarning(warnings, "clock_differs", "Nearby devices show another time. Check the clock.");
    }
    if (restored) {
      addWarning(
          warnings,
          "restored",
          "The data directory is a copy, or was damaged, so its latest changes may be missing. Your contacts are told which messages to send again.");
    }
    if (status.enrollment().state() == EnrollmentStatus.State.PENDING) {
      // The end of the enrollment gives the phone its first position.
      return;
    }
    if (status.currentZone() < 0) {
      addWarning(warnings, "zone_unknown", "The zone is unknown. " + POSITION_ADVICE);
    } else if (status.positionNeeded()) {
      addWarning(
          warnings,
          "position_needed",
          "Without a recent position, this phone only receives, carries, and delivers directly. "
              + POSITION_ADVICE);
    } else if (status.zoneKeyMissing()
        && status.enrollment().state() == EnrollmentStatus.State.ENROLLED) {
      addWarning(
          warnings,
          "zone_key_missing",
          "This phone is not enrolled in or next to this zone, so it cannot use the relays here. If you stay, ask a colleague for a code.");
    }
  }

  private static void addEnrollmentWarning(ArrayNode warnings, NodeStatus status) {
    EnrollmentStatus enrollment = status.enrollment();
    String join = " Run 'driftpost network join FILE' with ";
    if (enrollment.softwareOutdated()) {
      addWarning(
          warnings, "software_outdated", "The network uses a later version. Update Driftpost.");
    }
    if (enrollment.acceptedCode() == CodeState.USED) {
      addWarning(
          warnings,
          "enrollment_used",
          "Another phone has used the one-time code. Ask for a new one; if no colleague used it, tell the operator.");
    } else if (enrollment.acceptedCode() == CodeState.EXPIRED) {
      addWarning(
          warnings, "enrollment_expired", "The one-time code expired unused. Ask for a new one.");
    }
    switch (enrollment.state()) {
      case NOT_REQUIRED ->
          addWarning(
              warnings,
              status.adHocNetwork() ? "ad_hoc_network" : "privacy_off",
              (status.adHocNetwork()
                      ? "This is an ad hoc network"
                      : "This network has no enrollment")
                  + ": messages are encrypted, but it does not hide who writes to whom.");
      case MISSING -> {
        if (status.role() == Role.PHONE) {
          addWarning(
              warnings,
              "not_enrolled",
              "This phone is not enrolled, so it carries nothing." + join + "your village's code.");
        }
      }
      case PENDING ->
          addWarning(
              warnings,
              "enrollment_pending",
              "Enrollment is not complete. Stay near the phone that showed the code.");
      case REVOKED ->
          addWarning(
              warnings,
              "enrollment_revoked",
              "The operator has revoked this device's keys." + join + "a new code.");
      case ENROLLED -> {
        if (!enrollment.courier()
            && enrollment.zone() >= 0
            && status.homeZone() >= 0
            && enrollment.zone() != status.homeZone()) {
          addWarning(
              warnings,
              "enrolled_elsewhere",
              "You seem to have moved to another zone." + join + "your new village's code.");
        }
      }
    }
  }

  static void addWarning(ArrayNode warnings, String code, String message) {
    warnings.addObject().put("code", code).put("message", message);
  }
}
