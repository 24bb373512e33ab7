package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ArrayNode;

/** A condition that needs the owner's attention. Its lower-case name is its code in the API. */
enum Warning {
  ALARMS_OPEN(
      "Alarms await an acknowledgment: %s. Run 'driftpost alarm list', and 'driftpost message acknowledge ID'."),
  ALARM_RECIPIENT_UNREACHABLE(
      "Your alarm may not reach %s. Run 'driftpost alarm recipients' to see why, and to choose others."),
  OUTBOX_FULL("The outbox is nearly full. New messages may be refused."),
  INBOX_FULL(
      "The inbox is %s%% full, and at 100%% new messages wait in the network until they expire."
          + " %s, or run 'driftpost settings --storage-bytes N'."),
  POSSIBLE_DUPLICATES(
      "%s messages may have been received before the restore. 'driftpost inbox' shows them, and"
          + " 'receive' and 'inbox --after' omit them without --include-possible-duplicates."),
  DISK_FULL("The disk is nearly full. Free some space."),
  STORAGE_DAMAGED("Part of the store was damaged, and its records are lost."),
  RECORDS_UNDECODABLE(
      "%s stored records cannot be decoded, and are not used. Check your contacts and messages."),
  CONTACT_SUSPENDED(
      "An internal error has suspended %s, which is retried every hour. Please report it with the log."),
  CLOCK_UNTRUSTED(
      "The clock is untrusted, so nothing is sent or delivered. Run 'driftpost clock set'."),
  CLOCK_DIFFERS("Nearby devices show another time. Check the clock."),
  RESTORED(
      "The data directory is a copy, or was damaged, so its latest changes may be missing. Your contacts are told which messages to send again."
          + " Your messages that were queued in the copy are unconfirmed, and wait for 'driftpost message resend'."),
  ZONE_UNKNOWN("The zone is unknown. %s"),
  POSITION_NEEDED(
      "Without a recent position, this phone only receives, carries, and delivers directly. %s"),
  ZONE_KEY_MISSING(
      "This phone is not enrolled in or next to this zone, so it cannot use the relays here. If you stay, ask a colleague for a code."),
  SOFTWARE_OUTDATED("The network uses a later version. Update Driftpost."),
  ENROLLMENT_USED(
      "Another phone has used the one-time code. Ask for a new one; if no colleague used it, tell the operator."),
  ENROLLMENT_EXPIRED("The one-time code expired unused. Ask for a new one."),
  AD_HOC_NETWORK("This is an ad hoc network: %s"),
  PRIVACY_OFF("This network has no enrollment: %s"),
  NOT_ENROLLED("This phone is not enrolled, so it carries nothing. %s with your village's code."),
  ENROLLMENT_PENDING("Enrollment is not complete. Stay near the phone that showed the code."),
  ENROLLMENT_REVOKED(
      "The operator has revoked this device's keys. A worker's phone gets new ones from its office. Otherwise: %s with a new code."),
  ENROLLED_ELSEWHERE("You seem to have moved to another zone. %s with your new village's code."),
  COURIER_SUGGESTED(
      "This phone often travels where it has no keys. As a courier it would carry messages there too, but relays could follow it."
          + " If you agree, ask the operator for a courier's code for this route: %s."),
  GATEWAY_REFUSED("The hubs refuse this gateway. Its code is revoked, or its key file differs."),
  GATEWAY_CODE_SHARED(
      "Another device uses this gateway's code, so both receive messages several times, at a cost in data. Give each its own code."),
  OFFICE_REVOKED("The operator has revoked this office. Its workers accept nothing from it."),
  CONTACT_NEEDS_DECISION("%s of your contacts need a decision. Run 'driftpost contact list'."),
  MESSAGES_REFUSED(
      "%s of your messages are missing on a recipient's device, which may have shown them earlier."
          + " Run 'driftpost message resend --all'.");

  private final String format;

  Warning(String format) {
    this.format = format;
  }

  void addIf(boolean condition, ArrayNode warnings, Object... arguments) {
    if (condition) {
      String message = String.format(format, arguments);
      warnings.addObject().put("code", JsonViews.formatName(this)).put("message", message);
    }
  }
}
