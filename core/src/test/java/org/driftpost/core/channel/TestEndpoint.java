package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.upgrade.Upgrade;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.time.NodeClock;

/** An endpoint on a real store, whose carrier only collects the envelopes that it creates. */
final class TestEndpoint implements Carrier, NodeListener {
  static final int HOUR_SECONDS = 3600;
  static final int DAY_SECONDS = 24 * HOUR_SECONDS;
  static final int TTL_SECONDS = Envelope.MAX_TTL_SECONDS;
  static final int ZONE_COUNT = 4;

  final SettableClock clock;
  final Counters counters = new Counters();

  /** The envelopes created and not yet taken. */
  final List<byte[]> envelopes = new ArrayList<>();

  /** Every address that this endpoint used, across restores. */
  final List<Long> usedAddresses = new ArrayList<>();

  final List<Priority> priorities = new ArrayList<>();
  final List<byte[]> vaccines = new ArrayList<>();
  final Map<Long, Set<Long>> messageIdsByAddress = new HashMap<>();
  final List<Long> deliveredIds = new ArrayList<>();
  MemoryStorage storage = new MemoryStorage();
  boolean diskFull;
  boolean isRelay;
  long bytesPerSecond = 1_000_000;

  int homeZone;
  int tripZone = -1;
  RecordStore store;
  NodeClock nodeClock;
  Endpoint endpoint;

  /** The addresses of the envelopes of which this endpoint no longer holds a copy. */
  private final Set<Long> removedAddresses = new HashSet<>();

  private NetworkFile network;
  private final SeededRandom random;

  TestEndpoint(SettableClock clock, NetworkFile network, long seed, long capacityBytes) {
    this.clock = clock;
    this.network = network;
    random = new SeededRandom(seed);
    store = RecordStore.create(storage, capacityBytes, (int) seed, NodeListener.NONE);
    nodeClock = new NodeClock(clock, store);
    endpoint = new Endpoint(true, network, store, nodeClock, random, this, counters, this);
    store.commit();
  }

  TestEndpoint(SettableClock clock, NetworkFile network, long seed) {
    this(clock, network, seed, 4_000_000);
  }

