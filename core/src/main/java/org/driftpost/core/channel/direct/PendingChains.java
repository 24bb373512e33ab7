package org.driftpost.core.channel.direct;

import com.carrotsearch.hppc.IntHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSummary;
import org.jspecify.annotations.Nullable;

/**
 * The send chains that a round's summary lists, and the order of their channels in its offers. Idle
 * channels replace the summary's padding, so the peer's request shows whether it is a contact.
 */
final class PendingChains {
  private static final int QUARTER_OFFER_COUNT = DirectRecords.OFFER_ENTRY_COUNT / 4;

  private record ListedChain(long address, Channel channel, SendChain chain) {}

  private final DirectDelivery delivery;
  private final boolean ready;
  private final Set<Channel> channels = new LinkedHashSet<>();
  private final List<ListedChain> listedChains = new ArrayList<>();

  /** Selects nothing unless {@code ready}. */
  PendingChains(DirectDelivery delivery, boolean ready) {
    this.delivery = delivery;
    this.ready = ready;
    if (ready) {
      selectChannels();
    }
  }

  Set<Channel> getChannels() {
    return channels;
  }

  byte[] createSummary(byte[] ownSalt) {
    selectChains();
    if (ready) {
      selectIdleChains();
    }
    return DirectSummary.encode(ownSalt, listAddresses(), delivery.random());
  }

  private long[] listAddresses() {
    long[] addresses = new long[listedChains.size()];
    Arrays.setAll(addresses, index -> listedChains.get(index).address());
    return addresses;
  }

  /** Returns whether a channel that the summary omits now has something for its peer. */
  boolean hasUnlistedActiveChannel() {
    Set<Channel> listedChannels = new HashSet<>();
    listedChains.forEach(listed -> listedChannels.add(listed.channel()));
    return delivery.channels().listActive().stream()
        .anyMatch(channel -> findSendChain(channel) != null && !listedChannels.contains(channel));
  }

  /** Returns the listed chains that the body of a {@code request} names, with their channels. */
  Map<SendChain, Channel> findRequested(ByteBuffer request, byte[] peerSalt) {
    IntHashSet requestedEntries = new IntHashSet(DirectSummary.REQUEST_ENTRY_COUNT);
    while (request.hasRemaining()) {
      requestedEntries.add(request.getInt());
    }
    int[] entries = DirectSummary.computeRequestEntries(peerSalt, listAddresses());
    Map<SendChain, Channel> requested = new LinkedHashMap<>();
    for (int index = 0; index < entries.length; index++) {
      if (requestedEntries.contains(entries[index])) {
        requested.put(listedChains.get(index).chain(), listedChains.get(index).channel());
      }
    }
    return requested;
  }

  /**
   * Orders the most recently active channels first. Lists' owners follow, since their thousands of
   * chance matches overflow a request; then active channels in this node's home zone, whose
   * contacts are the likeliest peers; then the others. A random start gives each its turn.
   */
  private void selectChannels() {
    List<Channel> older = delivery.channels().listActive();
    while (!older.isEmpty() && channels.size() < QUARTER_OFFER_COUNT) {
      channels.add(older.remove(older.size() - 1));
    }
    List<Channel> owners = new ArrayList<>(delivery.listOwners().get());
    owners.removeAll(channels);
    rotateRandomly(owners);
    channels.addAll(owners.subList(0, Math.min(owners.size(), QUARTER_OFFER_COUNT)));
    rotateRandomly(older);
    for (Channel channel : older) {
      if (channels.size() < 3 * QUARTER_OFFER_COUNT && delivery.zones().hasSameHome(channel)) {
        channels.add(channel);
      }
    }
    older.addAll(owners);
    // Each open round keeps this set, and the summary has no value for a further channel.
    int sendingCount = 0;
    for (int index = 0; index < older.size() && sendingCount < DirectSummary.VALUE_COUNT; index++) {
      if (findSendChain(older.get(index)) != null) {
        channels.add(older.get(index));
        sendingCount++;
      }
    }
  }

  private void rotateRandomly(List<Channel> list) {
    Collections.rotate(list, list.size() < 2 ? 0 : delivery.random().nextInt(list.size()));
  }

  /** One chain identifies a channel, so each channel has a value before any has a second. */
  private void selectChains() {
    Map<SendChain, Channel> furtherChains = new LinkedHashMap<>();
    for (Channel channel : channels) {
      SendChain sendChain = findSendChain(channel);
      if (sendChain != null) {
        List<SendChain> chains = new ArrayList<>(2);
        chains.add(sendChain);
        for (PendingHandshake handshake : channel.getSession().getHandshakes()) {
          // A contact that lacks the reply has its own handshake pending, and lists that.
          chains.add(
              handshake.kind == ReceiveChain.Kind.REPLY ? chains.size() : 0, handshake.chain);
        }
        addChain(chains.remove(0), channel);
        chains.forEach(chain -> furtherChains.put(chain, channel));
      }
    }
    furtherChains.forEach(this::addChain);
  }

  private void selectIdleChains() {
    for (Channel channel : delivery.channels().getListening()) {
      if (listedChains.size() == DirectSummary.VALUE_COUNT) {
        return;
      }
      SendChain sendChain = channels.contains(channel) ? null : findSendChain(channel);
      if (sendChain != null) {
        addChain(sendChain, channel);
      }
    }
  }

  /** Returns null unless {@code channel} can send. */
  private @Nullable SendChain findSendChain(Channel channel) {
    return delivery.channels().isOpen(channel) ? channel.getSession().getSendChain() : null;
  }

  private void addChain(SendChain chain, Channel channel) {
    if (listedChains.size() < DirectSummary.VALUE_COUNT) {
      long address = chain.getDirectAddress(chain.getEpoch(delivery.clock().getNowSeconds()));
      listedChains.add(new ListedChain(address, channel, chain));
    }
  }
}
