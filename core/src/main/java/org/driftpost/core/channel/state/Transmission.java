package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/** The envelopes of a message that may still be delivered. */
public final class Transmission {
  /** More than re-sends to two zones need. An older envelope is withdrawn and forgotten. */
  public static final int MAX_ENVELOPE_COUNT = 8;

  public static final int ENVELOPE_BYTES = 4 + 8;

  /** In place of an address space: the envelope is a list's, and its secret is its address. */
  public static final int LIST_SPACE = -1;

  /**
   * What an unlisted entry does for a group.
   *
   * @param isCopy whether it is one member's copy of the message {@code id}, and not the notice
   *     {@code item} of the group whose wire ID is {@code id}
   */
  public record GroupLink(long id, boolean isCopy, int item) {}

  public @Nullable GroupLink groupLink;

  /** For each envelope, oldest first, its address space and its secret. */
  private long[] envelopes = Fields.NO_LONGS;

  // The latest envelope. The session ID is 0 while there is none that the contact can open.
  public long sessionId;
  public int chainNumber;
  public long sealedSeconds;
  public int zones;
  public int index;

  public int timeoutCount;

  /** The contact's instance when the first copy left, or 0 if that is not known. */
  public int recipientInstance;

  /** Whether it comes from the disk, whose flag for a copy that has left may lag. Not stored. */
  public boolean loaded;

  public int getEnvelopeCount() {
    return envelopes.length / 2;
  }

  /** Returns a transmission without envelopes, which still knows whether it comes from the disk. */
  public Transmission restart() {
    Transmission next = new Transmission();
    next.loaded = loaded;
    return next;
  }

  public int getSpace(int envelope) {
    return (int) envelopes[2 * envelope];
  }

  public long computeAddress(int envelope) {
    long secret = envelopes[2 * envelope + 1];
    return getSpace(envelope) == LIST_SPACE
        ? secret
        : AddressSpace.computeAddress(getSpace(envelope), secret);
  }

  public byte[] createVaccine(int envelope) {
    return AddressSpace.createVaccine(getSpace(envelope), envelopes[2 * envelope + 1]);
  }

  public void addEnvelope(int space, long secret) {
    envelopes = Arrays.copyOf(envelopes, envelopes.length + 2);
    envelopes[envelopes.length - 2] = space;
    envelopes[envelopes.length - 1] = secret;
  }

  public void removeOldestEnvelope() {
    envelopes = Arrays.copyOfRange(envelopes, 2, envelopes.length);
  }

  int getMaxEncodedBytes() {
    return 1 + 16 + 16 + 5 * Fields.MAX_VARINT_BYTES + getEnvelopeCount() * ENVELOPE_BYTES;
  }

  void encode(ByteBuffer output) {
    output.put((byte) (groupLink == null ? 0 : 1));
    if (groupLink != null) {
      output.putLong(groupLink.id()).putInt(groupLink.isCopy() ? 1 : 0).putInt(groupLink.item());
    }
    output.putLong(sessionId).putInt((int) sealedSeconds).putInt(zones);
    Fields.putVarints(
        output, chainNumber, index, timeoutCount, recipientInstance, getEnvelopeCount());
    for (int envelope = 0; envelope < getEnvelopeCount(); envelope++) {
      output.putInt(getSpace(envelope)).putLong(envelopes[2 * envelope + 1]);
    }
  }

  void decode(ByteBuffer input) {
    groupLink =
        input.get() == 0
            ? null
            : new GroupLink(input.getLong(), input.getInt() != 0, input.getInt());
    sessionId = input.getLong();
    sealedSeconds = Fields.getSeconds(input);
    zones = input.getInt();
    chainNumber = Fields.getVarint(input);
    index = Fields.getVarint(input);
    timeoutCount = Fields.getVarint(input);
    recipientInstance = Fields.getVarint(input);
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      addEnvelope(input.getInt(), input.getLong());
    }
  }

  public void markSealed(long id, long nowSeconds, int destinationZones) {
    sessionId = id;
    sealedSeconds = nowSeconds;
    zones = destinationZones;
  }

  public void setLatestAddress(int sendChainNumber, int addressIndex) {
    chainNumber = sendChainNumber;
    index = addressIndex;
  }

  public void addTimeouts(int count) {
    timeoutCount += count;
  }

  public void setSessionId(long sessionId) {
    this.sessionId = sessionId;
  }

  public void setGroupLink(GroupLink groupLink) {
    this.groupLink = groupLink;
  }

  public void setRecipientInstance(int instance) {
    recipientInstance = instance;
  }
}
