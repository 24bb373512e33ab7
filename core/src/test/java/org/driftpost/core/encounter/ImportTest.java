package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** What a phone does with the envelopes that it brings from another zone. */
class ImportTest {
  private TestNetwork network = createNetwork(TestNetwork.createBuilder(4));

  private static TestNetwork createNetwork(NetworkBuilder builder) {
    builder.set(Setting.ADJUSTMENT_PROBABILITY, 0).set(Setting.RANDOM_CLAIM_SHARE, 0);
    return new TestNetwork(builder.set(Setting.ZONE_SIZE_EXPONENT, 0).build(), 1);
  }

  private void movePhone(TestDevice phone, int site) {
    network.clock.advanceSeconds(600);
    phone.node.setPosition(TestNetwork.getPosition(site));
  }

  private ScriptedPeer createPeer() {
    return new ScriptedPeer(network, Role.PHONE, TestLink.WIFI);
  }

  /** Returns the counts that a new resident of {@code site} has after meeting {@code phone}. */
  private List<Integer> meetResident(TestDevice phone, int site) {
    TestDevice resident = network.addPhone(site);
    network.meet(phone, resident);
    return List.copyOf(resident.getCounts().values());
  }

  /** Returns a phone that has come home to site 1 from site 0, with an envelope for site 2. */
  private TestDevice createReturnedPhone() {
    TestDevice phone = network.addPhone(1);
    movePhone(phone, 0);
    createPeer().offer(network.createEnvelopes(1, 0, network.getZone(2)), 40).visit(phone);
    movePhone(phone, 1);
    return phone;
  }

  @Test
  void importInTransitGoesUndividedToTheFirstResident() {
    TestDevice phone = createReturnedPhone();
    assertThat(meetResident(phone, 1)).hasSize(1);
    assertThat(phone.getCounts()).isEmpty();
  }

  @Test
  void phoneKeepsAShareWithoutUndividedImports() {
    network = createNetwork(TestNetwork.createBuilder(4).set(Setting.UNDIVIDED_IMPORTS, 0));
    TestDevice phone = createReturnedPhone();
    assertThat(meetResident(phone, 1)).hasSize(1);
    assertThat(phone.getCounts()).hasSize(1);
  }

  @Test
  void importForTheHomeZoneIsNotOfferedOnTheWay() {
    TestDevice phone = network.addPhone(0);
    movePhone(phone, 2);
    createPeer().offer(network.createEnvelopes(1, 0, network.getZone(0)), 60).visit(phone);
    movePhone(phone, 1);
    assertThat(createPeer().visit(phone).offeredEnvelopes).isEmpty();
    movePhone(phone, 0);
    assertThat(createPeer().visit(phone).offeredEnvelopes).hasSize(1);
  }

  @Test
  void importsOfOneEncounterAreOfferedTogether() {
    TestDevice phone = network.addPhone(1);
    movePhone(phone, 0);
    List<byte[]> large = network.createEnvelopes(12, 0, network.getZone(1));
    List<byte[]> small = network.createEnvelopes(12, 0, network.getZone(1));
    createPeer().offer(large, 30).offer(small, 1).visit(phone);
    network.clock.advanceSeconds(600);
    createPeer().offer(network.createEnvelopes(24, 0, network.getZone(1)), 4).visit(phone);
    movePhone(phone, 1);
    assertThat(createPeer().acceptBatches().visit(phone).offeredEnvelopes.subList(0, 24))
        .containsAll(large)
        .containsAll(small);
  }

  @Test
  void roundOffersAtMostTheLimitOfOneSource() {
    network = createNetwork(TestNetwork.createBuilder(4).set(Setting.MAX_IMPORTS_PER_SOURCE, 3));
    TestDevice phone = network.addPhone(0);
    createPeer().offer(network.createEnvelopes(20, 0, network.getZone(1)), 4).visit(phone);
    movePhone(phone, 1);
    assertThat(createPeer().visit(phone).offeredEnvelopes).hasSize(3);
  }

  @Test
  void plantedCountIsCutToTheLargestFirstCount() {
    TestDevice phone = network.addPhone(0);
    createPeer().offer(network.createEnvelopes(1, 0, network.getZone(2)), 255).visit(phone);
    assertThat(phone.getCounts().values()).containsExactly(81);
  }

  /** Returns a phone at site 1, with an import for the zone of sites 0 and 1. */
  private TestDevice createCarrierInTwoSiteZone(int count) {
    network = createNetwork(NetworkFixtures.createPairedBuilder(4));
    assertThat(network.getZone(0)).isEqualTo(network.getZone(1)).isNotEqualTo(network.getZone(2));
    TestDevice carrier = network.addPhone(0);
    movePhone(carrier, 2);
    createPeer().offer(network.createEnvelopes(1, 0, network.getZone(0)), count).visit(carrier);
    movePhone(carrier, 1);
    return carrier;
  }

  @Test
  void carrierBringsAnImportToEachSiteOnce() {
    TestDevice carrier = createCarrierInTwoSiteZone(20);
    assertThat(meetResident(carrier, 1)).containsExactly(19);
    assertThat(meetResident(carrier, 1)).isEmpty();
    movePhone(carrier, 0);
    assertThat(meetResident(carrier, 0)).containsExactly(network.file.getInt(Setting.SITE_COPIES));
    assertThat(carrier.getCounts()).isEmpty();
  }

  @Test
  void retainedCopyIsNotOfferedAfterLeavingTheZone() {
    TestDevice carrier = createCarrierInTwoSiteZone(20);
    meetResident(carrier, 1);
    for (int site : new int[] {2, 1, 0}) {
      movePhone(carrier, site);
      assertThat(meetResident(carrier, site)).isEmpty();
    }
  }

  @Test
  void smallCountRetainsNoCopy() {
    TestDevice carrier = createCarrierInTwoSiteZone(3);
    assertThat(meetResident(carrier, 1)).containsExactly(3);
    assertThat(carrier.getCounts()).isEmpty();
  }
}
