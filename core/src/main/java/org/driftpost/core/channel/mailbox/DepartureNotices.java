package org.driftpost.core.channel.mailbox;

import java.util.List;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/**
 * Tells a phone that an office has deleted its row, so that it warns of its alarm recipients. The
 * office erases the channel's keys with that, so the notice is sealed once and is never due.
 */
record DepartureNotices(Changes changes, Directory directory, MailboxState state)
    implements Traffic {
  private static final byte CODE = 3;

  /** Returns the notice for a device whose keys are about to be erased, or null. */
  byte @Nullable [] findNotice(long deviceId) {
    return directory.isDepartedWorker(deviceId) ? new byte[] {CODE} : null;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != CODE) {
      return null;
    }
    if (directory.isOffice(device.getId())) {
      state.setRowDeleted(device.getId(), packet.sealedSeconds());
      changes.markAllConversations();
    }
    return Outcome.APPLIED;
  }

  @Override
  public void collectDue(Device device, List<Item> due) {}

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    return null;
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    throw new IllegalStateException("no departure notice is due, but item is " + item);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    return false;
  }
}
