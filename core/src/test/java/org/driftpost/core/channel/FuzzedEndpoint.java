package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.Counters;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.time.NodeClock;

/** A channel layer whose keys a fuzz target can reach. */
final class FuzzedEndpoint implements Carrier {
  final MemoryStorage storage;
  final SettableClock clock;
  final Endpoint endpoint;
  final RecordStore store;
  final NodeClock nodeClock;
  final Messenger messenger;
  final List<byte[]> sentEnvelopes = new ArrayList<>();

  /** Creates an identity if {@code storage} is empty. */
  FuzzedEndpoint(MemoryStorage storage, SettableClock clock, long seed) {
    this.storage = storage;
    this.clock = clock;
    boolean create = storage.listFiles().isEmpty();
    store =
        create
            ? RecordStore.create(storage, 1_000_000, 0, NodeListener.NONE)
            : RecordStore.open(storage, NodeListener.NONE);
    nodeClock = new NodeClock(clock, store);
    nodeClock.update();
    endpoint =
        new Endpoint(
            create,
            NetworkFile.getAdHoc(),
            store,
            nodeClock,
            new SeededRandom(seed),
            NodeListener.NONE,
            new Counters(),
            this);
    messenger = endpoint.getMessenger();
    store.commit();
  }

  /** Runs two days of scheduled tasks, then checks that a restart finds the same state. */
  void checkRestart() {
    for (int hours : new int[] {0, 2, 46}) {
      clock.advanceSeconds(hours * 3600L);
      nodeClock.update();
      endpoint.runDueTasks();
    }
    store.commit();
    Messenger restarted = new FuzzedEndpoint(storage, clock, 9).messenger;
    assertThat(restarted.listContacts())
        .containsExactlyInAnyOrderElementsOf(messenger.listContacts());
    assertThat(restarted.listInbox(null, 1000)).hasSameSizeAs(messenger.listInbox(null, 1000));
  }

  @Override
  public boolean reserveSpace(int recordBytes) {
    return true;
  }

  @Override
  public void addOwnEnvelope(byte[] envelope, Priority priority) {
    assertThat(envelope).hasSize(Envelope.getLength(envelope[0]));
    sentEnvelopes.add(envelope);
  }

  @Override
  public boolean reloadOwnEnvelope(long address, Priority priority) {
    return true;
  }

  @Override
  public void removeOwnEnvelope(long address) {}

  @Override
  public void addOwnVaccine(byte[] vaccine, long expirySeconds) {
    assertThat(vaccine).hasSize(Vaccine.BYTES);
  }

  @Override
  public int getHomeZone() {
    return 0;
  }

  @Override
  public int getTripZone() {
    return -1;
  }
}
