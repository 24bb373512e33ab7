package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.jspecify.annotations.Nullable;

/**
 * The chains and the pending handshakes of an {@link OldSession}. Release 0.1.0 derived other
 * addresses, so none of its counts is kept.
 */
record OldChains(
    long sessionId,
    @Nullable OldSendChain sendChain,
    List<ReceiveChain> receiveChains,
    List<Handshake> handshakes,
    @Nullable OldSendChain recoverySendChain) {
  // The kinds of a chain and of a handshake.
  static final int INVITATION = 0;
  static final int RECOVERY = 1;
  static final int REPLY = 2;
  private static final int PAIR = 7;

  /** {@code windows} has the unchanged layout of the used addresses, with its end mark. */
  record ReceiveChain(
      int kind, long sessionId, int updateCount, KeyChain keys, int lastEpoch, byte[] windows) {
    private static final byte[] NO_WINDOWS = {-1, -1, -1, -1};
    private static final int HAS_DISTANT_GAP = 1 << 30;

    static ReceiveChain decode(ByteBuffer input, int version) {
      int kind = input.get();
      long sessionId = input.getLong();
      int updateCount = version > 1 ? Fields.getVarint(input) : 0;
      KeyChain keys = KeyChain.decode(input);
      int lastEpoch = Fields.getUnsignedShort(input);
      byte[] windows = OldFields.copyFields(input, () -> skipWindows(input));
      // Release 0.2.0 retired the addresses of the recovery chain, which resets use again.
      boolean keepsWindows = version > (kind == RECOVERY ? 2 : 1);
      return new ReceiveChain(
          kind, sessionId, updateCount, keys, lastEpoch, keepsWindows ? windows : NO_WINDOWS);
    }

    private static void skipWindows(ByteBuffer input) {
      while (input.getInt() != -1) {
        int word = input.getInt();
        Fields.getVariable(input);
        Fields.getInts(input, (word & HAS_DISTANT_GAP) != 0 ? 1 : 0);
      }
    }
  }

  /** Message 1, message 2 or a reset, with the secrets from which its sender continues. */
  record Handshake(int kind, long sessionId, OldSendChain chain, byte[] message, byte[] secrets) {
    static Handshake decode(ByteBuffer input, int version) {
      Handshake handshake =
          new Handshake(
              input.get(),
              input.getLong(),
              decodeSendChain(input, version),
              Fields.getVariable(input),
              Fields.getVariable(input));
      // The time and the number of its repeats.
      Fields.getBytes(input, version == 2 ? 9 : 5);
      return handshake;
    }
  }

  static final OldChains NONE = new OldChains(0, null, List.of(), List.of(), null);

  private static final int HAS_SEND_CHAIN = 4;
  private static final int HAS_RECOVERY_SEND_CHAIN = 16;

  /** The bits of a channel's state word that count the addresses of its latest address space. */
  static final int COUNT_BITS = 21;

  /** {@code version}, {@code flags} and {@code state} are those of the channel record. */
  static OldChains decode(ByteBuffer input, int version, int flags, long state) {
    long sessionId = (flags & HAS_SEND_CHAIN) != 0 ? input.getLong() : 0;
    OldSendChain sendChain = (flags & HAS_SEND_CHAIN) != 0 ? decodeSendChain(input, version) : null;
    if (sendChain != null && state != 0 && version > 1) {
      int space = (int) (state >>> Integer.SIZE);
      sendChain = sendChain.withCount(space, (int) state & ((1 << COUNT_BITS) - 1));
    }
    List<ReceiveChain> receiveChains =
        OldFields.getList(input.get(), () -> ReceiveChain.decode(input, version));
    // A device adds that chain by itself, and an invitation has none.
    receiveChains.removeIf(chain -> chain.kind() == PAIR);
    List<Handshake> handshakes =
        OldFields.getList(input.get(), () -> Handshake.decode(input, version));
    OldSendChain recoveryChain =
        (flags & HAS_RECOVERY_SEND_CHAIN) != 0 ? OldSendChain.decode(input) : null;
    for (Handshake handshake : handshakes) {
      recoveryChain = handshake.kind() == RECOVERY ? handshake.chain() : recoveryChain;
    }
    return new OldChains(
        sessionId, sendChain, receiveChains, handshakes, version > 2 ? recoveryChain : null);
  }

  private static OldSendChain decodeSendChain(ByteBuffer input, int version) {
    OldSendChain chain = OldSendChain.decode(input);
    return version > 1 ? chain : new OldSendChain(chain.keys(), Collections.emptyMap());
  }

  @Nullable Handshake findHandshake(int kind) {
    return handshakes.stream().filter(each -> each.kind() == kind).findFirst().orElse(null);
  }
}
