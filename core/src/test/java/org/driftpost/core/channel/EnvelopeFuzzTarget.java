package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.fuzz.FuzzTarget;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;

/**
 * Plays a contact that seals arbitrary plaintext. A chunk's first byte selects one of the node's
 * receive chains, and the rest is the plaintext of an authentic envelope on it.
 */
public final class EnvelopeFuzzTarget implements FuzzTarget {
  private static final int TTL_SECONDS = Envelope.MAX_TTL_SECONDS;
  private static final int PLAINTEXT_BYTES =
      Envelope.MAX_BYTES - Envelope.HEADER_BYTES - Siv.OVERHEAD_BYTES;

  private final FuzzedEndpoint original =
      new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), 1);

  private final FuzzedEndpoint invited =
      new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), 2);

  public EnvelopeFuzzTarget() {
    original.messenger.importChannel("established", new byte[32], true, 0);
    original.messenger.send("established", new byte[20], 3600, null);
    invited.messenger.acceptInvitation("host", original.messenger.createInvitation("invited"));
    original.messenger.acceptInvitation(
        "connecting",
        new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), 3)
            .messenger.createInvitation("guest"));
  }

  /** Each seed has real packets of every kind, for one of the node's chains. */
  @Override
  public List<byte[]> createSeeds() {
    List<Packet> packets = new ArrayList<>();
    FuzzedEndpoint sender = new FuzzedEndpoint(invited.storage.copy(), new SettableClock(), 5);
    Messenger messenger = sender.messenger;
    messenger.send("host", new byte[20], TTL_SECONDS, null);
    messenger.cancelMessage(messenger.send("host", new byte[20], TTL_SECONDS, null));
    messenger.createGroup("team", List.of("host"), false);
    messenger.createGroup("list", List.of("host"), true);
    messenger.send("team", new byte[20], TTL_SECONDS, null);
    sender.endpoint.runDueTasks();
    Endpoint recipient =
        new FuzzedEndpoint(original.storage.copy(), new SettableClock(), 6).endpoint;
    EndpointInternals internals = new EndpointInternals(recipient);
    for (FuzzedEndpoint each : List.of(invited, sender)) {
      for (byte[] envelope : each.sentEnvelopes) {
        recipient.collectExpectedAddresses(Role.RELAY, new LongArrayList());
        if (internals.isRecipientOf(envelope)) {
          packets.addAll(internals.openEnvelope(envelope));
          recipient.acceptEnvelope(envelope, 0);
        }
      }
    }
    long nowSeconds = original.nodeClock.getNowSeconds();
    int sentId = (int) original.messenger.listOutbox(null, 1).get(0).id();
    packets.add(
        Packet.createReceipt(nowSeconds)
            .withKeyShare(new KeyShare(X25519.generatePublicKey(new byte[32]), 20_000, 0))
            .withAnswers(new int[] {sentId}, Packet.NO_IDS));
    assertThat(packets).map(Packet::kind).contains(Packet.Kind.values());
    List<byte[]> seeds = new ArrayList<>();
    for (ReceiveChain chain : listChains(original)) {
      List<byte[]> chunks = new ArrayList<>();
      for (Packet packet : packets) {
        long stream = chain.getDefaultStream();
        ByteBuffer chunk = ByteBuffer.allocate(1 + PLAINTEXT_BYTES).put((byte) seeds.size());
        packet.encode(chunk, packet.getEndSeconds(), stream);
        chunks.add(Arrays.copyOf(chunk.array(), chunk.position()));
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
          Envelope.create(Envelope.SIZE_CLASS_COUNT - 1, address, nowSeconds + TTL_SECONDS, 0);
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
