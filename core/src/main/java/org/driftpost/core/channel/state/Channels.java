package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.ChannelFailureException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The node's channels and their records. A record's state word holds what a send changes, so that a
 * send does not rewrite the record: the latest address space of the send chain (32 bits), the
 * sequence numbers used since the record was written (11) and the space's count (21).
 */
public final class Channels {
  private static final int COUNT_BITS = 21;
  private static final int MAX_UNSAVED_SEQUENCES = (1 << (Integer.SIZE - COUNT_BITS)) - 1;

  /** Leaves space for a numeric suffix within both limits of a name. */
  private static final int MAX_SUFFIXED_NAME_BYTES = ContactNames.MAX_CHARACTERS - 8;

  public final DeviceReports reports;

  private final ChannelStore store;
  private final RandomSource random;
  private final NodeListener listener;
  private final List<Channel> all = new ArrayList<>();
  private final Map<String, Channel> byNameKey = new HashMap<>();

  /** Includes the removed channels, and is never iterated. */
  private final LongObjectHashMap<Channel> byId = new LongObjectHashMap<>();

  private final List<Channel> removed = new ArrayList<>(0);
  private final List<Channel> suspended = new ArrayList<>(0);

  /** The channels that may have something to deliver directly, the latest addition last. */
  public final List<Channel> active = new ArrayList<>();

  /** The channels that may have used addresses which their latest count markers do not state. */
  public final Set<Channel> markerCandidates = new LinkedHashSet<>();

  /** The channels for which {@link Channel#isMerging} may be true. */
  public final Set<Channel> mergeCandidates = new LinkedHashSet<>();

  private final ArrayDeque<Channel> rekeyed = new ArrayDeque<>(0);
  public int keyVersion;

  /** When the scheduler next scans the channels, and this node's zones at its last scan. */
  private long nextDueSeconds;

  private int scannedZones = Zones.UNKNOWN;

  /** Starts at random, so that a revision from before a restart is recognized as unknown. */
  public long revision;

  /** The changes before this revision cannot be listed. */
  private long oldestRevision;

  public Channels(ChannelStore store, RandomSource random, NodeListener listener) {
    this.store = store;
    this.random = random;
    this.listener = listener;
    // JSON numbers have 53 bits.
    revision = (random.nextLong() >>> 12) + 1;
    oldestRevision = revision;
    reports = new DeviceReports(store);
    store.forEach(RecordType.CHANNEL, this::load);
    markerCandidates.addAll(all);
    all.stream().filter(Channel::isMerging).forEach(mergeCandidates::add);
    for (Channel channel : all) {
      Channel introducer = channel.needsMigration ? find(channel.introducerName) : null;
      if (introducer != null) {
        channel.introducerId = introducer.id;
      }
    }
  }

  private void load(ByteBuffer input, int recordId) {
    Channel channel = ChannelCodec.decode(input);
    channel.recordId = recordId;
    channel.reporterId = reports.findReporterId(channel.session.peerStaticKey);
    long state = store.records.getState(recordId);
    SendChain chain = channel.session.sendChain;
    if (state != 0 && chain != null && !channel.needsMigration) {
      chain.setCount((int) (state >>> Integer.SIZE), (int) state & ((1 << COUNT_BITS) - 1));
      channel.sendOrder.lastSequence += (int) state >>> COUNT_BITS;
    }
    if (!channel.removed && channel.isContact() && find(channel.name) != null) {
      channel.name = selectUnusedName(channel.name);
    }
    index(channel);
  }

  private void index(Channel channel) {
    byId.put(channel.id, channel);
    if (channel.removed) {
      removed.add(channel);
    } else {
      all.add(channel);
      if (channel.isContact()) {
        byNameKey.put(ContactNames.getKey(channel.name), channel);
      }
    }
  }

  /** Returns every channel that is not removed. The caller must not change the list. */
  public List<Channel> getAll() {
    return all;
  }

  /** Returns the contacts and groups that are not removed. */
  public List<Channel> listContacts() {
    List<Channel> contacts = new ArrayList<>(all);
    contacts.removeIf(channel -> !channel.isContact());
    return contacts;
  }

  /** Returns the other channels with the device of {@code channel} that are not removed. */
  public List<Channel> listDuplicates(Channel channel) {
    byte[] key = channel.session.peerStaticKey;
    List<Channel> duplicates = new ArrayList<>(0);
    for (Channel other : all) {
      if (key != null && other.hasDevice(key) && !other.equals(channel)) {
        duplicates.add(other);
      }
    }
    return duplicates;
  }

