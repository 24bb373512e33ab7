package org.driftpost.core.channel.list;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The key, its holders and the shared envelopes of one own list, with their records. */
final class OwnedList {
  private static final int VERSION = 1;

  private final ChannelStore store;
  private final long groupId;
  private final Map<Long, KeyHolder> holders = new LinkedHashMap<>();
  private final Map<Long, SharedEnvelopes> envelopes = new LinkedHashMap<>();

  /** Never iterated. */
  private final LongObjectHashMap<SharedEnvelopes> byAddress = new LongObjectHashMap<>(0);

  /** The sealed messages with an answer since the last pass. Not stored. */
  private final LongHashSet answeredIds = new LongHashSet(0);

  /** Null from a holder's departure until the next message. */
  private @Nullable ListKey key;

  /** That of the latest key which this instance has removed. Not stored. */
  private long removedVersion;

  private byte[] publicSignatureKey = new byte[0];
  private int keyRecordId = -1;

  OwnedList(ChannelStore store, long groupId) {
    this.store = store;
    this.groupId = groupId;
  }

  /** Adds each stored record to the list that {@code byGroupId} returns for it. */
  static void load(ChannelStore store, LongFunction<OwnedList> byGroupId) {
    store.forEach(
        RecordType.LIST_KEY,
        (input, recordId) -> {
          OwnedList list = readOwner(input, byGroupId);
          list.key = ListKey.decode(input);
          list.keyRecordId = recordId;
        });
    store.forEach(
        RecordType.LIST_ENVELOPES,
        (input, recordId) -> {
          OwnedList list = readOwner(input, byGroupId);
          SharedEnvelopes loaded = SharedEnvelopes.decode(recordId, input);
          list.index(loaded);
        });
    store.forEach(
        RecordType.LIST_KEY_HOLDER,
        (input, recordId) -> readOwner(input, byGroupId).loadHolder(input, recordId));
  }

  private static OwnedList readOwner(ByteBuffer input, LongFunction<OwnedList> byGroupId) {
    Fields.getVersion(input, VERSION);
    return byGroupId.apply(input.getLong());
  }

  private void loadHolder(ByteBuffer input, int recordId) {
    long deviceId = input.getLong();
    holders.put(
        deviceId,
        new KeyHolder(
            recordId,
            deviceId,
            input.getInt(),
            Fields.getLongVarint(input),
            Fields.getVarint(input),
            Fields.getVarint(input),
            Fields.getLongVarint(input)));
  }

  long getGroupId() {
    return groupId;
  }

  boolean isEmpty() {
    return key == null && holders.isEmpty() && envelopes.isEmpty();
  }

  @Nullable ListKey getKey() {
    return key;
  }

  /** Stages {@code newKey}, or a change of its counts. The caller has reserved space. */
  void saveKey(ListKey newKey) {
    keyRecordId = store.put(keyRecordId, RecordType.LIST_KEY, encode(newKey::encode), 0);
    publicSignatureKey = newKey.equals(key) ? publicSignatureKey : new byte[0];
    key = newKey;
  }

  void removeKey() {
    if (key != null) {
      store.records.remove(keyRecordId);
      removedVersion = key.version();
    }
    key = null;
    keyRecordId = -1;
  }

  long getRemovedVersion() {
    return removedVersion;
  }

  @Nullable KeyHolder findHolder(long deviceId) {
    return holders.get(deviceId);
  }

  List<KeyHolder> listHolders() {
    return new ArrayList<>(holders.values());
  }

  /**
   * Stages that {@code device}, which is no holder, gets the present key from {@code firstEpoch}
   * on.
   */
  KeyHolder putHolder(Device device, int firstEpoch, int startSequence, long membershipPosition) {
    int mark = device.computeSessionMark();
    long version = Objects.requireNonNull(key).version();
    byte[] body =
        encode(
            output ->
                Fields.putVarints(
                    output.putLong(device.getId()).putInt(mark),
                    version,
                    firstEpoch,
                    startSequence,
                    membershipPosition));
    int recordId = store.put(-1, RecordType.LIST_KEY_HOLDER, body, 0);
    KeyHolder holder =
        new KeyHolder(
            recordId, device.getId(), mark, version, firstEpoch, startSequence, membershipPosition);
    holders.put(device.getId(), holder);
    return holder;
  }