  /** Returns a builder of {@link #ZONE_COUNT} zones in a row. */
  static NetworkBuilder createNetworkBuilder() {
    List<RelaySite> sites = new ArrayList<>();
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      sites.add(NetworkFixtures.createSite(zone * 4000, 0, 150));
    }
    return NetworkFixtures.createBuilder(sites);
  }

  /** Gives two endpoints an imported channel. Each argument names the endpoint before it. */
  static void importChannel(
      TestEndpoint first, String firstName, TestEndpoint second, String secondName) {
    byte[] secret = first.random.nextBytes(32);
    first.getMessenger().importChannel(secondName, secret, true, second.homeZone);
    second.getMessenger().importChannel(firstName, secret, false, first.homeZone);
  }

  static LinkProperties createLink(long bytesPerSecond) {
    return new LinkProperties(LinkKind.WIFI, 1200, (int) bytesPerSecond);
  }

  void setSeed(long seed) {
    random.setSeed(seed);
  }

  LinkProperties getLink() {
    return createLink(bytesPerSecond);
  }

  /** Runs a direct exchange to its end, and returns its records. */
  static List<byte[]> exchangeDirectly(TestEndpoint first, TestEndpoint second) {
    return exchangeDirectly(first, second, Integer.MAX_VALUE);
  }

  /** Runs a direct exchange whose link ends after {@code maxRecordCount} records. */
  static List<byte[]> exchangeDirectly(
      TestEndpoint first, TestEndpoint second, int maxRecordCount) {
    first.runDueTasks();
    second.runDueTasks();
    byte[] firstSalt = first.random.nextBytes(16);
    byte[] secondSalt = first.random.nextBytes(16);
    DirectExchange[] sides = {
      first.endpoint.startDirectExchange(firstSalt, secondSalt, first.getLink()),
      second.endpoint.startDirectExchange(secondSalt, firstSalt, second.getLink())
    };
    List<byte[]> records = new ArrayList<>();
    for (int turn = 0, idleCount = 0; idleCount < 2; turn++) {
      byte[] record = sides[turn % 2].pollRecord();
      idleCount = record == null ? idleCount + 1 : 0;
      if (record != null) {
        if (records.size() == maxRecordCount) {
          break;
        }
        records.add(record);
        sides[1 - turn % 2].handleRecord(record, 0, record.length);
      }
    }
    return records;
  }

  /** Moves all envelopes between two endpoints once an hour. */
  static void exchangeEnvelopes(TestEndpoint first, TestEndpoint second, int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      first.clock.advanceSeconds(HOUR_SECONDS);
      second.fetch(first.takeEnvelopes());
      first.fetch(second.takeEnvelopes());
    }
  }

  Messenger getMessenger() {
    return endpoint.getMessenger();
  }

  EndpointInternals getInternals() {
    return new EndpointInternals(endpoint);
  }

  long send(String name, String text) {
    return getMessenger().send(name, text.getBytes(UTF_8), TTL_SECONDS, null);
  }

  /** Resends in one batch, and returns the number of messages. */
  int resendRefusedMessages(String name) {
    List<SentMessage> refused =
        getMessenger().listOutbox(name, Integer.MAX_VALUE).stream()
            .filter(message -> message.refusedCount() > 0 && !message.resent())
            .toList();
    getMessenger()
        .runBatch(() -> refused.forEach(message -> getMessenger().resendMessage(message.id())));
    return refused.size();
  }

  List<String> receiveTexts() {
    return decodeTexts(getMessenger().receive(Integer.MAX_VALUE));
  }

  /** As {@link #receiveTexts}, with the possible duplicates. */
  List<String> receiveAllTexts() {
    return decodeTexts(getMessenger().receive(Integer.MAX_VALUE, true));
  }

  private static List<String> decodeTexts(List<ReceivedMessage> messages) {
    return messages.stream().map(message -> new String(message.text(), UTF_8)).toList();
  }

  List<SentMessage.State> getOutboxStates() {
    return getMessenger().listOutbox(null, Integer.MAX_VALUE).stream()
        .map(SentMessage::state)
        .toList();
  }

  Contact getContact(String name) {
    return getMessenger().listContacts().stream()
        .filter(contact -> contact.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void confirmContact(String name) {
    getMessenger().confirmContact(getContact(name).id());
  }

  boolean containsText(String text) {
    return storage.containsBytes(text.getBytes(UTF_8));
  }

  void runDueTasks() {
    nodeClock.update();
    endpoint.runDueTasks();
    store.commit();
  }

  /** Runs the due tasks, and removes and returns the envelopes created so far. */
  List<byte[]> takeEnvelopes() {
    runDueTasks();
    List<byte[]> taken = new ArrayList<>(envelopes);
    envelopes.clear();
    taken.forEach(envelope -> endpoint.handleEnvelopeSent(Envelope.getAddress(envelope, 0)));
    store.commit();
    return taken;
  }

  /**
   * Tests the envelopes addressed to this endpoint's zones as an announcement, until none match.
   */
  int fetch(List<byte[]> announced) {
    Map<Long, byte[]> byAddress = new HashMap<>();
    for (byte[] envelope : announced) {
      int zone = Envelope.getZone(envelope, 0);
      if (zone == homeZone || zone == tripZone) {
        byAddress.put(Envelope.getAddress(envelope, 0), envelope);
      }
    }
    runDueTasks();
    int acceptedCount = 0;
    int keyVersion;
    do {
      keyVersion = endpoint.getKeyVersion();
      LongArrayList addresses = new LongArrayList();
      endpoint.collectExpectedAddresses(Role.RELAY, addresses);
      for (int i = 0; i < addresses.size(); i++) {
        byte[] envelope = byAddress.remove(addresses.get(i));
        if (envelope != null) {
          endpoint.collectFollowingAddresses(addresses.get(i), addresses);
          acceptedCount += endpoint.acceptEnvelope(envelope, 0) ? 1 : 0;
        }
      }
      // A node requests no list's envelope, and recognizes it among those that it is given.
      for (byte[] envelope : announced) {
        if (getInternals().isOnListChain(envelope)
            && byAddress.remove(Envelope.getAddress(envelope, 0), envelope)) {
          acceptedCount += endpoint.acceptEnvelope(envelope, 0) ? 1 : 0;
        }
      }
    } while (keyVersion != endpoint.getKeyVersion());
    store.commit();
    return acceptedCount;
  }

  /** Delivers the endpoint's envelopes among {@code carried}, as a node that stores them does. */
  void carry(List<byte[]> carried) {
    runDueTasks();
    boolean isAccepted = true;
    while (isAccepted) {
      isAccepted = false;
      for (byte[] envelope : carried) {
        isAccepted |= endpoint.acceptEnvelope(envelope, 0);
      }
    }
    store.commit();
  }

  /** Returns the unexpired envelopes that a carrier takes in a round, count markers included. */
  List<byte[]> meetCarrier() {
    runDueTasks();
    endpoint.sendDueMarkers();
    return takeEnvelopes().stream()
        .filter(envelope -> Envelope.getExpirySeconds(envelope, 0) * 1000 > clock.getWallMillis())
        .toList();
  }

  /** Removes all copies of this endpoint's envelopes, as private travel does at a border. */
  void eraseEnvelopes() {
    removedAddresses.addAll(usedAddresses);
    envelopes.clear();
  }

  /** Loses power, then opens the store again. */
  void restart() {
    storage.losePower();
    store = Upgrade.open(() -> RecordStore.open(storage, NodeListener.NONE), random, () -> {});
    nodeClock = new NodeClock(clock, store);
    endpoint = new Endpoint(false, network, store, nodeClock, random, this, counters, this);
  }

  void installNetwork(NetworkFile file) {
    network = file;
    restart();
  }

  /** Restarts with one item in each envelope, so that a test can count, lose or reorder them. */
  void disableBundles() {
    store.commit();
    installNetwork(
        NetworkBuilder.startUpdate(NetworkFixtures.SIGNING_KEY, network)
            .set(Setting.MAX_BUNDLE_ITEMS, 1)
            .build());
  }

  void restore(MemoryStorage backup) {
    storage = backup.copy();
    eraseEnvelopes();
    restart();
    endpoint.handleRestore();
    store.commit();
  }

  @Override
  public boolean reserveSpace(int recordBytes) {
    return !diskFull && store.getLiveBytes() + recordBytes <= store.getLiveLimitBytes();
  }

  @Override
  public void addOwnEnvelope(byte[] envelope, Priority priority) {
    envelopes.add(envelope);
    removedAddresses.remove(Envelope.getAddress(envelope, 0));
    priorities.add(priority);
    usedAddresses.add(Envelope.getAddress(envelope, 0));
  }

  @Override
  public boolean reloadOwnEnvelope(long address, Priority priority) {
    return !removedAddresses.contains(address);
  }

  @Override
  public boolean holdsUnsentEnvelope(long address) {
    return envelopes.stream().anyMatch(envelope -> Envelope.getAddress(envelope, 0) == address);
  }

  @Override
  public void removeOwnEnvelope(long address) {
    removedAddresses.add(address);
    envelopes.removeIf(envelope -> Envelope.getAddress(envelope, 0) == address);
  }

  @Override
  public void addOwnVaccine(byte[] vaccine, long expirySeconds) {
    vaccines.add(vaccine);
  }

  @Override
  public int getHomeZone() {
    return homeZone;
  }

  @Override
  public boolean isRelay() {
    return isRelay;
  }

  @Override
  public int getTripZone() {
    return tripZone;
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    messageIdsByAddress.computeIfAbsent(address, unused -> new HashSet<>()).add(messageId);
  }

  @Override
  public void onMessageDelivered(long messageId) {
    deliveredIds.add(messageId);
  }
}
