package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.Fields;

/** A Noise message or a reset that this node repeats until the contact proves that it arrived. */
public final class PendingHandshake {
  /** The kind of the contact's chain that the message arrives on. */
  public final ReceiveChain.Kind kind;

  public final long sessionId;
  public final SendChain chain;
  public final byte[] message;

  /** The inputs from which an initiator rebuilds its Noise state, or a reset's private key. */
  public final byte[] initiatorSecrets;

  long dueSeconds;
  int sendCount;

  /** The second of the ended session's last packet, in which this one seems stale. Not stored. */
  private long ambiguousSeconds;

  /** Not stored. */
  private int retractedCount;

  /** The drawn addresses of its latest send. Not stored. */
  private long[] addresses = Fields.NO_LONGS;

  public PendingHandshake(
      ReceiveChain.Kind kind,
      long sessionId,
      SendChain chain,
      byte[] message,
      byte[] initiatorSecrets) {
    this.kind = kind;
    this.sessionId = sessionId;
    this.chain = chain;
    this.message = message;
    this.initiatorSecrets = initiatorSecrets;
  }

  public int getSendCount() {
    return sendCount;
  }

  public long getDueSeconds() {
    return dueSeconds;
  }

  void encode(ByteBuffer output) {
    output.put((byte) kind.ordinal()).putLong(sessionId);
    chain.encode(output);
    Fields.putVariable(output, message);
    Fields.putVariable(output, initiatorSecrets);
    output.putInt((int) dueSeconds).put((byte) Math.min(sendCount, Byte.MAX_VALUE));
  }

  static PendingHandshake decode(ByteBuffer input) {
    PendingHandshake handshake =
        new PendingHandshake(
            ReceiveChain.Kind.values()[input.get()],
            input.getLong(),
            SendChain.decode(input),
            Fields.getVariable(input),
            Fields.getVariable(input));
    handshake.dueSeconds = Fields.getSeconds(input);
    handshake.sendCount = input.get();

    return handshake;
  }

  public void addAddress(long address) {
    addresses = Arrays.copyOf(addresses, addresses.length + 1);
    addresses[addresses.length - 1] = address;
  }

  public long[] takeAddresses() {
    long[] taken = addresses;
    addresses = Fields.NO_LONGS;
    return taken;
  }

  public void schedule(long seconds) {
    dueSeconds = seconds;
  }

  public void markAmbiguous(long seconds) {
    ambiguousSeconds = seconds;
  }

  public boolean isAmbiguousAt(long seconds) {
    return seconds == ambiguousSeconds;
  }

  /** Returns whether an earlier envelope was sealed, and has not brought an answer. */
  public boolean isRepeated() {
    return sendCount + retractedCount > 0;
  }

  public void countSend(long nextDueSeconds) {
    sendCount++;
    dueSeconds = nextDueSeconds;
  }

  /** Makes a reset whose envelope never left due now, unless it has tried all its addresses. */
  public boolean retractSend() {
    if (++retractedCount > 2 * SendChain.RECOVERY_INDEX_COUNT) {
      return false;
    }
    sendCount = Math.max(0, sendCount - 1);
    dueSeconds = 0;
    return true;
  }
}
