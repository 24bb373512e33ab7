package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.GroupProgress;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;

/** Seals a list's message once for each zone with members. Every method only stages. */
public record ListSender(ChannelContext context, Transmitter transmitter, ListOwner owner)
    implements ChannelService {
  /** In place of a session ID, which is 0 while an entry needs envelopes. */
  static final long SEALED = 1;

  /** Returns the ID of a message, which its recipients derive from the signed content. */
  static long computeMessageId(OutboxEntry entry, byte[] text) {
    return Fields.hash64(encodeContent(entry.channel.getGroup(), createPacket(entry, text)));
  }

  /** Returns what identifies a list's message. It does not change when it is sealed again. */
  static byte[] encodeContent(Group list, Packet packet) {
    ByteBuffer output = ByteBuffer.allocate(4 + 2 + 8 + 4 + 2 + 3 * 4 + packet.body.length);
    if (packet.kind != Packet.Kind.MESSAGE
        || packet.isRepeat
        || Generations.getSeconds(packet.stream) != 0) {
      // Without this prefix, a message that release 0.2.0 stored keeps its ID.
      output.putInt(~(int) list.id).put((byte) packet.kind.ordinal());
      output.put((byte) (packet.isRepeat ? 1 : 0)).putLong(packet.stream);
    }
    output.putInt((int) list.id).putShort((short) packet.stream).putInt(packet.sequence);
    output.putInt((int) packet.createdSeconds).putInt((int) packet.expirySeconds).put(packet.body);
    return Fields.toArray(output);
  }

  /** The signature also covers the address, so that a member cannot use up later addresses. */
  static byte[] computeSignedDigest(byte[] content, int keyId, int epoch, int index) {
    return Kdf.derive(
        content, "driftpost list message", Pack.intToBigEndian(new int[] {keyId, epoch, index}));
  }

  /**
   * Replaces the entry's envelopes. It gets none if a member has joined since it was written, who
   * could open them, or if the signed packet exceeds an envelope. A recipient that no envelope
   * covers gets a copy on its own channel.
   */
  void seal(OutboxEntry entry) {
    Channel channel = entry.channel;
    Group list = channel.getGroup();
    GroupProgress progress = entry.getProgress();
    store().commitIfStagingIsFull();
    store().requireSpace(getStagedBytes(channel));

    outbox().forgetEnvelopes(entry);
    boolean hasLaterMember = false;
    for (int index = 0; index < list.members.size(); index++) {
      progress.uncover(index, entry.hasAnyFlag(OutboxEntry.LEFT));
      hasLaterMember |= list.members.get(index).isActive() && !progress.isRecipient(index);
    }
    byte[] text = entry.readText(store());
    // The signature, as release 0.3.0 verifies it, cannot cover the origin of a resend.
    if (!hasLaterMember && entry.origin == null) {
      sendEnvelopes(entry, text, owner.requireKey(channel));
    }
    entry.getTransmission().markSealed(SEALED, clock().getNowSeconds(), 0);
    outbox().save(entry, text);
    list.save(store(), channel);
    channels().markChanged(channel);
  }

  int getStagedBytes(Channel channel) {
    Group list = channel.getGroup();
    int[] indexes = IntStream.range(0, list.members.size()).toArray();
    return list.getMaxEncodedBytes(0)
        + list.members.size() * (Integer.BYTES + 1)
        + (2 + listZones(list, indexes).length)
            * (RecordStore.getRecordBytes(Envelope.MAX_BYTES) + Transmission.ENVELOPE_BYTES);
  }

  private void sendEnvelopes(OutboxEntry entry, byte[] text, SendChain chain) {
    Group list = entry.channel.getGroup();
    chain.eraseBefore(Epochs.getOldestLiveEpoch(clock().getConfirmedSeconds()));
    int epoch = chain.getEpoch(clock().getNowSeconds());
    int[] covered =
        Arrays.stream(entry.getProgress().listOutstanding())
            .filter(
                index ->
                    list.members.get(index).deviceHash != 0
                        && list.members.get(index).firstEpoch <= epoch
                        && !needsProofOfAge(entry, list.members.get(index)))
            .toArray();
    Packet packet = createPacket(entry, text);
    // A placeholder of the signature's length, for the size check.
    packet.signature = new byte[Ed25519.SIGNATURE_BYTES];
    if (covered.length == 0 || !Transmitter.fitsEnvelope(packet)) {
      return;
    }
    Arrays.stream(covered).forEach(entry.getProgress()::cover);
    // One count serves all zones.
    int index = chain.getCount(AddressSpace.pack(epoch, 0));
    chain.setCount(AddressSpace.pack(epoch, 0), index + 1);
    packet.signature =
        Ed25519.sign(
            list.signatureKey,
            computeSignedDigest(encodeContent(list, packet), list.keyId, epoch, index));
    for (int zone : listZones(list, covered)) {
      transmitter.sendListPacket(entry, packet, chain.keys, epoch, zone, index);
      chain.getMarkerSchedule(AddressSpace.pack(epoch, 0)).addListZone(zone);
    }
  }

  /** Only a copy can tell a member that has just restored a backup that the message is new. */
  private boolean needsProofOfAge(OutboxEntry entry, GroupMember member) {
    Channel contact = channels().find(member.contactId);
    return contact != null
        && contact.session.recovery.peerInstance != 0
        && contact.session.recovery.mayPrecedeRestore(entry.createdSeconds);
  }

  private int[] listZones(Group list, int[] indexes) {
    List<Channel> contacts = new ArrayList<>();
    for (int index : indexes) {
      Channel contact = channels().find(list.members.get(index).contactId);
      if (contact != null) {
        contacts.add(contact);
      }
    }
    return zones().getDestinations(contacts);
  }

  private static Packet createPacket(OutboxEntry entry, byte[] text) {
    Packet packet =
        new Packet(entry.hasAnyFlag(OutboxEntry.NOTICE) ? Packet.Kind.NOTICE : Packet.Kind.MESSAGE);
    packet.stream = entry.stream;
    packet.isRepeat = entry.repeat;
    packet.sequence = entry.sequence;
    packet.createdSeconds = entry.createdSeconds;
    packet.sealedSeconds = packet.createdSeconds;
    packet.expirySeconds = entry.expirySeconds;
    packet.body = text;
    return packet;
  }
}
