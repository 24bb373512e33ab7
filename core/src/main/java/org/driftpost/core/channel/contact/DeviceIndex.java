package org.driftpost.core.channel.contact;

import com.carrotsearch.hppc.LongObjectHashMap;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.jspecify.annotations.Nullable;

/** A snapshot of which contact has, or had, each device. */
final class DeviceIndex {
  private final Channels channels;

  /** Keyed by the hash of the static key. Never iterated. */
  private final LongObjectHashMap<Channel> contacts = new LongObjectHashMap<>();

  /** A contact outranks a block, and a current device a replaced one. */
  DeviceIndex(Channels channels) {
    this.channels = channels;
    for (Channel channel : channels.getRemoved()) {
      if (channel.restriction != null) {
        addReplaced(channel);
        Invitation offer = Referrals.findInvitation(channel);
        if (offer != null) {
          contacts.put(Fields.hash64(offer.staticKey()), channel);
        }
        contacts.put(Fields.hash64(channel.restriction.staticKey()), channel);
      }
    }
    channels.getAll().forEach(this::addReplaced);
    channels.getRemoved().forEach(this::addLaterBlock);
    channels.listContacts().forEach(this::addCurrent);
  }

  /** Returns a contact, or a removed one that blocks the device, or null. */
  @Nullable Channel find(byte[] staticKey) {
    return find(Fields.hash64(staticKey));
  }

  @Nullable Channel find(long keyHash) {
    Channel contact = contacts.get(keyHash);
    // A duplicate may have been merged since the snapshot.
    return contact == null || contact.primaryId == 0 ? contact : channels.find(contact.primaryId);
  }

  /** Of two contacts with one device, the one that was heard last has the working channel. */
  void addCurrent(Channel channel) {
    byte[] key = channel.session.peerStaticKey;
    Channel other = key == null ? null : find(key);
    if (key != null
        && (other == null
            || !other.hasDevice(key)
            || other.zones.peerSeconds <= channel.zones.peerSeconds)) {
      contacts.put(Fields.hash64(key), channel);
    }
  }

  /** A replaced device may have become another contact's, which the owner has then blocked. */
  private void addLaterBlock(Channel blocked) {
    if (blocked.restriction == null) {
      return;
    }
    byte[] key = blocked.restriction.staticKey();
    long hash = Fields.hash64(key);
    Channel holder = contacts.get(hash);
    if (holder != null
        && !holder.blocksDevice(key)
        && blocked.deviceHistory.getEndSeconds(hash) > holder.deviceHistory.getEndSeconds(hash)) {
      contacts.put(hash, blocked);
    }
  }

  private void addReplaced(Channel channel) {
    for (long hash : channel.replacedKeyHashes) {
      contacts.put(hash, channel);
    }
  }
}
