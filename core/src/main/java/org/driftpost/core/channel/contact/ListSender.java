package org.driftpost.core.channel.contact;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.state.ZoneResolver;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Seals a list's message once for each zone with members, under a key that only the current members
 * have. Every method only stages.
 */
public final class ListSender {
  /** In place of a session ID, which is 0 while an entry needs envelopes. */
  private static final long SEALED = 1;

  private final ChannelStore store;
  private final NodeClock clock;
  private final RandomSource random;
  private final ZoneResolver zones;
  private final Channels channels;
  private final Outbox outbox;
  private final Transmitter transmitter;

  public ListSender(
      ChannelStore store,
      NodeClock clock,
      RandomSource random,
      ZoneResolver zones,
      Channels channels,
      Outbox outbox,
      Transmitter transmitter) {
    this.store = store;
    this.clock = clock;
    this.random = random;
    this.zones = zones;
    this.channels = channels;
    this.outbox = outbox;
    this.transmitter = transmitter;
  }

  /** Identifies the device of a contact; 0 if it must not be given a key now. */
  static int computeDeviceHash(@Nullable Channel contact) {
    return contact == null || contact.session.rootKey == null || !contact.isOpen()
        ? 0
        : (int) Fields.hash64(contact.session.rootKey) | 1;
  }

  /** Stores and seals a new entry of an owned list, or refuses. */
  long send(OutboxEntry entry, byte[] text, int ttlSeconds) {
    Channel channel = entry.channel;
    distributeKey(channel);
    outbox.requireSpace(1, text.length);
    store.requireSpace(getStagedBytes(channel));
    entry.setLifetime(clock.getWallSeconds(), clock.getWallSeconds() + ttlSeconds);
    do {
      channel.sendOrder.assignNext(entry);
      entry.messageId =
          Fields.hash64(GroupNotices.encodeContent(channel.getGroup(), createPacket(entry, text)));
    } while (!outbox.isIdAvailable(entry.messageId));
    seal(entry, text);
    return entry.messageId;
  }

  /** Seals the pending messages whose envelopes were erased; returns false if space is lacking. */
  boolean resealPending(Channel channel) {
    channel.pendingMessages.removeIf(entry -> !outbox.isPending(entry));
    for (OutboxEntry entry : channel.pendingMessages) {
      if (entry.getTransmission().sessionId == 0 || channel.getGroup().sendChain == null) {
        if (!store.reserveSpace(getStagedBytes(channel))) {
          return false;
        }
        if (channel.getGroup().sendChain == null) {
          outbox.withdrawEnvelopes(channel);
        }
        distributeKey(channel);
        if (!store.reserveSpace(getStagedBytes(channel))) {
          return false;
        }
        seal(entry, entry.readText(store));
      }
    }
    return true;
  }

  /**
   * Replaces the key if a device that has it is no longer a member's, and sends it to each member
   * that may lack it. Notices that find no space are tried again with the next message.
   */
  void distributeKey(Channel channel) {
    Group list = channel.getGroup();
    if (list.sendChain == null
        || list.members.stream()
            .anyMatch(
                member ->
                    member.deviceHash != 0
                        && member.deviceHash
                            != computeDeviceHash(channels.find(member.contactId)))) {
      store.requireSpace(list.getMaxEncodedBytes());
      list.sendChain =
          new SendChain(
              KeyChain.createRatcheted(
                  random.nextBytes(Fields.KEY_BYTES),
                  "driftpost list",
                  Epochs.getEpoch(clock.getConfirmedSeconds()) - 1));
      list.keyId = random.nextInt(Integer.MAX_VALUE);
      list.members.forEach(member -> member.deviceHash = 0);
    }
    List<Channel> recipients = selectKeyRecipients(list);
    if (recipients.isEmpty()) {
      return;
    }
    SendChain chain = list.sendChain;
    byte[] body =
        GroupNotices.encodeListKey(
            channel,
            chain,
            chain.getEpoch(clock.getNowSeconds()),
            Ed25519.generatePublicKey(list.signatureKey));
    // The record must name each device before that device can have the key.
    store.requireSpace(list.getMaxEncodedBytes());
    recipients.forEach(
        recipient -> {
          Group.Member member = list.members.get(list.findMember(recipient.id));
          member.deviceHash = computeDeviceHash(recipient);
          member.keySentSeconds = 0;
        });
    list.save(store, channel);
    for (Channel recipient : recipients) {
      store.commitIfStagingIsFull();
      if (!outbox.reserveSpace(2, body.length + Messenger.MAX_MESSAGE_BYTES)) {
        break;
      }
      OutboxEntry notice = OutboxEntry.createNotice(recipient);
      notice.getTransmission().groupLink = new Transmission.GroupLink(channel.id, 0, list.keyId);
      transmitter.submit(notice, body, Envelope.MAX_TTL_SECONDS);
      list.members.get(list.findMember(recipient.id)).keySentSeconds = clock.getNowSeconds();
    }
  }

