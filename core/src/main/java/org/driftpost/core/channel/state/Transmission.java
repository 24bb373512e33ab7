package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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

  /** The address of one envelope, as the values from which its vaccine also derives. */
  public record Address(int space, long secret) {
    public long computeValue() {
      return space == LIST_SPACE ? secret : AddressSpace.computeAddress(space, secret);
    }
  }

  public @Nullable GroupLink groupLink;

  /** Oldest first. */
  public final List<Address> addresses = new ArrayList<>(0);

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

  /** The acknowledgments that count as sent once the latest envelopes have left. Not stored. */
  public List<InboxEntry> carriedReceipts = Collections.emptyList();

  /** The envelopes with {@link #carriedReceipts} that have yet to leave. Not stored. */
  private final List<Address> unsentAddresses = new ArrayList<>(0);

  /** Returns a transmission without envelopes, which still knows whether it comes from the disk. */
  public Transmission restart() {
    Transmission next = new Transmission();
    next.loaded = loaded;
    return next;
  }

  void encode(ByteBuffer output) {
    output.put((byte) (groupLink == null ? 0 : 1));
    if (groupLink != null) {
      output.putLong(groupLink.id()).putInt(groupLink.isCopy() ? 1 : 0).putInt(groupLink.item());
    }
    output.putLong(sessionId).putInt((int) sealedSeconds).putInt(zones);
    long instance = Integer.toUnsignedLong(recipientInstance);
    Fields.putVarints(output, chainNumber, index, timeoutCount, instance, addresses.size());
    addresses.forEach(address -> output.putInt(address.space()).putLong(address.secret()));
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
      addresses.add(new Address(input.getInt(), input.getLong()));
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

  public void setCarriedReceipts(List<InboxEntry> receipts) {
    carriedReceipts = receipts;
  }

  /** Records that the last {@code count} of {@link #addresses} hold {@link #carriedReceipts}. */
  public void awaitLatestEnvelopes(int count) {
    unsentAddresses.clear();
    if (!carriedReceipts.isEmpty()) {
      unsentAddresses.addAll(addresses.subList(addresses.size() - count, addresses.size()));
    }
  }

  /**
   * Returns whether {@code address} was the last envelope with {@link #carriedReceipts} to leave.
   */
  public boolean markEnvelopeSent(long address) {
    return unsentAddresses.removeIf(unsent -> unsent.computeValue() == address)
        && unsentAddresses.isEmpty();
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
