package org.driftpost.daemon.serial;

import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.Beacon;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.testing.LinkAdapter;

/** In place of a node: sends a fixed number of records on each real link, to load the channel. */
final class BulkSource implements EncounterSource {
  static final int RECORD_BYTES = 300;
  private static final byte[] NETWORK_KEY = new byte[32];

  private final Clock clock;
  private final RandomSource random;
  private final int recordsPerLink;
  long receivedBytes;
  int establishedCount;

  BulkSource(Clock clock, RandomSource random, int recordsPerLink) {
    this.clock = clock;
    this.random = random;
    this.recordsPerLink = recordsPerLink;
  }

  @Override
  public byte[] createBeacon() {
    return Beacon.create(NETWORK_KEY, random);
  }

  @Override
  public Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length) {
    boolean beacon = Beacon.isBeacon(NETWORK_KEY, frame, length);
    BulkEncounter encounter = new BulkEncounter(beacon, properties);
    return beacon || encounter.link.handleFrame(frame, length) ? encounter : null;
  }

  private final class BulkEncounter extends LinkAdapter implements Link.Handler {
    final Link link;
    private int remainingCount = recordsPerLink;

    BulkEncounter(boolean initiator, LinkProperties properties) {
      link = new Link(initiator, NETWORK_KEY, properties, clock, random, this);
    }

    @Override
    protected Link getLink() {
      return link;
    }

    @Override
    public void handleEstablished(byte[] handshakeHash, boolean initiator) {
      establishedCount++;
    }

    @Override
    public void handleRecord(byte[] buffer, int offset, int length) {
      receivedBytes += length;
    }

    @Override
    public byte[] pollRecord() {
      return remainingCount-- > 0 ? new byte[RECORD_BYTES] : null;
    }
  }
}