  private List<Channel> selectKeyRecipients(Group list) {
    List<Channel> recipients = new ArrayList<>();
    for (Group.Member member : list.members) {
      Channel contact = channels.find(member.contactId);
      if (contact == null || computeDeviceHash(contact) == 0) {
        continue;
      }
      // A member that restored a backup may have lost a key that it had confirmed.
      boolean restored =
          member.keySentSeconds == Epochs.NEVER
              && contact.session.restores.peerRestoreNoticeSeconds >= list.keyIssuedSeconds
              && contact.session.restores.peerRestoreNoticeSeconds != 0;
      if (member.deviceHash == 0
          || restored
          || member.keySentSeconds + Envelope.MAX_TTL_SECONDS <= clock.getNowSeconds()) {
        recipients.add(contact);
      }
    }
    list.keyIssuedSeconds = clock.getNowSeconds();
    return recipients;
  }

  private void seal(OutboxEntry entry, byte[] text) {
    Channel channel = entry.channel;
    Group list = channel.getGroup();
    SendChain chain = Objects.requireNonNull(list.sendChain, "the list has no key");
    chain.eraseBefore(Epochs.getOldestLiveEpoch(clock.getConfirmedSeconds()));
    int epoch = chain.getEpoch(clock.getNowSeconds());
    // Every zone gets every message, so one count serves them all.
    int index = chain.getCount(AddressSpace.pack(epoch, 0));
    chain.setCount(AddressSpace.pack(epoch, 0), index + 1);
    Packet packet = createPacket(entry, text);
    packet.signature =
        Ed25519.sign(
            list.signatureKey,
            GroupNotices.computeSignedDigest(
                GroupNotices.encodeContent(list, packet), list.keyId, epoch, index));
    outbox.forgetEnvelopes(entry);
    for (int zone : listZones(list).toArray()) {
      outbox.addListEnvelope(
          entry,
          transmitter.sendListPacket(entry.messageId, packet, chain.keys, epoch, zone, index));
    }
    entry.getTransmission().sessionId = SEALED;
    outbox.save(entry, text);
    channels.save(channel);
    list.save(store, channel);
    channels.markChanged(channel);
  }

  /** Returns one zone for each address space in which a member receives. */
  private IntArrayList listZones(Group list) {
    IntArrayList destinations = new IntArrayList();
    BitSet spaceZones = new BitSet();
    for (Channel member : list.listMembers(channels)) {
      for (int zone : zones.getDestinations(member)) {
        if (zone != Zones.NONE && !spaceZones.get(zones.getSpaceZone(zone))) {
          spaceZones.set(zones.getSpaceZone(zone));
          destinations.add(zone);
        }
      }
    }
    return destinations;
  }

  private int getStagedBytes(Channel channel) {
    Group list = channel.getGroup();
    return list.getMaxEncodedBytes()
        + (1 + listZones(list).size())
            * (RecordStore.getRecordBytes(Envelope.MAX_BYTES) + Transmission.ENVELOPE_BYTES);
  }

  private static Packet createPacket(OutboxEntry entry, byte[] text) {
    Packet packet = new Packet(Packet.Kind.MESSAGE);
    packet.stream = entry.stream;
    packet.sequence = entry.sequence;
    packet.createdSeconds = entry.getCreatedSeconds();
    packet.sealedSeconds = packet.createdSeconds;
    packet.expirySeconds = entry.getExpirySeconds();
    packet.body = text;
    return packet;
  }
}
