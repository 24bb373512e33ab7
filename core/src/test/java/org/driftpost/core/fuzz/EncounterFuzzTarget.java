package org.driftpost.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.driftpost.core.Node;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.relay.BlockCipher;
import org.driftpost.core.encounter.relay.BlockContent;
import org.driftpost.core.encounter.relay.BlockPlaintexts;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Policies;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;

/**
 * Sends the chunks as records to a real node that holds envelopes. The first chunk selects the
 * design, the roles and the link, and an empty chunk lets time pass. The seeds are recordings of a
 * real peer, whose handshake the target repeats so that their salts stay valid.
 */
final class EncounterFuzzTarget implements FuzzTarget {
  private static final LinkProperties LINK = new LinkProperties(LinkKind.BLE, 1200, 20_000);
  private static final LinkProperties SLOW_LINK = new LinkProperties(LinkKind.RADIO, 1200, 2700);
  private static final long HANDSHAKE_SEED = 5;
  private static final int MAX_FRAME_COUNT = 20_000;

  /** No record has this kind. Such a chunk is the plaintext of an index and its block. */
  private static final byte PLAINTEXT_BLOCK = RecordKind.FIRST_EXTENSION - 1;

  private record Fixture(
      NetworkFile network, LinkProperties link, MemoryStorage target, MemoryStorage peer) {}

  private final List<Fixture> fixtures = new ArrayList<>();
  private final byte[] frame = new byte[LINK.mtuBytes()];
  private final BlockCipher cipher;
  private final byte[] blockChunk;

  EncounterFuzzTarget() {
    for (Design design : Design.values()) {
      NetworkFile network =
          createBuilder().setDesign(design).set(Setting.PRIVACY_DELAY_SECONDS, 0).build();
      for (Role role : Role.values()) {
        addFixture(network, LINK, role, Role.PHONE);
      }
    }
    NetworkFile enrolled = createBuilder().build();
    TestNetwork peers = new TestNetwork(enrolled, NetworkFixtures.SIGNING_KEY, 2);
    cipher = peers.createCipher(0);
    BlockContent block = new BlockContent();
    block.addEnvelope(peers.createEnvelope(0, peers.getZone(0)), Weight.encodeCoarse(1), false);
    block.addVaccine(TestNetwork.getVaccine(peers.createEnvelope(0, peers.getZone(0))), 0);
    blockChunk = RecordKind.createRecord(PLAINTEXT_BLOCK, BlockPlaintexts.getPlaintext(block));
    for (LinkProperties link : List.of(LINK, SLOW_LINK)) {
      addFixture(enrolled, link, Role.PHONE, Role.PHONE);
      addFixture(enrolled, link, Role.PHONE, Role.RELAY);
      addFixture(enrolled, link, Role.RELAY, Role.PHONE);
    }
  }

  private static NetworkBuilder createBuilder() {
    return NetworkFixtures.createBuilder(
        List.of(NetworkFixtures.createSite(0, 0, 200), NetworkFixtures.createSite(9000, 0, 200)));
  }

  private void addFixture(NetworkFile network, LinkProperties link, Role role, Role peerRole) {
    fixtures.add(
        new Fixture(
            network,
            link,
            createStorage(network, role, true),
            createStorage(network, peerRole, false)));
  }

  /** Gives a phone cache copies, and the peer vaccines for some of the target's. */
  private static void addCopies(Node node, NetworkFile network, Role role, boolean isTarget) {
    TestNetwork peers = new TestNetwork(network, NetworkFixtures.SIGNING_KEY, 1);
    List<byte[]> envelopes = peers.createEnvelopes(6, 0, peers.getZone(0));
    List<byte[]> held = isTarget ? envelopes.subList(0, 4) : envelopes.subList(2, 6);
    Encounter peer =
        role == Role.RELAY
            ? new ScriptedUploader(peers, 0, held.iterator())
            : peers
                .createPeer(0, 0)
                .sendCopies(held, 4)
                .sendVaccines(isTarget ? List.of() : held.subList(0, 1));
    new TestLink(peers.clock, TestLink.WIFI, peer, node.startEncounter(TestLink.WIFI))
        .runAndClose(MAX_FRAME_COUNT);
  }

  private static MemoryStorage createStorage(NetworkFile network, Role role, boolean isTarget) {
    MemoryStorage storage = new MemoryStorage();
    Platform platform =
        new Platform(
            storage, new SettableClock(), new SeededRandom(isTarget ? 1 : 2), NodeListener.NONE);
    try (Node node = Node.create(platform, role, 1_000_000, network)) {
      boolean enrolled = !network.areKeysDerived();
      if (enrolled && role == Role.PHONE) {
        node.enroll(
            new KeyAuthority(NetworkFixtures.SIGNING_KEY, network)
                .issueVillageCode(new Position(0, 0)));
      }
      node.setPosition(new Position(0, 0));
      if (enrolled) {
        addCopies(node, network, role, isTarget);
      }
      for (int i = 0; i < 3; i++) {
        // Only the first channel is between the two nodes.
        byte[] secret = NetworkFixtures.createKey(isTarget ? i : -i);
        node.getMessenger().importChannel("contact" + i, secret, isTarget, i / 2);
        node.getMessenger().send("contact" + i, new byte[10], 7200, null);
      }
    }
    return storage;
  }