  void removeHolder(KeyHolder holder) {
    store.records.remove(holder.recordId());
    holders.remove(holder.deviceId());
  }

  boolean hasAcknowledged(KeyHolder holder) {
    return key != null && store.records.getState(holder.recordId()) == key.version();
  }

  /** Returns the highest key version that {@code holder} is known to have been given. */
  long getLatestVersion(KeyHolder holder) {
    return Math.max(holder.firstVersion(), store.records.getState(holder.recordId()));
  }

  void markAcknowledged(KeyHolder holder) {
    store.records.setState(holder.recordId(), Objects.requireNonNull(key).version());
  }

  /** Returns the notice that is due to {@code device}, or null. */
  byte @Nullable [] findDueNotice(Device device) {
    KeyHolder holder = holders.get(device.getId());
    if (key == null || holder == null || hasAcknowledged(holder) || !holder.isCurrent(device)) {
      return null;
    }
    if (publicSignatureKey.length == 0) {
      publicSignatureKey = Ed25519.generatePublicKey(key.signatureKey());
    }
    KeyChain keys = key.chain().keys;
    int firstEpoch = holder.firstVersion() == key.version() ? holder.firstEpoch() : 0;
    return new KeyNotice(
            key.version(),
            key.bindHash(),
            publicSignatureKey,
            key.stream(),
            holder.startSequence(),
            holder.membershipPosition(),
            keys.copyFrom(Math.max(firstEpoch, keys.getFirstEpoch())),
            holder.sessionMark())
        .encode();
  }

  @Nullable SharedEnvelopes findEnvelopes(long itemId) {
    return envelopes.get(itemId);
  }

  List<SharedEnvelopes> listEnvelopes() {
    return new ArrayList<>(envelopes.values());
  }

  void addEnvelopes(SharedEnvelopes added) {
    int recordId = store.put(-1, RecordType.LIST_ENVELOPES, encode(added::encode), 0);
    index(added.withRecordId(recordId));
  }

  private void index(SharedEnvelopes shared) {
    envelopes.put(shared.itemId(), shared);
    shared.envelopes().forEach(envelope -> byAddress.put(envelope.address(), shared));
  }

  @Nullable SharedEnvelopes findByAddress(long address) {
    return byAddress.get(address);
  }

  void removeEnvelopes(SharedEnvelopes removed) {
    store.records.remove(removed.recordId());
    envelopes.remove(removed.itemId());
    answeredIds.remove(removed.itemId());

    removed.envelopes().forEach(envelope -> byAddress.remove(envelope.address()));
  }

  /** Records an answer to a sealed message, and returns false if none has {@code shortId}. */
  boolean markAnswered(int shortId) {
    for (long itemId : envelopes.keySet()) {
      if ((int) itemId == shortId) {
        answeredIds.add(itemId);
        return true;
      }
    }
    return false;
  }

  boolean takeAnswered(long itemId) {
    return answeredIds.remove(itemId);
  }

  boolean hasLeft(SharedEnvelopes shared) {
    return store.records.getState(shared.recordId()) % 2 != 0;
  }

  void markLeft(SharedEnvelopes shared) {
    store.records.setState(shared.recordId(), store.records.getState(shared.recordId()) | 1);
  }

  /** Returns the time up to which their timeouts have taken effect. It is in the state word. */
  long getTimedOutSeconds(SharedEnvelopes shared) {
    return store.records.getState(shared.recordId()) >>> 1;
  }

  void markTimedOut(SharedEnvelopes shared, long seconds) {
    store.records.setState(shared.recordId(), seconds << 1 | (hasLeft(shared) ? 1 : 0));
  }

  private byte[] encode(Consumer<ByteBuffer> content) {
    return Fields.encode(output -> content.accept(output.put((byte) VERSION).putLong(groupId)));
  }
}
