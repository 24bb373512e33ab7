package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** P4: two announcements of one store share no more entries than chance gives. */
class UnlinkabilityTest {
  private static final int ENVELOPE_COUNT = 1000;
  private static final int PAIR_COUNT = 60;

  /** The width of the values of a fast link's padded announcement. */
  private static final int VALUE_BITS = 29;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(1).build(), 1);
  private final List<byte[]> envelopes = network.createEnvelopes(ENVELOPE_COUNT, 0, 0);

  @Test
  void announcementsAreUnlinkableWithAnUnchangedStoreAfterRestartsAndFromClones() {
    TestDevice phone = createHolder(network);
    assertThat(isAtChance(() -> readAnnouncement(phone))).isTrue();
    assertThat(
            isAtChance(
                () -> {
                  phone.restartAfterPowerLoss();
                  return readAnnouncement(phone);
                }))
        .isTrue();
    // Each clone even repeats the same random sequence, so only the peer's key is fresh.
    assertThat(isAtChance(() -> readAnnouncement(new TestDevice(phone, 5)))).isTrue();
  }

  @Test
  void queriesAreUnlinkable() {
    TestDevice phone = network.addPhone(0);
    network.sealMessages(phone, 3, 1);
    Set<Integer> values = new HashSet<>();
    for (int i = 0; i < 4; i++) {
      Query query = network.createPeer(0, 0).visit(new TestDevice(phone, 5)).queries.get(0);
      Arrays.stream(query.values()).forEach(values::add);
    }

    // Chance repeats one value in eight such tests.
    assertThat(values).hasSizeGreaterThan(4 * Query.MAX_VALUE_COUNT - 4);
  }

  @Test
  void checkFailsIfTheSaltIsFixed() {
    TestDevice phone = createHolder(network);
    // Equal ephemeral keys on both sides give the same handshake hash, and so the same salt.
    Supplier<Set<Integer>> withFixedSalt =
        () -> {
          TestNetwork repeated = new TestNetwork(network.file, 9);
          TestDevice clone = new TestDevice(phone, 5);
          return new ScriptedPeer(repeated, Role.PHONE, TestLink.WIFI).visit(clone).announcedValues;
        };
    assertThat(isAtChance(withFixedSalt)).isFalse();
  }

  @Test
  void baselineFilterDoesNotMatchTheHashesOfAnotherEncounter() {
    TestNetwork baseline =
        new TestNetwork(
            TestNetwork.createUnbundledBuilder(1).setDesign(Design.BASELINE).build(), 1);
    TestDevice phone = createHolder(baseline);
    ScriptedPeer first = new ScriptedPeer(baseline, Role.PHONE, TestLink.WIFI).visit(phone);
    ScriptedPeer second = new ScriptedPeer(baseline, Role.PHONE, TestLink.WIFI).visit(phone);
    assertThat(countFilterMatches(first, first.getNodeSalt())).isEqualTo(ENVELOPE_COUNT);
    assertThat(countFilterMatches(second, first.getNodeSalt())).isLessThanOrEqualTo(2);
  }

  private long countFilterMatches(ScriptedPeer peer, byte[] salt) {
    int valueBits = peer.pages.get(0).valueBits();
    AddressPrf prf = new AddressPrf(salt);
    return envelopes.stream()
        .filter(
            envelope ->
                peer.announcedValues.contains(
                    Page.getValue(prf.apply(Envelope.getAddress(envelope, 0)), valueBits)))
        .count();
  }

  private TestDevice createHolder(TestNetwork holderNetwork) {
    TestDevice phone = holderNetwork.addPhone(0);
    new ScriptedPeer(holderNetwork, Role.PHONE, TestLink.WIFI).offer(envelopes, 1).visit(phone);
    return phone;
  }

  private Set<Integer> readAnnouncement(TestDevice phone) {
    return new ScriptedPeer(network, Role.PHONE, TestLink.WIFI).visit(phone).announcedValues;
  }

  /** By chance the shared entries are Poisson; the check allows 5 standard deviations. */
  private boolean isAtChance(Supplier<Set<Integer>> announcements) {
    double expectedCount = 0;
    long sharedCount = 0;
    Set<Integer> previous = announcements.get();
    for (int pair = 0; pair < PAIR_COUNT; pair++) {
      Set<Integer> current = announcements.get();
      assertThat(current.size()).isGreaterThan(ENVELOPE_COUNT / 2);
      expectedCount += Math.scalb((double) previous.size() * current.size(), -VALUE_BITS);
      sharedCount += current.stream().filter(previous::contains).count();
      previous = current;
    }
    return sharedCount <= expectedCount + 5 * Math.sqrt(expectedCount);
  }
}
