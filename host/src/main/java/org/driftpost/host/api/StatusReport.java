package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.toZone;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.Trip;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/** The node's status for its owner, with a warning for each condition that needs attention. */
final class StatusReport {
  private static final double NEARLY_FULL_SHARE = 0.85;
  private static final long RESTORE_WARNING_SECONDS = 7 * 24 * 3600;
  private static final long LOW_DISK_BYTES = 1_000_000;

  private final ApiHost host;
  private final Node node;
  private final ContactWarnings contactWarnings = new ContactWarnings();

  StatusReport(ApiHost host, Node node) {
    this.host = host;
    this.node = node;
  }

  ObjectNode createReport() {
    NodeStatus status = node.getStatus();
    NetworkFile network = node.getNetwork();
    ObjectNode report =
        Json.createObject()
            .put("role", JsonViews.formatName(status.role()))
            .put("daemon_running", true)
            .putNull("listen_address")
            .put("ad_hoc_network", status.adHocNetwork())
            .put("design", JsonViews.formatName(network.getDesign()))
            .put("network_serial_number", status.networkSerialNumber())
            .put("zone_count", network.getZoneMap().getZoneCount())
            .put("active_zone_count", network.getZoneMap().getActiveZoneCount())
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
    AlarmHandlers.addWarnings(node.getMessenger(), warnings);
    addDeviceWarnings(warnings, status);
    InboxReport inbox = new InboxReport(node.getMessenger().getInboxStatus());
    inbox.addWarnings(warnings);
    addEnrollmentWarnings(warnings, status);
    String courierRoute = formatCourierRoute(network, status);
    Warning.COURIER_SUGGESTED.addIf(courierRoute != null, warnings, String.valueOf(courierRoute));
    contactWarnings.addWarnings(node.getMessenger(), warnings);
    report.put("current_village", Villages.formatZone(network, status.currentZone()));
    report.put("home_village", Villages.formatZone(network, status.homeZone()));
    report.set("enrollment", JsonViews.toJson(status.enrollment()));
    report.set("inbox", inbox.toJson());
    report.set("settings", JsonViews.describeSettings(node, status));
    Trip trip = status.trip();
    report.set("trip", trip == null ? null : JsonViews.describeTrip(network, trip));
    report.put("suggested_courier_route", courierRoute);
    report.put("last_encounter", JsonViews.formatOptionalTime(status.lastEncounterSeconds()));
    report.set("release", JsonViews.describeRelease(node.getReleases()));
    host.describeLinks(report);
    Warning.GATEWAY_REFUSED.addIf(report.at("/links/gateway_refused").asInt() > 0, warnings);
    Warning.GATEWAY_CODE_SHARED.addIf(
        report.at("/links/gateway_code_shared").asInt() > 0, warnings);
    return report;
  }

  /** A phone without a valid code lacks every key, and has another warning. */
  private static @Nullable String formatCourierRoute(NetworkFile network, NodeStatus status) {
    return status.suggestedCourierRoute().isEmpty() || status.enrollment().state() != State.ENROLLED
        ? null
        : status.suggestedCourierRoute().stream()
            .map(
                zone ->
                    Optional.ofNullable(Villages.formatZone(network, zone)).orElse("zone " + zone))
            .collect(Collectors.joining("; "));
  }

  private void addDeviceWarnings(ArrayNode warnings, NodeStatus status) {
    Messenger messenger = node.getMessenger();
    // The owner's data evicts carried envelopes, so a full store alone needs no warning.
    Warning.OUTBOX_FULL.addIf(messenger.getOutboxUsedShare() > NEARLY_FULL_SHARE, warnings);
    Warning.DISK_FULL.addIf(host.getUsableDiskBytes() < LOW_DISK_BYTES, warnings);
    Warning.STORAGE_DAMAGED.addIf(status.damagedRegionCount() > 0, warnings);
    int undecodableCount = status.undecodableRecordCount();
    Warning.RECORDS_UNDECODABLE.addIf(undecodableCount > 0, warnings, undecodableCount);
    List<String> suspendedNames = status.suspendedNames();
    Warning.CONTACT_SUSPENDED.addIf(
        !suspendedNames.isEmpty(), warnings, String.join(", ", suspendedNames));
    Warning.OFFICE_REVOKED.addIf(
        messenger.getOffice().getState() == Office.State.REVOKED, warnings);
    Warning.CLOCK_UNTRUSTED.addIf(!status.clockTrusted(), warnings);
    Warning.CLOCK_DIFFERS.addIf(status.peersDisagreeOnTime(), warnings);
    long ageSeconds = host.getWallMillis() / 1000 - messenger.getRestoreSeconds();
    boolean recent = messenger.getRestoreSeconds() > 0 && ageSeconds < RESTORE_WARNING_SECONDS;
    Warning.RESTORED.addIf(host.wasRestored() || recent, warnings);
    State state = status.enrollment().state();
    // The end of the enrollment gives the phone its first position.
    if (status.currentZone() < 0 || status.positionNeeded()) {
      Warning warning = status.currentZone() < 0 ? Warning.ZONE_UNKNOWN : Warning.POSITION_NEEDED;
      String advice = "Run 'driftpost position set LAT,LON', or give the daemon --gpsd.";
      warning.addIf(state != State.PENDING, warnings, advice);
    } else {
      Warning.ZONE_KEY_MISSING.addIf(status.zoneKeyMissing() && state == State.ENROLLED, warnings);
    }
  }

  private static void addEnrollmentWarnings(ArrayNode warnings, NodeStatus status) {
    EnrollmentStatus enrollment = status.enrollment();
    Warning.SOFTWARE_OUTDATED.addIf(enrollment.softwareOutdated(), warnings);
    Warning.ENROLLMENT_USED.addIf(enrollment.acceptedCode() == CodeState.USED, warnings);
    Warning.ENROLLMENT_EXPIRED.addIf(enrollment.acceptedCode() == CodeState.EXPIRED, warnings);
    State state = enrollment.state();
    Warning exposure = status.adHocNetwork() ? Warning.AD_HOC_NETWORK : Warning.PRIVACY_OFF;
    String effect = "messages are encrypted, but it does not hide who writes to whom.";
    exposure.addIf(state == State.NOT_REQUIRED, warnings, effect);
    String join = "Run 'driftpost network join FILE'";
    Warning.NOT_ENROLLED.addIf(
        state == State.MISSING && status.role() == Role.PHONE, warnings, join);
    Warning.ENROLLMENT_PENDING.addIf(state == State.PENDING, warnings);
    Warning.ENROLLMENT_REVOKED.addIf(state == State.REVOKED, warnings, join);
    boolean moved = status.homeZone() >= 0 && enrollment.zone() != status.homeZone();
    Warning.ENROLLED_ELSEWHERE.addIf(enrollment.canEnrollOthers() && moved, warnings, join);
  }
}
