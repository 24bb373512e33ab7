package org.driftpost.core.testing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.encounter.relay.BlockCipher;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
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

  /** As {@link #createBuilder}, for a test that needs one envelope for each message. */
  public static NetworkBuilder createUnbundledBuilder(int zoneCount) {
    return createBuilder(zoneCount).set(Setting.MAX_BUNDLE_ITEMS, 1);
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

  public TestDevice addPhoneWithoutFix(int enrolledSite) {
    TestDevice device =
        new TestDevice(file, Role.PHONE, 8_000_000, clock, random.nextLong(), NodeListener.NONE);
    device.node.enroll(issueVillageCode(enrolledSite));
    return device;
  }

  public EnrollmentCode issueVillageCode(int site) {
    return authority.issueVillageCode(getPosition(site));
  }

  public EnrollmentCode issueCourierCode(int site) {
    return authority.issueCourierCode(1, getZone(site));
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

  /** Returns the cipher with which phones encrypt for the relay at {@code site}. */
  public BlockCipher createCipher(int site) {
    return new BlockCipher(
        createKeyring(Role.PHONE, site).getZoneKeys(getZone(site), clock.getWallMillis() / 1000),
        file.getZoneMap().getZoneCount() == 1 ? 0 : file.getZoneMap().findSite(getPosition(site)));
  }

  /** Returns a phone that is enrolled at {@code enrolledSite} and now at {@code site}, on Wi-Fi. */
  public ScriptedPeer createPeer(int enrolledSite, int site) {
    return new ScriptedPeer(this, Role.PHONE, TestLink.WIFI).setSites(enrolledSite, site);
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

  /**
   * Returns the envelopes of {@code messageCount} messages from each of {@code senderCount} new
   * contacts at site 0.
   */
  public List<byte[]> sealMessages(TestDevice recipient, int senderCount, int messageCount) {
    List<byte[]> envelopes = new ArrayList<>();
    for (int i = 0; i < senderCount; i++) {
      TestDevice sender = addPhone(0);
      connect(sender, "sender" + i, recipient, "recipient");
      for (int message = 0; message < messageCount; message++) {
        sender.send("recipient", "message " + message);
      }
      envelopes.addAll(createPeer(0, 0).visit(sender).offeredEnvelopes);
    }
    return envelopes;
  }

  /** Runs a lossless Wi-Fi encounter to its end. */
  public void meet(TestDevice first, TestDevice second) {
    new TestLink(first, second, TestLink.WIFI).runAndClose(Integer.MAX_VALUE);
  }

  /** Returns another author's envelope of {@code sizeClass} with the longest lifetime. */
  public byte[] createEnvelope(int sizeClass, int zone) {
    long expirySeconds = clock.getWallMillis() / 1000 + Envelope.MAX_TTL_SECONDS;
    byte[] vaccine =
        Vaccine.create(random.nextLong(), zone, (int) (clock.getWallMillis() / 86_400_000));
    byte[] envelope =
        Envelope.create(sizeClass, Vaccine.computeAddress(vaccine, 0), expirySeconds, zone);
    System.arraycopy(vaccine, 0, envelope, Envelope.HEADER_BYTES, vaccine.length);
    return envelope;
  }

  /** Returns the vaccine of an envelope from {@link #createEnvelope}, whose body holds it. */
  public static byte[] getVaccine(byte[] envelope) {
    return Arrays.copyOfRange(
        envelope, Envelope.HEADER_BYTES, Envelope.HEADER_BYTES + Vaccine.BYTES);
  }

  public static List<Long> getAddresses(List<byte[]> envelopes) {
    return envelopes.stream().map(envelope -> Envelope.getAddress(envelope, 0)).toList();
  }

  public List<byte[]> createEnvelopes(int count, int sizeClass, int zone) {
    List<byte[]> envelopes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      envelopes.add(createEnvelope(sizeClass, zone));
    }
    return envelopes;
  }
}
