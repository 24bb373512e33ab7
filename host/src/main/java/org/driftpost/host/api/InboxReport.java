package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.channel.api.InboxStatus;

/** The inbox's part of the status, which {@code receive} also reads by itself. */
record InboxReport(InboxStatus status) {
  ObjectNode toJson() {
    return Json.createObject()
        .put("used_percent", getUsedPercent())
        .put("possible_duplicate_count", status.possibleDuplicateCount())
        .put("open_alarm_count", status.openAlarmCount())
        .put("blocking_cursor", status.blockingCursor().isEmpty() ? null : status.blockingCursor());
  }

  ObjectNode toJsonWithWarnings() {
    ObjectNode report = toJson();
    addWarnings(report.putArray("warnings"));
    return report;
  }

  void addWarnings(ArrayNode warnings) {
    Warning.ALARMS_OPEN.addIf(status.openAlarmCount() > 0, warnings, status.openAlarmCount());
    String cursor = status.blockingCursor();
    String advice =
        cursor.isEmpty()
            ? "Receive, mark as read or delete some"
            : "Advance or delete the cursor '" + cursor + "'";
    Warning.INBOX_FULL.addIf(status.needsWarning(), warnings, getUsedPercent(), advice);
    int duplicateCount = status.possibleDuplicateCount();
    Warning.POSSIBLE_DUPLICATES.addIf(duplicateCount > 0, warnings, duplicateCount);
  }

  private long getUsedPercent() {
    return Math.min(100, (long) (100 * status.usedShare()));
  }
}
