package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.LongLongHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** What the reconciler must look at again, and what has changed for the owner. */
public final class Changes {
  /** One thing that can be due to one device. */
  public record ItemKey(long deviceId, long itemId) {}

  private final NodeListener listener;
  private final DueSet contacts = new DueSet();
  private final DueSet groups = new DueSet();
  private final DueSet lists = new DueSet();
  private final DueSet deviceStatuses = new DueSet();
  private final DueSet devices = new DueSet();
  private final Set<ItemKey> items = new LinkedHashSet<>(0);

  /** By conversation. Never iterated. */
  private final LongLongHashMap revisions = new LongLongHashMap(0);

  /** Starts at random, so that a revision from before a restart is recognized as unknown. */
  private long revision;

  /** The changes before this revision cannot be listed. */
  private long oldestRevision;

  public Changes(RandomSource random, NodeListener listener) {
    this.listener = listener;
    // JSON numbers have 53 bits.
    revision = (random.nextLong() >>> 12) + 1;
    oldestRevision = revision;
  }

  public void markContact(long contactId) {
    contacts.mark(contactId);
  }

  public void markContactAt(long contactId, long seconds) {
    contacts.markAt(contactId, seconds);
  }

  public void markGroup(long groupId) {
    groups.mark(groupId);
  }

  public void markGroupAt(long groupId, long seconds) {
    groups.markAt(groupId, seconds);
  }

  /** Records that the next sealing must look at an own list's messages, key and holders. */
  public void markList(long groupId) {
    lists.mark(groupId);
  }

  public void markListAt(long groupId, long seconds) {
    lists.markAt(groupId, seconds);
  }

  /** Records that the device's need for keys, or any item that is due to it, may have changed. */
  public void markDevice(long deviceId) {

    devices.mark(deviceId);
  }

  public void markDeviceAt(long deviceId, long seconds) {
    devices.markAt(deviceId, seconds);
  }

  /** Records a change of the device's keys, incarnation, zones, block, problem or silence. */
  public void markDeviceStatus(long deviceId) {
    deviceStatuses.mark(deviceId);

    devices.mark(deviceId);
  }

  /** As {@link #markDevice} for one item, at a cost that is independent of the others. */
  public void markItem(long deviceId, long itemId) {
    items.add(new ItemKey(deviceId, itemId));
  }

  /** Records a change that the owner can see. */
  public void markConversation(long conversationId) {
    revisions.put(conversationId, ++revision);

    listener.onMessengerChanged();
  }

  /** Records that a conversation is no longer listed, so that clients list all of them again. */
  public void markConversationRemoved(long conversationId) {
    markConversation(conversationId);
    revisions.remove(conversationId);
    oldestRevision = revision;
  }

  /** Records a change that the owner can see in any conversation. */
  public void markAllConversations() {
    oldestRevision = ++revision;
    listener.onMessengerChanged();
  }

  public long getRevision() {
    return revision;
  }

  /** Returns the revision of the conversation's latest change since the start, or 0. */
  public long getRevision(long conversationId) {
    return revisions.get(conversationId);
  }

  public boolean canListChangesSince(long earlierRevision) {
    return earlierRevision >= oldestRevision && earlierRevision <= revision;
  }

  public long pollContact(long nowSeconds) {
    return contacts.poll(nowSeconds);
  }

  public long pollGroup(long nowSeconds) {
    return groups.poll(nowSeconds);
  }

  public long pollList(long nowSeconds) {
    return lists.poll(nowSeconds);
  }

  public long pollDeviceStatus() {
    return deviceStatuses.poll(0);
  }

  public long pollDevice(long nowSeconds) {
    return devices.poll(nowSeconds);
  }

  public @Nullable ItemKey pollItem() {
    if (items.isEmpty()) {
      return null;
    }
    ItemKey first = items.iterator().next();
    items.remove(first);
    return first;
  }
}
