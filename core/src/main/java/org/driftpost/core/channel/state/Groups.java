package org.driftpost.core.channel.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The channels that are groups, removed ones included, and when they next need a scan. */
public final class Groups {
  private final List<Channel> all;
  private boolean scanRequested = true;
  private int scannedKeyVersion;
  private long scanSeconds;
  private int scanIntervalSeconds;

  public Groups(ChannelStore store, Channels channels) {
    all = Group.loadAll(store, channels);
  }

  /** The caller must not change the list. */
  public List<Channel> getAll() {
    return all;
  }

  public void add(Channel channel) {
    all.add(channel);
  }

  /** Returns the group that {@code contact} means by {@code id}, or null. */
  public @Nullable Channel find(long id, Channel contact) {
    Channel found = null;
    for (Channel channel : all) {
      Group group = channel.getGroup();
      if (group.id == id && group.ownerId == contact.id) {
        return channel;
      }
      if (group.id == id && (group.isOwned() || !group.announceOnly)) {
        found = channel;
      }
    }
    return found;
  }

  public boolean hasTeam(long id) {
    return all.stream().anyMatch(channel -> channel.isTeam() && channel.getGroup().id == id);
  }

  /** Records that {@code contact} has a notice. A crash before the next scan only repeats it. */
  public void confirmNotice(Channel contact, Transmission.GroupLink link) {
    Channel channel = find(link.id(), contact);
    if (channel != null) {
      for (GroupMember member : channel.getGroup().members) {
        if (member.contactId == contact.id) {
          member.removeDueItems(item -> item == link.item());
          // A team's reply waits for earlier receipts, as do the notices to a silent member.
          scanRequested |= channel.isTeam() && member.getDueItems().length > 0;
        }
      }
    }
  }

  public void requestScan() {
    scanRequested = true;
  }

  /** Returns whether a request, a new key or the time makes a scan due. */
  public boolean takeDueScan(int keyVersion, long nowSeconds) {
    boolean requested = scanRequested || keyVersion != scannedKeyVersion;
    scanRequested = false;
    return requested || Math.abs(nowSeconds - scanSeconds) >= scanIntervalSeconds;
  }

  public void finishScan(int keyVersion, long nowSeconds, int intervalSeconds) {
    scannedKeyVersion = keyVersion;
    scanSeconds = nowSeconds;
    scanIntervalSeconds = intervalSeconds;
  }
}