  /** Returns whether the device is blocked, or was replaced, as that of any contact. */
  public boolean hasFormerDevice(byte[] staticKey) {
    long keyHash = Fields.hash64(staticKey);
    return Stream.concat(all.stream(), removed.stream())
        .anyMatch(
            other ->
                other.blocksDevice(staticKey)
                    || org.bouncycastle.util.Arrays.contains(other.replacedKeyHashes, keyHash));
  }

  /** As {@link #find(long)}, but the ID of a merged contact names its primary. */
  public @Nullable Channel findContact(long id) {
    Channel channel = byId.get(id);
    return channel != null && channel.primaryId != 0 ? findContact(channel.primaryId) : channel;
  }

  public List<Channel> getRemoved() {
    return removed;
  }

  public @Nullable Channel find(String name) {
    return byNameKey.get(ContactNames.getKey(name));
  }

  /** As {@link #find(String)}, but also finds a contact by its former name. */
  public @Nullable Channel findContact(String name) {
    Channel channel = find(name);
    String key = ContactNames.getKey(name);
    return channel != null || key.isEmpty()
        ? channel
        : all.stream()
            .filter(
                other -> other.formerNames.stream().map(ContactNames::getKey).anyMatch(key::equals))
            .findFirst()
            .orElse(null);
  }

  /** Also finds a removed channel. */
  public @Nullable Channel find(long id) {
    return byId.get(id);
  }

  public Channel get(String name) {
    Channel channel = findContact(name);
    if (channel == null) {
      throw new RefusedException("unknown_contact", "there is no contact named '" + name + "'");
    }
    return channel;
  }

  public Channel get(long id) {
    Channel channel = getIncludingRemoved(id);
    if (channel.removed) {
      throw new RefusedException("unknown_contact", "contact '" + channel.name + "' was removed");
    }
    return channel;
  }

  public Channel getIncludingRemoved(long id) {
    Channel channel = findContact(id);
    if (channel == null) {
      throw new RefusedException(
          "unknown_contact", "there is no contact with the ID " + Long.toHexString(id));
    }
    return channel;
  }

  /** Returns the channel of a stored message; a removed one, if its own record is gone. */
  Channel resolve(long id, String storedName) {
    Channel channel = byId.get(id);
    if (channel == null) {
      channel = new Channel(id, storedName);
      channel.removed = true;
      index(channel);
    } else if (channel.name.isEmpty()) {
      channel.name = storedName;
    }
    return channel;
  }

  /** Matches the contact with that name, or else the removed ones; every channel for null. */
  public Predicate<Channel> createNameFilter(@Nullable String name) {
    if (name == null) {
      return channel -> true;
    }
    Channel live = findContact(name);
    if (live != null) {
      return live::equals;
    }
    Set<Channel> matches = new HashSet<>(removed);
    String key = ContactNames.getKey(name);
    matches.removeIf(channel -> !ContactNames.getKey(channel.name).equals(key));
    return matches::contains;
  }

  /** Returns a channel that exists once it is saved. Refuses an invalid or used name. */
  public Channel create(String name) {
    return new Channel(random.nextLong() | 1, checkName(name, null));
  }

  /**
   * Returns an unlisted channel on which an invitation reconnects {@code contact}, and then gives
   * it {@code name}. Refuses an invalid name, or that of another contact.
   */
  public Channel createReconnection(Channel contact, String name) {
    Channel channel = new Channel(random.nextLong() | 1, checkName(name, contact));
    channel.primaryId = contact.id;
    channel.crossed = contact.session.state != Session.State.ESTABLISHED;
    return channel;
  }

  /** Lists a channel of {@link #createReconnection} as a contact of its own. The caller saves. */
  public void promoteReconnection(Channel reconnection) {
    String name = reconnection.name;
    reconnection.name = "";
    reconnection.primaryId = 0;
    rename(reconnection, findContact(name) == null ? name : selectUnusedName(name));
    markRekeyed(reconnection);
  }

  public void rename(Channel channel, String newName) {
    renameKeepingName(channel, newName);
    channel.formerNames.clear();
  }

  /** As {@link #rename}, but the names that programs may still use go on finding the contact. */
  public void renameKeepingName(Channel channel, String newName) {
    String name = checkName(newName, channel);
    byNameKey.remove(ContactNames.getKey(channel.name));
    if (!channel.name.isEmpty()) {
      channel.formerNames.add(channel.name);
    }
    channel.name = name;
    byNameKey.put(ContactNames.getKey(name), channel);
    releaseFormerName(name, 0);
  }

