package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The node's static key, its incarnation, and the node-wide tasks that are pending. */
public final class Identity {
  private static final int VERSION = 1;
  private static final int RESTORE_PENDING = 1;

  /** A secret was dropped since old records were last erased from disk. */
  private static final int ERASURE_PENDING = 2;

  /** Something that the owner has deleted may still be on disk. */
  private static final int DELETION_PENDING = 4;

  private static final int FLAG_BITS = 16;

  private final ChannelStore store;
  private int recordId = -1;
  private byte[] privateKey = new byte[0];
  private byte @Nullable [] publicKey;
  private long incarnation;
  private long restoreSeconds;
  private int erasureRequestCount;

  /**
   * Loads the record. Without one, it stages {@code newKey}, and a restore unless {@code create}.
   */
  public Identity(ChannelStore store, boolean create, Supplier<byte[]> newKey) {
    this.store = store;
    store.forEach(RecordType.DEVICE_IDENTITY, this::decode);
    if (recordId < 0) {
      privateKey = newKey.get();
      saveBody();
      setFlag(RESTORE_PENDING, !create);
    }
  }

  /** Stages an identity that was kept elsewhere. Its first daily task erases dead records. */
  public static void insertRecord(
      ChannelStore store,
      byte[] privateKey,
      long incarnation,
      long restoreSeconds,
      boolean isRestorePending) {
    store.put(
        -1,
        RecordType.DEVICE_IDENTITY,
        encode(privateKey, incarnation, restoreSeconds),
        ERASURE_PENDING | (isRestorePending ? RESTORE_PENDING : 0));
  }

  public byte[] getPrivateKey() {
    return privateKey;
  }

  public byte[] getPublicKey() {
    if (publicKey == null) {
      publicKey = X25519.generatePublicKey(privateKey);
    }
    return publicKey;
  }

  /** Returns 0 until the first restore, and then one of the 48-bit {@link Generations}. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Returns when the latest restore took effect, or 0. */
  public long getRestoreSeconds() {
    return restoreSeconds;
  }

  /** Returns whether a restore awaits a trusted clock or free space. */
  public boolean isRestorePending() {
    return hasFlag(RESTORE_PENDING);
  }

  public void requestRestore() {
    setFlag(RESTORE_PENDING, true);
  }

  /** It is stored by {@link #finishRestore}, so a crash before that draws another. */
  public void startIncarnation(long nowSeconds, RandomSource random) {
    incarnation = Generations.drawNext(incarnation, nowSeconds, random);
    restoreSeconds = nowSeconds;
  }

  public void finishRestore() {
    saveBody();
    setFlag(RESTORE_PENDING, false);
  }

  /** Dates a restore back that a clock ahead has dated. Returns whether it staged a change. */
  public boolean handleClockCorrection(long nowSeconds) {
    if (restoreSeconds <= nowSeconds) {
      return false;
    }
    restoreSeconds = nowSeconds;
    store.records.tryPut(
        recordId, RecordType.DEVICE_IDENTITY, encode(privateKey, incarnation, restoreSeconds));
    return true;
  }

  public boolean isErasurePending() {
    return hasFlag(ERASURE_PENDING);
  }

  /** Makes the next daily task erase the replaced and removed records from disk. */
  public void requestErasure() {
    erasureRequestCount++;
    setFlag(ERASURE_PENDING, true);
  }

  /** Returns a number that changes with each {@link #requestErasure}. */
  public int getErasureRequestCount() {
    return erasureRequestCount;
  }

  /** Returns the epoch before which all keys are erased. */
  public int getErasedEpoch() {
    return (int) (store.records.getState(recordId) >>> FLAG_BITS);
  }

  public void finishErasure(int oldestEpoch) {
    long flags = store.records.getState(recordId) & (RESTORE_PENDING | DELETION_PENDING);
    store.records.setState(recordId, (long) oldestEpoch << FLAG_BITS | flags);
  }

  public boolean isDeletionPending() {
    return hasFlag(DELETION_PENDING);
  }

  public void setDeletionPending(boolean isPending) {
    setFlag(DELETION_PENDING, isPending);
  }

  private boolean hasFlag(int flag) {
    return (store.records.getState(recordId) & flag) != 0;
  }

  private void setFlag(int flag, boolean isSet) {
    long state = store.records.getState(recordId);
    store.records.setState(recordId, isSet ? state | flag : state & ~flag);
  }

  private void saveBody() {
    recordId =
        store.records.put(
            recordId, RecordType.DEVICE_IDENTITY, encode(privateKey, incarnation, restoreSeconds));
  }

  private static byte[] encode(byte[] privateKey, long incarnation, long restoreSeconds) {
    return Fields.encode(
        output ->
            output
                .put((byte) VERSION)
                .put(privateKey)
                .putLong(incarnation)
                .putInt((int) restoreSeconds));
  }

  private void decode(ByteBuffer input, int id) {
    Fields.getVersion(input, VERSION);
    privateKey = Fields.getBytes(input, Fields.KEY_BYTES);
    incarnation = input.getLong();
    restoreSeconds = Fields.getSeconds(input);
    recordId = id;
  }
}
