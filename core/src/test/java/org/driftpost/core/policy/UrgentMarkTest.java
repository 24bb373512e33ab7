package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Share;
import org.driftpost.core.model.Role;
import org.driftpost.core.node.LoadedNode;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** An offer makes a held copy urgent only if it is of the same envelope. */
class UrgentMarkTest {
  private static final Share URGENT = new Share(1e-6f, false, true);

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice sender = addPhone();
  private final TestDevice receiver = addPhone();

  /** About 14 of the offered values falsely match a copy of the receiver. */
  @Test
  void falseMatchMarksNoCopyAndWithholdsNone() {
    List<byte[]> urgent = storeCopies(sender, createEnvelopes(4000), URGENT);
    storeCopies(receiver, createEnvelopes(60_000), new Share(1e-9f, false, false));

    network.meet(sender, receiver);

    List<Long> expectedAddresses = TestNetwork.getAddresses(urgent);
    List<Long> markedAddresses = listUrgentAddresses(receiver);
    assertThat(markedAddresses.stream().filter(each -> !expectedAddresses.contains(each)))
        .isEmpty();
    // Two offered addresses with one value are listed once.
    assertThat(markedAddresses.size()).isGreaterThan(3995);
  }

  @Test
  void holderLearnsThatItsCopyIsUrgent() {
    List<byte[]> urgent = storeCopies(sender, createEnvelopes(10), URGENT);
    storeCopies(receiver, urgent, new Share(1e-9f, false, false));

    network.meet(sender, receiver);

    assertThat(listUrgentAddresses(receiver))
        .containsExactlyInAnyOrderElementsOf(TestNetwork.getAddresses(urgent));
    assertThat(receiver.getCounts()).hasSize(urgent.size());
  }

  private TestDevice addPhone() {
    return network.addDevice(Role.PHONE, 0, 128_000_000, NodeListener.NONE);
  }

  private List<byte[]> createEnvelopes(int count) {
    return network.createEnvelopes(count, 6, network.getZone(4));
  }

  private List<byte[]> storeCopies(TestDevice device, List<byte[]> envelopes, Share share) {
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, share).visit(device);
    return envelopes;
  }

  private static List<Long> listUrgentAddresses(TestDevice device) {
    CopyIndex index =
        ((LoadedNode) PropertyOrFieldSupport.EXTRACTION.getValueOf("loaded", device.node))
            .copies.getCopies(Label.LOCAL);
    List<Long> addresses = new ArrayList<>();
    index.forEachUrgent(slot -> addresses.add(index.getAddress(slot)));
    return addresses;
  }
}
