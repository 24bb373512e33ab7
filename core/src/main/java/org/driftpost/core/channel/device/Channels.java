package org.driftpost.core.channel.device;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.DueSet;
import org.driftpost.core.channel.state.Suspensions;
import org.driftpost.core.channel.wire.Fields;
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
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final int MAX_UNSAVED_SEQUENCES = (1 << (Integer.SIZE - COUNT_BITS)) - 1;

  private final ChannelStore store;
  private final Changes changes;
  private final Suspensions suspensions;
  private final Map<Long, Channel> byId = new LinkedHashMap<>();

  /** The channels that have receive chains. */
  private final Set<Channel> listening = new LinkedHashSet<>();

  /** The channels that may have something to deliver directly, the latest addition last. */
  private final Set<Channel> active = new LinkedHashSet<>();

  private final Set<Channel> markerCandidates = new LinkedHashSet<>();
  private final DueSet timers = new DueSet();
  private final ArrayDeque<Channel> rekeyed = new ArrayDeque<>(0);
  private int keyVersion;
  private ToIntFunction<Channel> workerTagLookup = channel -> 0;

  /** Loads the devices and the invitations. */
  public Channels(ChannelStore store, Changes changes, Suspensions suspensions) {
    this.store = store;
    this.changes = changes;
    this.suspensions = suspensions;
    store.forEach(RecordType.DEVICE, (input, id) -> addLoaded(Device.decode(input), id));
    store.forEach(
        RecordType.INVITATION,
        (input, id) -> {
          PendingInvitation invitation = PendingInvitation.decode(input);
          addLoaded(invitation, id);
          byte[] inviterKey = invitation.getSession().peerStaticKey;
          if (inviterKey != null && find(invitation.deviceId) == null) {
            // Damage has taken that record. The restore that follows draws a stream, and saves it.
            index(new Device(inviterKey, false, new SendStream(0, 0, 0)));
          }
          if (find(invitation.deviceId) instanceof Device device) {
            invitation.setDevice(device);
          }
        });
  }

  /** Adds a channel that was decoded from the record {@code recordId}. */
  public void addLoaded(Channel channel, int recordId) {
    channel.recordId = recordId;
    if (channel.getSession().sendChain != null) {
      markerCandidates.add(channel);
    }
    long state = store.records.getState(recordId);
    SendChain chain = channel.getSession().sendChain;
    if (chain != null && (state & COUNT_MASK) != 0) {
      chain.setCount((int) (state >>> Integer.SIZE), (int) state & COUNT_MASK);
    }
    if (channel instanceof Device device) {
      device.getSendStream().skip((int) state >>> COUNT_BITS);
    }
    index(channel);
  }

  private void index(Channel channel) {
    byId.put(channel.getId(), channel);
    if (channel.getSession().receiveChains.isEmpty()) {
      listening.remove(channel);
    } else {
      listening.add(channel);
    }
  }

  /** Returns the copy of this node's static private key that a session holds, or else a new key. */
  public byte[] recoverPrivateKey(RandomSource random) {
    return listening.stream()
        .map(channel -> channel.getSession().staticPrivateKey)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> random.nextBytes(Fields.KEY_BYTES));
  }

  public @Nullable Channel find(long id) {
    return byId.get(id);
  }

  public <T extends Channel> List<T> list(Class<T> type) {
    return byId.values().stream()
        .filter(type::isInstance)
        .map(type::cast)
        .collect(Collectors.toList());
  }

  /** Returns a view of the channels that have receive chains. */
  public Collection<Channel> getListening() {
    return Collections.unmodifiableSet(listening);
  }

  /** Returns whether packets may pass in either direction. */
  public boolean isOpen(Channel channel) {
    return !channel.getSession().isStopped()
        && !(channel instanceof Device device && device.isPaused)
        && !suspensions.isSuspended(channel.getId());
  }

  /** Stages the whole record. The caller has reserved space for its growth. */
  public void save(Channel channel) {
    channel.getSession().checkInvariants();
    byte[] body = Fields.encode(channel::encode);
    channel.recordId = store.put(channel.recordId, channel.getRecordType(), body, 0);
    if (channel instanceof Device device) {
      device.savedSequence = device.getSendStream().getLastSequence();
    }
    index(channel);
  }

  /** Returns the size of the records of those {@code channels} that have not been removed. */
  public long sumRecordBytes(Collection<Channel> channels) {
    return channels.stream()
        .filter(channel -> channel.recordId >= 0)
        .mapToLong(channel -> store.getRecordBytes(channel.recordId))
        .sum();
  }

  /** As {@link #save}, unless the channel has been removed. */
  public void saveIfStored(Channel channel) {
    if (channel.recordId >= 0) {
      save(channel);
    }
  }

  /** Stages a change of nothing but the send chain's count of {@code space}. */
  public void saveSendCount(Channel channel, int space, int count) {
    long state = store.records.getState(channel.recordId);
    if ((state & COUNT_MASK) == 0 || (int) (state >>> Integer.SIZE) == space) {
      long sequenceBits = Integer.toUnsignedLong((int) state & ~COUNT_MASK);
      store.records.setState(channel.recordId, (long) space << Integer.SIZE | sequenceBits | count);
    } else {
      save(channel);
    }
  }

  /** Stages a change of nothing but the last sequence number of the device's stream. */
  void saveSequence(Device device) {
    int unsavedCount = device.getSendStream().getLastSequence() - device.savedSequence;
    if (unsavedCount >= 0 && unsavedCount <= MAX_UNSAVED_SEQUENCES) {
      long otherBits = ~((long) MAX_UNSAVED_SEQUENCES << COUNT_BITS);
      long state = store.records.getState(device.recordId);
      store.records.setState(
          device.recordId, (state & otherBits) | (long) unsavedCount << COUNT_BITS);
    } else {
      save(device);
    }
  }

  /** Stages that the channel and its keys are gone. */
  public void remove(Channel channel) {
    if (channel.recordId >= 0) {
      store.records.remove(channel.recordId);
    }
    channel.recordId = -1;
    channel.forgetSession();
    byId.remove(channel.getId());
    listening.remove(channel);
    active.remove(channel);
    markRekeyed(channel);
  }

  /** As {@link #remove} for many channels. It may commit in between. */
  void removeInParts(List<Device> devices) {
    store.removeInParts(devices, this::remove);
  }

  /** Records that a channel's chains changed, which outdates cached addresses and envelopes. */
  public void markRekeyed(Channel channel) {
    keyVersion++;
    rekeyed.add(channel);
    timers.mark(channel.getId());
    markStatus(channel);
  }

  /** Records a change that the packages above can see. */
  /** {@code lookup} returns the tag of the row that an office gives the channel's peer, or 0. */
  public void setWorkerTagLookup(ToIntFunction<Channel> lookup) {
    workerTagLookup = lookup;
  }

  int findWorkerTag(Channel channel) {
    return workerTagLookup.applyAsInt(channel);
  }

  public void markStatus(Channel channel) {
    Device device = channel.findDevice();
    if (device != null) {
      changes.markDeviceStatus(device.getId());
    }
    if (channel instanceof PendingInvitation invitation) {
      changes.markContact(invitation.getContactId());
    }
  }

  /** Records that the peer was heard. The caller saves the channel. */
  public void markAnswered(Channel channel, long nowSeconds) {
    if (channel.isUnansweredSince(nowSeconds - Device.SILENCE_SECONDS)) {
      markStatus(channel);
    }
    channel.markAnswered();
  }

  /**
   * As {@link #markAnswered}, for a caller that does not save the channel. The daily tasks do,
   * which is early enough unless the record would soon show the peer as silent.
   */
  public void saveAnswered(Channel channel, long nowSeconds) {
    boolean isLate = channel.isUnansweredSince(nowSeconds - Device.SILENCE_SECONDS / 2);
    markAnswered(channel, nowSeconds);
    if (isLate && store.canRewrite()) {
      saveIfStored(channel);
    }
  }

  /** Returns a number that changes with each {@link #markRekeyed}. */
  public int getKeyVersion() {
    return keyVersion;
  }

  /** Removes and returns a channel whose chains have changed, or returns null. */
  public @Nullable Channel pollRekeyed() {
    return rekeyed.poll();
  }

  /** Records that {@code channel} has something for its peer, and a task at that time. */
  public void markActive(Channel channel, long dueSeconds) {
    active.remove(channel);
    active.add(channel);
    schedule(channel, dueSeconds);
  }

  public boolean isActive(Channel channel) {
    return active.contains(channel);
  }

  /** Unlike {@link #markActive}, it keeps the position of a channel that is active already. */
  public void setActive(Channel channel, boolean isActive) {
    if (isActive) {
      active.add(channel);
    } else {
      active.remove(channel);
    }
  }

  public List<Channel> listActive() {
    return new ArrayList<>(active);
  }

  /** Makes the scheduler examine the channel at {@code dueSeconds}, or earlier. */
  public void schedule(Channel channel, long dueSeconds) {
    timers.markAt(channel.getId(), dueSeconds);
  }

  /** Removes and returns channels that the scheduler must examine by {@code limitSeconds}. */
  public List<Channel> pollScheduled(long limitSeconds, int maxCount) {
    List<Channel> due = new ArrayList<>(0);
    while (due.size() < maxCount && timers.isDue(limitSeconds)) {
      Channel channel = find(timers.poll(limitSeconds));
      if (channel != null) {
        due.add(channel);
      }
    }
    return due;
  }

  /** Records that the channel may have used addresses which its latest markers do not state. */
  public void addMarkerCandidate(Channel channel) {
    markerCandidates.add(channel);
  }

  public void removeMarkerCandidates(Predicate<Channel> isCurrent) {
    markerCandidates.removeIf(isCurrent);
  }

  /** Runs {@code task} so that a bug in it suspends only this channel. */
  public <T> T callIsolated(Channel channel, T fallback, Supplier<T> task) {
    return suspensions.callIsolated(channel.getId(), fallback, task);
  }
}
