package org.driftpost.core.testing;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;

/** Devices of one network, whose zones lie on a line, with one clock. */
public final class TestNetwork {
  public final SettableClock clock = new SettableClock();
  public final NetworkFile file;
  public final SeededRandom random;

  private final KeyAuthority authority;

  /** For a file from {@link #createBuilder}, or one whose keys are derived. */
  public TestNetwork(NetworkFile file, long seed) {
    this(file, TestEnrollment.SIGNING_KEY, seed);
  }

  public TestNetwork(NetworkFile file, byte[] signingKey, long seed) {
    authority = file.areKeysDerived() ? null : new KeyAuthority(signingKey, file);
    this.file = file;
    random = new SeededRandom(seed);
  }

  /** Returns a builder with one relay site of 200 workers for each zone. */
  public static NetworkBuilder createBuilder(int zoneCount) {
    NetworkBuilder builder =
        new NetworkBuilder(new SeededRandom(1).nextBytes(32), new SeededRandom(2).nextBytes(32));
    for (int site = 0; site < zoneCount; site++) {
      builder.addRelay(new RelaySite("site" + site, getPosition(site), 200));
      if (site > 0) {
        builder.addRoute(site - 1, site, 50);
      }
    }
    return builder;
  }

  public static Position getPosition(int site) {
    return new Position(site * 10_000, 0);
  }

  public int getZone(int site) {
    return file.getZoneMap().findZone(getPosition(site));
  }

  public TestDevice addPhone(int site) {
    return addDevice(Role.PHONE, site, 8_000_000, NodeListener.NONE);
  }

  public TestDevice addRelay(int site) {
    return addDevice(Role.RELAY, site, 8_000_000, NodeListener.NONE);
  }

  public TestDevice addDevice(Role role, int site, long storageBytes, NodeListener listener) {
    TestDevice device =
        new TestDevice(file, role, storageBytes, clock, random.nextLong(), listener);
    if (!file.areKeysDerived() && role == Role.PHONE) {
      device.node.enroll(authority.issueVillageCode(getPosition(site)));
    }
    device.moveTo(site);
    return device;
  }

  /** Returns the keys of a device at {@code site}: those of its village, if it is a phone. */
  public Keyring createKeyring(Role role, int site) {
    boolean enrolled = !file.areKeysDerived() && role == Role.PHONE;
    return TestEnrollment.loadKeyring(
        file, enrolled ? authority.issueVillageCode(getPosition(site)) : null, role);
  }

  /** Gives two devices an established channel. */
  public void connect(TestDevice first, String firstName, TestDevice second, String secondName) {
    byte[] secret = random.nextBytes(32);
    first
        .node
        .getMessenger()
        .importChannel(secondName, secret, true, second.node.getStatus().homeZone());
    second
        .node
        .getMessenger()
        .importChannel(firstName, secret, false, first.node.getStatus().homeZone());
  }

  /** Runs a lossless Wi-Fi encounter to its end. */
  public void meet(TestDevice first, TestDevice second) {
    new TestLink(first, second, TestLink.WIFI).runAndClose(Integer.MAX_VALUE);
  }

  /** Returns another author's envelope of {@code sizeClass} with the longest lifetime. */
  public byte[] createEnvelope(int sizeClass, int zone) {
    byte[] envelope =
        Envelope.create(
            sizeClass,
            random.nextLong(),
            clock.getWallMillis() / 1000 + Envelope.MAX_TTL_SECONDS,
            zone);
    System.arraycopy(random.nextBytes(16), 0, envelope, Envelope.HEADER_BYTES, 16);
    return envelope;
  }

  public List<byte[]> createEnvelopes(int count, int sizeClass, int zone) {
    List<byte[]> envelopes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      envelopes.add(createEnvelope(sizeClass, zone));
    }
    return envelopes;
  }
}
