package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The node's channels and their records. A record's state word holds the latest address space and
 * count of the send chain, so that a send does not rewrite the record.
 */
final class Channels {
  static final int MAX_NAME_BYTES = 64;

  private final Services services;
  private final List<Channel> all = new ArrayList<>();
  private final Map<String, Channel> byName = new HashMap<>();

  /** The channels that may have something to deliver directly, the latest addition last. */
  final List<Channel> active = new ArrayList<>();

  private int keyVersion;
  private long nextDueSeconds;

  Channels(Services services) {
    this.services = services;
    RecordStore store = services.store();
    store.forEach(
        RecordType.CHANNEL,
        (recordId, buffer, offset, length) -> {
          Channel channel = ChannelCodec.decode(buffer, offset, length);
          channel.recordId = recordId;
          long state = store.getState(recordId);
          if (state != 0 && channel.sendChain != null) {
            channel.sendChain.setCount((int) (state >>> Integer.SIZE), (int) state);
          }
          all.add(channel);
          byName.put(channel.name, channel);
        });
  }

  /** Returns every channel. The caller must not change the list. */
  List<Channel> getAll() {
    return all;
  }

  Map<Long, Channel> indexById() {
    Map<Long, Channel> byId = new HashMap<>();
    all.forEach(channel -> byId.put(channel.id, channel));
    return byId;
  }

  @Nullable Channel find(String name) {
    return byName.get(name);
  }

  Channel get(String name) {
    Channel channel = byName.get(name);
    if (channel == null) {
      throw new RefusedException("there is no contact named '" + name + "'");
    }
    return channel;
  }

  static boolean isValidName(String name) {
    return !name.trim().isEmpty()
        && name.getBytes(UTF_8).length <= MAX_NAME_BYTES
        && UTF_8.newEncoder().canEncode(name)
        && name.chars().noneMatch(Character::isISOControl);
  }

  /** Returns a channel that exists once it is saved. Refuses an invalid or used name. */
  Channel create(String name) {
    if (!isValidName(name)) {
      throw new RefusedException(
          "a contact name must have 1 to " + MAX_NAME_BYTES + " bytes and no control characters");
    }
    if (byName.containsKey(name)) {
      throw new RefusedException(
          "a contact named '" + name + "' exists; use another name, or replace the contact first");
    }
    Channel channel = new Channel(services.random().nextLong(), name);
    channel.announcedZones = services.getOwnZones();
    return channel;
  }

  /** Stages the whole record. The caller has reserved space for its growth. */
  void save(Channel channel) {
    RecordStore store = services.store();
    byte[] body = ChannelCodec.encode(channel);
    if (channel.recordId < 0) {
      channel.recordId = store.insert(RecordType.CHANNEL, body, 0, body.length, 0);
      all.add(channel);
      byName.put(channel.name, channel);
    } else {
      store.replace(channel.recordId, body);
      if (store.getState(channel.recordId) != 0) {
        store.setState(channel.recordId, 0);
      }
    }
  }

  /** Stages a change of nothing but the send chain's count for {@code space}. */
  void saveSendCount(Channel channel, int space, int count) {
    long state = services.store().getState(channel.recordId);
    if (state == 0 || (int) (state >>> Integer.SIZE) == space) {
      services.store().setState(channel.recordId, (long) space << Integer.SIZE | count);
    } else {
      save(channel);
    }
  }

  void remove(Channel channel) {
    services.store().remove(channel.recordId);
    all.remove(channel);
    active.remove(channel);
    byName.remove(channel.name);
    channel.clearKeys();
    markRekeyed();
  }

  /** Records that a channel's chains changed, which outdates cached addresses. */
  void markRekeyed() {
    keyVersion++;
    services.listener().onMessengerChanged();
  }

  int getKeyVersion() {
    return keyVersion;
  }

  /** Records that {@code channel} has something for its contact, and a task at that time. */
  void markActive(Channel channel, long dueSeconds) {
    if (channel.active) {
      active.remove(active.lastIndexOf(channel));
    }
    active.add(channel);
    channel.active = true;
    nextDueSeconds = Math.min(nextDueSeconds, dueSeconds);
  }

  long getNextDueSeconds() {
    return nextDueSeconds;
  }

  void setNextDueSeconds(long seconds) {
    nextDueSeconds = seconds;
  }
}
