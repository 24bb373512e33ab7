package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Links with release 0.3.0, which wants every entry of a salted offer. */
class UnsaltedPeerTest {
  private static final int FAR_SITE = 7;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createBuilder(8).addGateway(0).addGateway(FAR_SITE).build(), 1);

  @Test
  void gatewayIsOfferedAddressPrefixes() {
    TestDevice hub = TestEnrollment.enrollCourier(network.addPhone(0), network.getZone(0));
    hub.moveTo(0);
    List<byte[]> envelopes = network.createEnvelopes(5, 6, network.getZone(FAR_SITE));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(hub);

    ScriptedPeer gateway =
        new ScriptedPeer(network, Role.PHONE, new LinkProperties(LinkKind.GATEWAY, 1200, 250_000))
            .setSites(FAR_SITE, FAR_SITE)
            .useUnsaltedOffers()
            .visit(hub);

    assertThat(gateway.offers.get(0).values())
        .contains(
            TestNetwork.getAddresses(envelopes).stream().mapToInt(CopyIndex::getPrefix).toArray());
  }

  /** Release 0.3.0 deletes a copy whose count of 1 it adjusts to 0. */
  @Test
  void phoneGetsACacheCopyAfterASingleCount() {
    TestDevice holder = network.addPhone(0);
    network
        .createPeer(0, 0)
        .offer(network.createEnvelopes(30, 6, network.getZone(0)), 2)
        .visit(holder);
    List<Long> pairAddresses =
        holder.getCounts().keySet().stream()
            .filter(key -> holder.getCounts().get(key) == 2)
            .toList();
    assertThat(pairAddresses).isNotEmpty();

    ScriptedPeer peer =
        network.createPeer(0, 0).useUnsaltedOffers().acceptBatches().addRounds(3).visit(holder);

    assertThat(pairAddresses)
        .allSatisfy(
            address ->
                assertThat(peer.getOfferedAddresses()).filteredOn(address::equals).hasSize(2));
  }
}
