package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;

/**
 * Something that is due to a device until its {@link Traffic} says otherwise.
 *
 * @param id unique for the device across all traffic; its low 32 bits are acknowledged
 * @param revision another one withdraws the envelopes and seals new ones
 * @param endSeconds when it becomes useless, or {@link Epochs#NEVER}
 */
public record Item(long id, int revision, long endSeconds, Kind kind) {
  /** Selects an item's routing, and its claim on the store. The ordinal is stored. */
  public enum Kind {
    /** Its outbox has reserved the space. */
    MESSAGE,
    /** As a message, and flooded as well. */
    URGENT_MESSAGE,
    /** One member's copy of a list's message. Copies and notices have a share of the store. */
    LIST_COPY,
    /** A device that has been silent for a week, and has no message due, gets one at a time. */
    NOTICE,
    /** A notice that cuts a device off. It is never throttled, and may exceed the share. */
    EXCLUSION,
    /** As an exclusion, and it may use the store's reserve for alarms. */
    ALARM_ACKNOWLEDGMENT;

    public boolean isMessage() {
      return this == MESSAGE || this == URGENT_MESSAGE || this == LIST_COPY;
    }

    /** Returns whether the ordinary share limits it. */
    boolean isPostponable() {
      return this == LIST_COPY || this == NOTICE;
    }

    boolean mayUseAlarmReserve() {
      return this == URGENT_MESSAGE || this == ALARM_ACKNOWLEDGMENT;
    }
  }

  /** Returns a notice that is repeated for as long as it is due. */
  public static Item createNotice(byte[] body, Kind kind) {
    return new Item(Packet.computeNoticeId(body), 0, Epochs.NEVER, kind);
  }
}
