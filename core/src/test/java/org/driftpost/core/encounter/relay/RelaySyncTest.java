package org.driftpost.core.encounter.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An fsync delays the phone's next frame by milliseconds, which a relay can measure. */
class RelaySyncTest {
  enum Activity {
    NONE,
    RECEIVES,
    SENDS,
    SENDS_SEVERAL_BLOCKS
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recipientAndAuthorSyncAtTheSameFramesAsAnyPhone(boolean fast) {
    LinkProperties link = fast ? TestLink.WIFI : TestLink.RADIO;

    List<Integer> expected = listSyncSteps(link, Activity.NONE);

    assertThat(listSyncSteps(link, Activity.RECEIVES)).isEqualTo(expected);
    assertThat(listSyncSteps(link, Activity.SENDS)).isEqualTo(expected);
    assertThat(listSyncSteps(link, Activity.SENDS_SEVERAL_BLOCKS)).isEqualTo(expected);
  }

  /** Returns the steps of one visit in which the phone syncs its disk. */
  private static List<Integer> listSyncSteps(LinkProperties properties, Activity activity) {
    TestNetwork network = new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
    TestDevice phone = network.addPhone(0);
    TestDevice neighbor = network.addPhone(0);
    TestDevice relay = network.addRelay(0);
    network.connect(phone, "phone", network.addPhone(1), "contact");
    List<byte[]> envelopes =
        new ArrayList<>(
            network.sealMessages(activity == Activity.RECEIVES ? phone : neighbor, 1, 1));
    envelopes.addAll(network.createEnvelopes(properties.isFast() ? 30 : 3, 15, 0));
    ScriptedUploader.upload(network, 0, relay, envelopes);
    network.meet(phone, network.addRelay(0));
    if (activity == Activity.SENDS) {
      phone.send("contact", "hello");
    }
    for (int i = 0; activity == Activity.SENDS_SEVERAL_BLOCKS && i < 60; i++) {
      phone.send("contact", IncompressibleText.createString(140));
    }
    // Seals the burst's count marker, whose fsync TimingLeakTest shows.
    network.createPeer(0, 0).removeKeys().visit(phone);
    phone.random.setSeed(1);
    relay.random.setSeed(2);

    TestLink link = new TestLink(phone, relay, properties);
    List<Integer> steps = new ArrayList<>();
    boolean running = true;
    for (int step = 0; running; step++) {
      long syncCount = phone.storage.getSyncCount();
      running = link.step();
      if (phone.storage.getSyncCount() > syncCount) {
        steps.add(step);
      }
    }
    assertThat(phone.receiveTexts()).hasSize(activity == Activity.RECEIVES ? 1 : 0);
    return steps;
  }
}
