package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.jspecify.annotations.Nullable;

/** The receiving end of a {@link KeyChain}, with one window for each {@link AddressSpace}. */
public final class ReceiveChain {
  /** What a chain carries. The ordinal is stored, so new kinds go last. */
  public enum Kind {
    /** Message 1 of the first handshake, under the invitation's secret. */
    INVITATION,
    /** Resets, under the session's root key. */
    RECOVERY,
    /** Message 2 of a handshake, under the early secret. */
    REPLY,
    /** The initiator's packets before message 2, under the early secret. */
    EARLY,
    /** Packets under the keys of a completed handshake. */
    FINAL,
    /** The inviter's report that its invitation is used, under the invitation's secret. */
    REJECTION,
    /** The signed messages of an announcement list, under a key that all its members have. */
    LIST,

    /** Message 1 of a new first handshake, under a secret from the two static keys. */
    PAIR,

    /** The static key of the device that has used an invitation, for a restored inviter. */
    HOLDER_KEY;

    /** Returns false if a second device may listen too, and needs its own copy. */
    public boolean hasVaccines() {
      return this != INVITATION && this != RECOVERY && this != LIST && this != PAIR;
    }

    /** Returns whether the chain outlives every handshake. */
    public boolean isPermanent() {
      return this == RECOVERY || this == PAIR;
    }

    public boolean carriesMessages() {
      return this == EARLY || this == FINAL;
    }
  }

  private static final int UNLIMITED_EPOCH = 0xffff;
  private static final int END_OF_WINDOWS = -1;

  Channel channel;
  public final Kind kind;
  public final long sessionId;

  /** The key updates since the handshake {@link #sessionId}. */
  public final int updateCount;

  public final KeyChain keys;
  final ArrayList<ReceiveWindow> windows = new ArrayList<>(0);
  int lastEpoch = UNLIMITED_EPOCH;
  private int rankingNumber;

  // What the handshake of a chain of messages has stated about its sender.
  private long senderIncarnation;
  private long defaultStream;

  /** Whether an earlier incarnation of this node has had its keys, or could derive them. */
  private boolean isFromBackup;

  ReceiveChain(Channel channel, Kind kind, long sessionId, int updateCount, KeyChain keys) {
    this.updateCount = updateCount;
    this.channel = channel;
    this.kind = kind;
    this.sessionId = sessionId;
    this.keys = keys;
  }

  public Channel getChannel() {
    return channel;
  }

  public long getSenderIncarnation() {
    return senderIncarnation;
  }

  public long getDefaultStream() {
    return defaultStream;
  }

  public void setSender(long incarnation, long stream) {
    senderIncarnation = incarnation;
    defaultStream = stream;
  }

  public boolean isFromBackup() {
    return isFromBackup;
  }

  public void markFromBackup() {
    isFromBackup = true;
  }

  /** Returns the window of an address space, or null if the chain has no key for {@code epoch}. */
  public @Nullable ReceiveWindow getWindow(int epoch, int zone) {
    int space = AddressSpace.pack(epoch, zone);
    if (epoch < keys.getFirstEpoch() || epoch > lastEpoch) {
      return null;
    }
    for (int i = windows.size() - 1; i >= 0; i--) {
      if (windows.get(i).space == space) {
        return windows.get(i);
      }
    }
    return addWindow(space);
  }

  /** Returns the window of {@code space}, or null if the chain or that epoch has ended. */
  public @Nullable ReceiveWindow findLiveWindow(int space) {
    return isLive() ? getWindow(AddressSpace.getEpoch(space), AddressSpace.getZone(space)) : null;
  }

  /** Frees the windows that hold only cached values. {@link #getWindow} creates them again. */
  public void dropIdleWindows() {
    windows.removeIf(ReceiveWindow::isIdle);
    windows.trimToSize();
  }

  private ReceiveWindow addWindow(int space) {
    ReceiveWindow window = new ReceiveWindow(this, space);
    windows.add(window);
    return window;
  }

  /** Returns how many envelopes the contact is known to have sent to one zone in {@code epoch}. */
  public int getMaxKnownCount(int epoch) {
    int count = 0;
    for (ReceiveWindow window : windows) {
      count = Math.max(count, window.getEpoch() == epoch ? window.knownCount : 0);
    }
    return count;
  }

  /** Records that the contact sends nothing on this chain after {@code epoch}. */
  public void endAfter(int epoch) {
    lastEpoch = Math.min(lastEpoch, epoch);
  }

  /** Returns false if the chain is already part of the address ranking {@code number}. */
  public boolean enterRanking(int number) {
    boolean isNew = rankingNumber != number;
    rankingNumber = number;
    return isNew;
  }

  /** Makes the chain's addresses be ranked anew when its channel is next marked as rekeyed. */
  public void leaveRanking() {
    rankingNumber = 0;
  }

  /**
   * Returns the epoch that the contact sends in during {@code epoch}. A chain that was created
   * under a date that was too late stays in its first epoch until that date.
   */
  public int getSendingEpoch(int epoch) {
    return Math.max(epoch, keys.getFirstEpoch());
  }

  public boolean hasEnded() {
    return lastEpoch != UNLIMITED_EPOCH;
  }

  /** Returns whether the channel still holds this chain; a cached address can outlive it. */
  boolean isLive() {
    return channel.getSession().receiveChains.contains(this);
  }

  /** Erases the windows before {@code epoch}, and their keys; returns whether it erased a key. */
  boolean eraseBefore(int epoch, boolean keepsKeys) {
    windows.removeIf(window -> window.getEpoch() < epoch);
    return !keepsKeys && keys.eraseBefore(epoch);
  }

  void encode(ByteBuffer output) {
    output.put((byte) kind.ordinal()).putLong(sessionId);
    Fields.putVarint(output, updateCount);
    keys.encode(output);
    Fields.putVarints(output, lastEpoch, senderIncarnation, defaultStream, isFromBackup ? 1 : 0);
    windows.forEach(window -> window.encode(output));
    output.putInt(END_OF_WINDOWS);
  }

  static ReceiveChain decode(ByteBuffer input, Channel channel) {
    Kind kind = Kind.values()[input.get()];
    long sessionId = input.getLong();
    int updateCount = Fields.getVarint(input);
    ReceiveChain chain =
        new ReceiveChain(channel, kind, sessionId, updateCount, KeyChain.decode(input));
    chain.lastEpoch = Fields.getVarint(input);
    chain.setSender(Fields.getLongVarint(input), Fields.getLongVarint(input));
    chain.isFromBackup = Fields.getVarint(input) != 0;
    for (int space = input.getInt(); space != END_OF_WINDOWS; space = input.getInt()) {
      chain.addWindow(space).decode(input);
    }
    return chain;
  }
}
