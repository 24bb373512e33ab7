package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.node.LoadedNode;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** What a phone stores in a stay does not depend on what it has brought from earlier ones. */
class LabelTest {
  private static final int CAPACITY_BYTES = 300_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = addPhone();
  private final List<byte[]> envelopes = network.createEnvelopes(10, 6, network.getZone(0));

  @Test
  void savedLabelsApplyOnlyToTheirOwnStay() {
    StorageException failure;
    int operationCount = 0;
    do {
      TestDevice traveller = addPhone();
      network.createPeer(0, 0).offer(envelopes, 4).visit(traveller);
      traveller.setFix(0);
      traveller.restart();
      assertThat(getLocalCopies(traveller).getSize()).isEqualTo(10);

      network.clock.advanceSeconds(60);
      traveller.storage.failAfter(operationCount++);
      failure = catchThrowableOfType(StorageException.class, () -> traveller.moveTo(1));
      traveller.restartAfterPowerLoss();
      traveller.moveTo(1);

      assertThat(getLocalCopies(traveller).getSize()).isZero();
    } while (failure != null || operationCount < 10);
  }

  @Test
  void privateCopyDoesNotBlockALocalOne() {
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(phone);
    phone.moveTo(1);

    network.createPeer(1, 1).sendCopies(envelopes, 4).visit(phone);

    assertThat(getLocalCopies(phone).getSize()).isEqualTo(10);
  }

  @Test
  void privateVaccineDoesNotBlockALocalCopy() {
    network.createPeer(0, 0).sendCopies(envelopes, 4).sendVaccines(envelopes).visit(phone);
    phone.moveTo(1);

    network.createPeer(1, 1).sendCopies(envelopes, 4).visit(phone);

    assertThat(getLocalCopies(phone).getSize()).isEqualTo(10);
  }

  @Test
  void privateCountedCopiesDoNotReduceTheLocalCache() {
    TestDevice emptyPhone = addPhone();
    fillCountQuota(phone, 0);
    List<byte[]> flood = network.createEnvelopes(1500, 12, 0);
    for (TestDevice device : List.of(phone, emptyPhone)) {
      device.moveTo(1);
      device.moveTo(0);
      network.createPeer(0, 0).sendCopies(flood, 4).visit(device);
    }

    assertThat(getLocalCopies(phone).getSize())
        .isEqualTo(getLocalCopies(emptyPhone).getSize())
        .isBetween(1, flood.size() - 1);
  }

  @Test
  void eachStayHasItsOwnCountQuota() {
    long firstCountedBytes = fillCountQuota(phone, 0);
    phone.moveTo(1);

    assertThat(fillCountQuota(phone, 1)).isPositive().isEqualTo(firstCountedBytes);
  }

  @Test
  void newStayResetsTheUsageLimits() {
    phone.node.setUsageLimits(new UsageLimits(60, 2, 1_000_000));
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(3000, 12, 0), 4).visit(phone);
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(phone);
    assertThat(phone.getCounts()).doesNotContainKeys(listAddresses());
    phone.moveTo(1);

    network.createPeer(1, 1).sendCopies(envelopes, 4).visit(phone);

    assertThat(phone.getCounts()).containsKeys(listAddresses());
  }

  @Test
  void airtimeOfTheStayDoesNotChangeTheOfferOfAWorkerLink() {
    int expectedLength = getOfferLengthOfAWorkerLink();
    int airtimeSeconds = UsageLimits.DEFAULT.radioSeconds() * 4 / 5;
    getLoadedNode(phone)
        .handleFrame(TestLink.RADIO, (int) (airtimeSeconds * TestLink.RADIO.bytesPerSecond()));

    assertThat(getOfferLengthOfAWorkerLink()).isEqualTo(expectedLength);
  }

  @Test
  void copyWhoseWeightAKillHasLostIsStillOffered() {
    network.createPeer(0, 0).offer(envelopes, 4).visit(phone);
    phone.restartAfterProcessKill();
    phone.setFix(0);

    assertThat(network.createPeer(0, 0).visit(phone).getOfferedAddresses())
        .contains(listAddresses());
  }

  private TestDevice addPhone() {
    return network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
  }

  private int getOfferLengthOfAWorkerLink() {
    ScriptedPeer stranger = new ScriptedPeer(network, Role.PHONE, TestLink.RADIO).setSites(5, 0);
    return stranger.visit(phone).offers.get(0).values().length;
  }

  private Long[] listAddresses() {
    return TestNetwork.getAddresses(envelopes).toArray(Long[]::new);
  }

  /** Offers more counted copies than fit, and returns the bytes of the local ones. */
  private long fillCountQuota(TestDevice device, int site) {
    List<byte[]> offered = network.createEnvelopes(300, 12, network.getZone(2));
    network.createPeer(site, site).offer(offered, 2).visit(device);
    return getLocalCopies(device).getCountedBytes();
  }

  /** No link shows the labels. */
  private static CopyIndex getLocalCopies(TestDevice device) {
    return getLoadedNode(device).copies.getCopies(Label.LOCAL);
  }

  private static LoadedNode getLoadedNode(TestDevice device) {
    return (LoadedNode) PropertyOrFieldSupport.EXTRACTION.getValueOf("loaded", device.node);
  }
}
