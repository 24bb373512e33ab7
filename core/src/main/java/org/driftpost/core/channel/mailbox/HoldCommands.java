package org.driftpost.core.channel.mailbox;

import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.ChannelStore;
import org.jspecify.annotations.Nullable;

/** The commands that change holds, as {@link Messenger} documents them. They only stage. */
public record HoldCommands(ChannelStore store, Cursors cursors, Inbox inbox, Outbox outbox) {
  public void holdMessage(String name, long listNumber) {
    if (findElement(inbox.getMessages(), listNumber) != null
        || findElement(outbox.getRows(), listNumber) != null) {
      cursors.addHold(name, listNumber);
      updateClaim(listNumber);
    }
  }

  public void releaseMessage(String name, long listNumber) {
    cursors.removeHold(name, listNumber);
    updateClaim(listNumber);
  }

  public void deleteCursor(String name) {
    // The cursor goes last, so that an interrupted deletion can be repeated.
    if (cursors.listCursors().containsKey(name)) {
      store.removeInParts(
          cursors.listHolds(name, 0, Integer.MAX_VALUE), number -> releaseMessage(name, number));
    }
    cursors.deleteCursor(name);
  }

  private void updateClaim(long listNumber) {
    InboxEntry entry = findElement(inbox.getMessages(), listNumber);
    if (entry != null) {
      inbox.handleHoldChanged(entry);
    }
  }

  private static <E extends NumberedList.Element> @Nullable E findElement(
      NumberedList<E> list, long listNumber) {
    List<E> page = list.selectPage(listNumber - 1, true, 1, element -> true);
    return page.isEmpty() || page.get(0).getListNumber() != listNumber ? null : page.get(0);
  }
}
