package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The receiving end of a {@link KeyChain}, with one {@link ReceiveWindow} per epoch. */
final class ReceiveChain {
  /** What a chain carries. The ordinal is stored, so new kinds go last. */
  enum Kind {
    /** Message 1 of the first handshake, under the invitation's secret. */
    INVITATION,
    /** Message 1 of a later handshake, under the channel's recovery key. */
    RECOVERY,
    /** Message 2 of a handshake, under the early secret. */
    REPLY,
    /** The initiator's packets before message 2, under the early secret. */
    EARLY,
    /** Packets under the keys of a completed handshake. */
    FINAL;

    boolean carriesMessages() {
      return this == EARLY || this == FINAL;
    }
  }

  private static final int UNLIMITED_EPOCH = 0xffff;

  final Channel channel;
  final Kind kind;
  final long sessionId;
  final KeyChain keys;
  private final List<ReceiveWindow> windows = new ArrayList<>(5);
  private int lastEpoch = UNLIMITED_EPOCH;

  ReceiveChain(Channel channel, Kind kind, long sessionId, KeyChain keys) {
    this.channel = channel;
    this.kind = kind;
    this.sessionId = sessionId;
    this.keys = keys;
  }

  /** Returns the window of {@code epoch}, or null if the chain has no key for it. */
  @Nullable ReceiveWindow getWindow(int epoch) {
    if (epoch < keys.getFirstEpoch() || epoch > lastEpoch) {
      return null;
    }
    for (int i = windows.size() - 1; i >= 0; i--) {
      if (windows.get(i).epoch == epoch) {
        return windows.get(i);
      }
    }
    ReceiveWindow window = new ReceiveWindow(this, epoch);
    windows.add(window);
    return window;
  }

  /** Records that the contact sends nothing on this chain after {@code epoch}. */
  void endAfter(int epoch) {
    lastEpoch = Math.min(lastEpoch, epoch);
  }

  boolean hasEnded() {
    return lastEpoch != UNLIMITED_EPOCH;
  }

  boolean endsBefore(int epoch) {
    return lastEpoch < epoch;
  }

  /** Returns whether the channel still holds this chain; a cached address can outlive it. */
  boolean isLive() {
    return channel.receiveChains.contains(this);
  }

  /** Erases the keys and windows before {@code epoch}; returns whether there were any keys. */
  boolean eraseBefore(int epoch) {
    windows.removeIf(window -> window.epoch < epoch);
    return keys.eraseBefore(epoch);
  }

  int getMaxEncodedBytes() {
    int bytes = 1 + 8 + KeyChain.ENCODED_BYTES + 2 + 2;
    for (ReceiveWindow window : windows) {
      bytes += window.getMaxEncodedBytes();
    }
    return bytes;
  }

  @SuppressWarnings("EnumOrdinal") // Kind documents that its order is stored.
  void encode(ByteBuffer output) {
    output.put((byte) kind.ordinal()).putLong(sessionId);
    keys.encode(output);
    output.putShort((short) lastEpoch);
    for (ReceiveWindow window : windows) {
      if (!window.isEmpty()) {
        output.putShort((short) window.epoch);
        window.encode(output);
      }
    }
    output.putShort((short) UNLIMITED_EPOCH);
  }

  @SuppressWarnings("EnumOrdinal")
  static ReceiveChain decode(ByteBuffer input, Channel channel) {
    Kind kind = Kind.values()[input.get()];
    ReceiveChain chain = new ReceiveChain(channel, kind, input.getLong(), KeyChain.decode(input));
    chain.lastEpoch = Fields.getUnsignedShort(input);
    int epoch;
    while ((epoch = Fields.getUnsignedShort(input)) != UNLIMITED_EPOCH) {
      ReceiveWindow window = new ReceiveWindow(chain, epoch);
      window.decode(input);
      chain.windows.add(window);
    }
    return chain;
  }
}