  /** Stages that {@code duplicate} is gone, and that its ID and names find {@code primary}. */
  public void merge(Channel duplicate, Channel primary) {
    if (duplicate.isContact()) {
      primary.formerNames.addAll(duplicate.formerNames);
      primary.formerNames.add(duplicate.name);
      save(primary);
    }
    duplicate.primaryId = duplicate.isContact() ? primary.id : 0;
    remove(duplicate, null, null);
    duplicate.name = "";
    save(duplicate);
    forget(duplicate);
  }

  /** A name that passes to another contact must not find its former holder again later. */
  private void releaseFormerName(String name, long exemptContactId) {
    String key = ContactNames.getKey(name);
    for (Channel other : all) {
      if (other.id != exemptContactId
          && other.formerNames.removeIf(former -> key.equals(ContactNames.getKey(former)))) {
        save(other);
      }
    }
  }

  /** Returns {@code name}, with a numeric suffix if it finds a contact, or is about to. */
  public String selectUnusedName(String name) {
    String candidate = name;
    for (int number = 2; isNameInUse(candidate); number++) {
      candidate = name + "-" + number;
      if (!ContactNames.isValid(candidate)) {
        candidate = ContactNames.truncate(name, MAX_SUFFIXED_NAME_BYTES) + "-" + number;
      }
    }
    return candidate;
  }

  private boolean isNameInUse(String name) {
    String key = ContactNames.getKey(name);
    return findContact(name) != null
        || all.stream()
            .anyMatch(other -> !other.isContact() && key.equals(ContactNames.getKey(other.name)));
  }

  private String checkName(String typedName, @Nullable Channel owner) {
    String name = ContactNames.normalize(typedName);
    if (!ContactNames.isValid(name)) {
      throw new RefusedException(
          "name_invalid",
          "a contact name must have 1 to "
              + ContactNames.MAX_CHARACTERS
              + " characters and no control characters");
    }
    Channel holder = find(name);
    if (holder != null && !holder.equals(owner)) {
      throw new RefusedException(
          "name_taken",
          "a contact named '"
              + holder.name
              + "' exists; use another name, or rename or remove that contact first");
    }
    return name;
  }

  /** Stages the whole record. The caller has reserved space for its growth. */
  public void save(Channel channel) {
    channel.session.checkInvariants();
    // Every change of the contact's key is saved before the channel sends.
    channel.reporterId = reports.findReporterId(channel.session.peerStaticKey);
    boolean isNew = channel.recordId < 0;
    byte[] body = Fields.encode(output -> ChannelCodec.encode(channel, output));
    channel.recordId = store.put(channel.recordId, RecordType.CHANNEL, body, 0);
    channel.sendOrder.savedSequence = channel.sendOrder.lastSequence;
    channel.needsMigration = false;
    if (isNew && !byId.containsKey(channel.id)) {
      releaseFormerName(channel.name, channel.primaryId);
      index(channel);
    }
  }

  /** Stages a change of nothing but the sequence number and the count of {@code space}. */
  public void saveSendCount(Channel channel, int space, int count) {
    long state = store.records.getState(channel.recordId);
    int unsavedCount = channel.sendOrder.lastSequence - channel.sendOrder.savedSequence;
    if ((state == 0 || (int) (state >>> Integer.SIZE) == space)
        && unsavedCount >= 0
        && unsavedCount <= MAX_UNSAVED_SEQUENCES
        && !channel.needsMigration) {
      store.records.setState(
          channel.recordId,
          (long) space << Integer.SIZE | (long) unsavedCount << COUNT_BITS | count);
    } else {
      save(channel);
    }
  }

  /**
   * Stages that the channel loses its keys, and keeps its ID, its name and {@code block}. The block
   * also covers the device of {@code offer}.
   */
  public void remove(Channel channel, @Nullable DeviceRestriction block, @Nullable Referral offer) {
    all.remove(channel);
    active.remove(channel);
    channel.active = false;
    byNameKey.remove(ContactNames.getKey(channel.name), channel);
    if (block != null && channel.hasDevice(block.staticKey())) {
      channel.forgetSession();
    } else {
      channel.forgetDevice();
    }
    channel.restriction = block;
    channel.referral = offer;
    channel.receiveOrder.hideMissingBefore(Long.MAX_VALUE);
    if (block == null) {
      channel.replacedKeyHashes = Fields.NO_LONGS;
      channel.deviceHistory.clear();
    }
    channel.formerNames.clear();
    channel.removed = true;
    removed.add(channel);
    try {
      save(channel);
    } catch (RefusedException storeIsFull) {
      // The messages keep the name that the contact had when they were stored.
      removeRecord(channel);
    }
    markRekeyed(channel);
  }

