package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.fuzz.FuzzTarget;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;

/**
 * Plays a contact that seals arbitrary plaintext. A chunk's first byte selects one of the node's
 * receive chains, and the rest is the plaintext of an authentic envelope on it.
 */
public final class EnvelopeFuzzTarget implements FuzzTarget {
  private static final int PLAINTEXT_BYTES =
      Envelope.MAX_BYTES - Envelope.HEADER_BYTES - Siv.OVERHEAD_BYTES;

  private final FuzzedEndpoint original =
      new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), 1);
  private final FuzzedEndpoint peer =
      new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), 2);

  public EnvelopeFuzzTarget() {
    original.messenger.importChannel("established", new byte[32], true, 0);
    original.messenger.send("established", new byte[20], 3600, null);
    peer.messenger.acceptInvitation("host", original.messenger.createInvitation("invited"));
    original.messenger.acceptInvitation(
        "connecting",
        new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), 3)
            .messenger.createInvitation("guest"));
  }

  @Override
  public List<byte[]> createSeeds() {
    Channel host = peer.endpoint.channels.find("host");
    List<byte[]> seeds = new ArrayList<>();
    for (int chainIndex = 0; chainIndex < listChains(original).size(); chainIndex++) {
      List<byte[]> chunks = new ArrayList<>();
      for (Packet.Kind kind : Packet.Kind.values()) {
        Packet packet = peer.endpoint.packets.createPacket(host, kind);
        packet.hasStatus = true;
        packet.sequence = chunks.size();
        packet.keyShare =
            kind == Packet.Kind.RECEIPT
                ? new KeyShare(X25519.generatePublicKey(new byte[32]), 20_000, 0)
                : null;
        packet.messageId = chunks.size();
        packet.hasExplicitId = true;
        packet.createdSeconds = packet.sealedSeconds;
        packet.expirySeconds = packet.sealedSeconds + 3600;
        packet.acknowledgments =
            new int[] {(int) original.messenger.listOutbox(null, 1).get(0).id()};
        byte[] introduction =
            new Notice(
                    Notice.Type.INTRODUCTION_TO_INITIATOR,
                    new Invitation(
                        X25519.generatePublicKey(new byte[32]), new byte[32], 0, 20_000, 0),
                    "introduced",
                    new long[1])
                .encode();
        packet.body =
            kind == Packet.Kind.HANDSHAKE ? host.session.handshakes.get(0).message : introduction;
        ByteBuffer chunk = ByteBuffer.allocate(1 + packet.getEncodedBytes()).put((byte) chainIndex);
        packet.encode(chunk, packet.getEndSeconds());
        chunks.add(chunk.array());
      }
      for (byte[] body : createGroupNotices(host)) {
        Packet packet = peer.endpoint.packets.createPacket(host, Packet.Kind.NOTICE);
        packet.sequence = chunks.size();
        packet.createdSeconds = packet.sealedSeconds;
        packet.expirySeconds = packet.sealedSeconds + 3600;
        packet.body = body;
        ByteBuffer chunk = ByteBuffer.allocate(1 + packet.getEncodedBytes()).put((byte) chainIndex);
        packet.encode(chunk, packet.getEndSeconds());
        chunks.add(chunk.array());
      }
      seeds.add(FuzzTarget.joinChunks(chunks));
    }
    assertThat(seeds).anyMatch(seed -> !receiveChunks(seed).messenger.listInbox(null, 1).isEmpty());
    return seeds;
  }

  @Override
  public void runInput(byte[] input) {
    receiveChunks(input).checkRestart();
  }

  private List<byte[]> createGroupNotices(Channel member) {
    if (peer.messenger.findContact("team") == null) {
      peer.messenger.createGroup("team", List.of(member.name), false);
      peer.messenger.createGroup("list", List.of(member.name), true);
    }
    ChannelStore store = new ChannelStore(peer.store, peer);
    return member.pendingMessages.stream().map(entry -> entry.readText(store)).toList();
  }

  private FuzzedEndpoint receiveChunks(byte[] input) {
    FuzzedEndpoint endpoint = new FuzzedEndpoint(original.storage.copy(), new SettableClock(), 4);
    long nowSeconds = endpoint.nodeClock.getNowSeconds();
    int epoch = Epochs.getEpoch(nowSeconds);
    int index = 0;
    for (byte[] chunk : FuzzTarget.splitChunks(input)) {
      List<ReceiveChain> chains = listChains(endpoint);
      KeyChain keys = chains.get(chunk.length == 0 ? 0 : (chunk[0] & 0xff) % chains.size()).keys;
      if (chunk.length == 0 || keys.getFirstEpoch() > epoch) {
        continue;
      }
      byte[] epochKey = keys.deriveEpochKey(epoch);
      long address =
          AddressSpace.computeAddress(
              AddressSpace.pack(epoch, 0), KeyChain.createAddressPrf(epochKey).apply(index++));
      byte[] envelope =
          Envelope.create(Envelope.SIZE_CLASS_COUNT - 1, address, nowSeconds + 3600, 0);
      byte[] header = Arrays.copyOf(envelope, Envelope.HEADER_BYTES);
      byte[] plaintext = Arrays.copyOfRange(chunk, 1, 1 + PLAINTEXT_BYTES);
      assertThat(endpoint.endpoint.acceptEnvelope(Arrays.copyOf(header, envelope.length), 0))
          .isFalse();
      ByteBuffer.wrap(envelope)
          .put(header)
          .put(Siv.seal(KeyChain.deriveEnvelopeKey(epochKey), header, plaintext));
      endpoint.endpoint.acceptEnvelope(envelope, 0);
      endpoint.store.commit();
    }
    return endpoint;
  }

  private static List<ReceiveChain> listChains(FuzzedEndpoint endpoint) {
    return new EndpointInternals(endpoint.endpoint).listReceiveChains();
  }
}
