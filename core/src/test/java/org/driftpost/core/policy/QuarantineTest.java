package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.carry.Share;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a peer without the zone key sends must not change, at once, a link that it can measure. */
class QuarantineTest {
  private static final int SITE = 1;
  private static final int FAR_SITE = 5;
  private static final int HOUR_SECONDS = 3600;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(SITE);
  private final List<byte[]> envelopes = network.createEnvelopes(20, 15, network.getZone(SITE));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bytesOfATunnelHideWhetherAVisitorHoldsPlantedEnvelopes(boolean urgent) {
    TestDevice tagged = network.addPhone(0);
    TestDevice untagged = network.addPhone(0);
    network.createPeer(0, 0).sendCopies(envelopes, 0.001f).visit(tagged);

    assertThat(measureTunnelKilobytes(tagged, urgent))
        .isEqualTo(measureTunnelKilobytes(untagged, urgent));
  }

  @Test
  void copiesAreOfferedAfter15To60Minutes() {
    createStranger().sendCopies(envelopes, 1).visit(phone);

    network.clock.advanceSeconds(14 * 60);
    assertThat(createResident().visit(phone).offeredEnvelopes).isEmpty();
    // A further copy must not postpone the release.
    createStranger().sendCopies(envelopes.subList(0, 1), 1).visit(phone);
    network.clock.advanceSeconds(46 * 60);

    assertThat(createResident().visit(phone).offeredEnvelopes).hasSameSizeAs(envelopes);
  }

  @Test
  void moveToAnotherZoneReleasesCopies() {
    createStranger().sendCopies(envelopes, 1).visit(phone);

    phone.moveTo(0);

    assertThat(network.createPeer(0, 0).visit(phone).offeredEnvelopes).hasSameSizeAs(envelopes);
  }

  @Test
  void restartLeavesNoCopyQuarantined() {
    createStranger().sendCopies(envelopes, 1).visit(phone);

    phone.restart();

    assertThat(createResident().visit(phone).offeredEnvelopes).hasSameSizeAs(envelopes);
  }

  @Test
  void recipientsQueryIsAnsweredAtOnce() {
    createStranger().sendCopies(envelopes, 1).visit(phone);

    assertThat(createResident().query(envelopes).visit(phone).replies).hasSameSizeAs(envelopes);
  }

  @Test
  void copiesAreWantedUntilAResidentSendsThem() {
    createStranger().sendCopies(envelopes, 1).visit(phone);
    assertThat(createResident().probe(envelopes).visit(phone).answers).containsOnly(Offer.WANTED);

    createResident().sendCopies(envelopes, 1).visit(phone);

    assertThat(createResident().probe(envelopes).visit(phone).answers).containsOnly(Offer.HELD);
  }

  @Test
  void copiesAreUploadedOnlyAfterTheirRelease() {
    createStranger().sendCopies(envelopes, 1).visit(phone);
    assertThat(listCopiesBehindARelay()).isEmpty();

    network.clock.advanceSeconds(HOUR_SECONDS);

    assertThat(listCopiesBehindARelay()).hasSameSizeAs(envelopes);
  }

  @Test
  void relaysReportIsQuarantined() {
    new ScriptedPeer(network, Role.RELAY, TestLink.WIFI)
        .setSites(SITE, SITE)
        .addRecord(RecordKind.createRecord(RecordKind.REPORT, envelopes.get(0)))
        .visit(phone);
    assertThat(createResident().visit(phone).offeredEnvelopes).isEmpty();

    network.clock.advanceSeconds(HOUR_SECONDS);

    assertThat(createResident().visit(phone).offeredEnvelopes).containsExactly(envelopes.get(0));
  }

  @Test
  void strangerCannotChangeTheShareOfAReleasedCopy() {
    List<byte[]> first = envelopes.subList(0, 1);
    createResident().sendCopies(first, 1).visit(phone);

    createStranger().sendCopies(first, new Share(4, false, true)).visit(phone);

    ScriptedPeer resident = createResident().visit(phone);
    assertThat(resident.offeredEnvelopes).hasSize(1);
    Share share = resident.getOfferedShare(TestNetwork.getAddresses(first).get(0));
    assertThat(share.weight()).isEqualTo(0.5f);
    assertThat(share.urgent()).isFalse();
  }

  @Test
  void strangersVaccineDeletesNoCarriedCopy() {
    createResident().sendCopies(envelopes, 1).visit(phone);

    createStranger().sendVaccines(envelopes).visit(phone);

    assertThat(createResident().probe(envelopes).visit(phone).answers).containsOnly(Offer.HELD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlyRoundOfAnotherLinkHidesWhetherACopyWasHeld(boolean held) {
    if (held) {
      createResident().sendCopies(envelopes, 1).visit(phone);
    }
    TestLink link = new TestLink(phone, network.addPhone(SITE), TestLink.WIFI).runFor(130, false);
    createStranger().sendCopies(envelopes, 1).visit(phone);
    long controlBytes = phone.node.getCounters().get(Counter.CONTROL_BYTES);

    link.runFor(10, false);

    assertThat(phone.node.getCounters().get(Counter.CONTROL_BYTES)).isGreaterThan(controlBytes);
  }

  private long measureTunnelKilobytes(TestDevice visitor, boolean urgent) {
    visitor.moveTo(SITE);
    TestDevice resident = network.addPhone(SITE);
    createStranger().sendCopies(envelopes, new Share(4, false, urgent)).visit(resident);
    long bytesBefore = resident.node.getCounters().get(Counter.FRAME_BYTES_SENT);
    network.meet(visitor, resident);
    return (resident.node.getCounters().get(Counter.FRAME_BYTES_SENT) - bytesBefore) / 1000;
  }

  /** Returns what another phone holds after the two have visited a new relay. */
  private List<Long> listCopiesBehindARelay() {
    TestDevice relay = network.addRelay(SITE);
    TestDevice neighbor = network.addPhone(SITE);
    network.meet(phone, relay);
    network.meet(neighbor, relay);
    return List.copyOf(neighbor.getCounts().keySet());
  }

  private ScriptedPeer createStranger() {
    return network.createPeer(FAR_SITE, SITE);
  }

  private ScriptedPeer createResident() {
    return network.createPeer(SITE, SITE);
  }
}