  @Override
  public List<byte[]> createSeeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (Fixture fixture : fixtures) {
      List<byte[]> records = new ArrayList<>(List.of(new byte[] {(byte) seeds.size()}));
      NodeListener recorder =
          new NodeListener() {
            @Override
            public void onRecord(byte[] hash, boolean sent, byte[] buffer, int offset, int length) {
              if (sent) {
                records.add(Arrays.copyOfRange(buffer, offset, offset + length));
              }
            }
          };
      SettableClock clock = new SettableClock();
      RandomSource[] random = {new SeededRandom(3)};
      Node peer = openNode(fixture.peer().copy(), clock, () -> random[0].nextLong(), recorder);
      Encounter encounter = peer.startEncounter(fixture.link());
      random[0] = new SeededRandom(HANDSHAKE_SEED);
      Node target =
          openNode(fixture.target().copy(), clock, new SeededRandom(4), NodeListener.NONE);
      Encounter accepted =
          target.acceptEncounter(fixture.link(), frame, encounter.pollTransmit(frame));
      exchangeFrames(accepted, encounter::pollTransmit, encounter::handleFrame);
      records.replaceAll(
          record -> record.length > 1 && record[0] == RecordKind.INDEXES ? blockChunk : record);
      seeds.add(FuzzTarget.joinChunks(records));
    }
    assertThat(seeds)
        .anyMatch(seed -> !sendRecords(seed).getMessenger().listInbox(null, 1).isEmpty());
    return seeds;
  }

  @Override
  public void runInput(byte[] input) {
    // Only the peer's one real message can arrive, and only once.
    assertThat(sendRecords(input).getMessenger().listInbox(null, 9)).hasSizeLessThan(2);
  }

  /** Returns the node after the encounter and a restart. */
  private Node sendRecords(byte[] input) {
    Fixture fixture = fixtures.get(input.length < 3 ? 0 : (input[2] & 0xff) % fixtures.size());
    SettableClock clock = new SettableClock();
    MemoryStorage storage = fixture.target().copy();
    Node node = openNode(storage, clock, new SeededRandom(4), NodeListener.NONE);
    RecordQueue records = new RecordQueue();
    byte[] networkKey = fixture.network().getNetworkKeys(clock.getWallMillis() / 1000).get(0);
    Link link =
        new Link(
            true, networkKey, fixture.link(), clock, new SeededRandom(HANDSHAKE_SEED), records);
    Encounter encounter = node.acceptEncounter(fixture.link(), frame, link.pollTransmit(frame));
    for (byte[] chunk : FuzzTarget.splitChunks(input).stream().skip(1).toList()) {
      if (chunk.length == 0) {
        clock.advanceSeconds(7);
        encounter.handleTimeout();
      } else if (chunk[0] == PLAINTEXT_BLOCK) {
        records.pending.addAll(
            BlockPlaintexts.sealRecords(cipher, Arrays.copyOfRange(chunk, 1, chunk.length)));
      } else {
        records.pending.add(Arrays.copyOf(chunk, Math.min(chunk.length, Link.MAX_RECORD_BYTES)));
      }
      exchangeFrames(encounter, link::pollTransmit, link::handleFrame);
    }
    node.close();
    Node restarted = openNode(storage, clock, new SeededRandom(6), NodeListener.NONE);
    assertThat(listEnvelopes(restarted)).isEqualTo(listEnvelopes(node));
    assertThat(restarted.getMessenger().listOutbox(null, 9)).hasSize(3);
    return restarted;
  }

  private void exchangeFrames(
      Encounter target, ToIntFunction<byte[]> poller, ObjIntConsumer<byte[]> handler) {
    for (int count = 0; count < MAX_FRAME_COUNT; count++) {
      int targetLength = target.pollTransmit(frame);
      handler.accept(frame, targetLength);
      int peerLength = poller.applyAsInt(frame);
      target.handleFrame(frame, peerLength);
      if (targetLength + peerLength == 0) {
        return;
      }
    }
    throw new AssertionError("the node is still sending after " + MAX_FRAME_COUNT + " frames");
  }

  private static Node openNode(
      MemoryStorage storage, SettableClock clock, RandomSource random, NodeListener listener) {
    Node node = Node.open(new Platform(storage, clock, random, listener));
    node.setPosition(new Position(0, 0));
    return node;
  }

  private static List<String> listEnvelopes(Node node) {
    List<String> envelopes = new ArrayList<>();
    // A blind relay knows no zone.
    boolean blind = Policies.isBlindRelay(node.getNetwork(), node.getStatus().role());
    node.forEachEnvelope(
        (address, zone, count) -> envelopes.add(address + " " + (blind ? 0 : zone) + " " + count));
    return envelopes.stream().sorted().toList();
  }

  private static final class RecordQueue implements Link.Handler {
    final Queue<byte[]> pending = new ArrayDeque<>();

    @Override
    public void handleEstablished(byte[] handshakeHash, boolean initiator) {}

    @Override
    public void handleRecord(byte[] buffer, int offset, int length) {}

    @Override
    public byte[] pollRecord() {
      return pending.poll();
    }
  }
}