  /** Undoes {@link #remove}, with {@code defaultName} if the name is erased. The caller saves. */
  public void reinstate(Channel channel, String defaultName) {
    channel.name = selectUnusedName(channel.name.isEmpty() ? defaultName : channel.name);
    channel.removed = false;
    removed.remove(channel);
    index(channel);
    markRekeyed(channel);
  }

  /**
   * Stages that a removed channel, which no listed message refers to, is gone. A block, a group
   * that was left, or a further ID of a contact only disappears from the conversations.
   */
  public void forget(Channel channel) {
    assert channel.removed : "only a removed channel can be forgotten";
    Channel primary = findContact(channel.primaryId);
    if (channel.restriction == null
        && channel.group == null
        && (primary == null || (primary.removed && primary.restriction == null))) {
      removeRecord(channel);
      removed.remove(channel);
      byId.remove(channel.id);
    } else if (channel.revision <= oldestRevision) {
      return;
    }
    markChanged(channel);
    oldestRevision = revision;
  }

  private void removeRecord(Channel channel) {
    if (channel.recordId >= 0) {
      store.records.remove(channel.recordId);
      channel.recordId = -1;
    }
  }

  /**
   * Returns the result of {@code task}, or {@code fallback} if the channel is suspended. A bug in
   * the task may have left any state half changed, so it aborts the store as a crash would, and the
   * reloaded node suspends the channel.
   */
  public <T> T callIsolated(Channel channel, T fallback, Supplier<T> task) {
    try {
      return channel.suspended ? fallback : task.get();
    } catch (RefusedException | StorageException | ChannelFailureException e) {
      throw e;
    } catch (RuntimeException e) {
      channel.suspended = true;
      suspended.add(channel);
      store.records.abort(e);
      throw new ChannelFailureException(e);
    }
  }

  /** As {@link #callIsolated}, for a task without a result. */
  public void runIsolated(Channel channel, Runnable task) {
    callIsolated(
        channel,
        false,
        () -> {
          task.run();
          return true;
        });
  }

  /** The caller must not change the list. */
  public List<Channel> getSuspended() {
    return suspended;
  }

  /** Suspends the channels that were suspended before the node's reload. */
  public void copySuspensions(Channels previous) {
    for (Channel failed : previous.suspended) {
      Channel channel = find(failed.id);
      if (channel != null) {
        channel.suspended = true;
        suspended.add(channel);
      }
    }
  }

  /** Makes the tasks of the suspended channels due again. */
  public void resumeSuspended() {
    for (Channel channel : suspended) {
      channel.suspended = false;
      markRekeyed(channel);
      nextDueSeconds = 0;
    }
    suspended.clear();
  }

  /** Records a change that the owner can see. */
  public void markChanged(Channel channel) {
    channel.revision = ++revision;
    listener.onMessengerChanged();
  }

  public boolean canListChangesSince(long earlierRevision) {
    return earlierRevision >= oldestRevision && earlierRevision <= revision;
  }

  /** Records that a channel's chains changed, which outdates cached addresses. */
  public void markRekeyed(Channel channel) {
    keyVersion++;
    rekeyed.add(channel);
    markChanged(channel);
  }

  /** Removes and returns a channel whose chains have changed, or returns null. */
  public @Nullable Channel pollRekeyed() {
    return rekeyed.poll();
  }

  /** Records that {@code channel} has something for its contact, and a task at that time. */
  public void markActive(Channel channel, long dueSeconds) {
    if (channel.active) {
      active.remove(active.lastIndexOf(channel));
    }
    active.add(channel);
    channel.active = true;
    nextDueSeconds = Math.min(nextDueSeconds, dueSeconds);
  }

  /** Makes the scheduler examine the channel's pending messages at its next run. */
  public void requestResendScan(Channel channel) {
    channel.resendDueSeconds = 0;
    markActive(channel, 0);
  }

  public void setNextDueSeconds(long seconds) {
    nextDueSeconds = seconds;
  }

  public boolean isScanDue(long nowSeconds, int ownZones) {
    return nextDueSeconds <= nowSeconds || ownZones != scannedZones;
  }

  public void startScan(int ownZones, Predicate<Channel> hasWork) {
    scannedZones = ownZones;
    active.forEach(channel -> channel.active = hasWork.test(channel));
    active.removeIf(channel -> !channel.active);
  }
}
