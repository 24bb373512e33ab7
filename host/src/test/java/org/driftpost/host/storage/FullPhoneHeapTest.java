package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a full 128 MB phone on real files, in a JVM of its own with a 64 MB heap. */
class FullPhoneHeapTest {
  private static final int PEER_COUNT = 16;

  @Test
  void fullPhoneServesSixteenPeersOrEightLinksOfOnePeer(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                FullPhoneHeapTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws IOException {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
    TestDevice phone = createFullPhone(network, Path.of(arguments[0]));
    servePeers(phone, Stream.generate(() -> network.addPhone(0)).limit(PEER_COUNT).toList());
    servePeers(phone, Collections.nCopies(8, network.addPhone(0)));
  }

  private static void servePeers(TestDevice phone, List<TestDevice> peers) {
    List<TestLink> links =
        peers.stream().map(peer -> new TestLink(phone, peer, TestLink.WIFI)).toList();
    for (int frame = 0; frame < 100; frame++) {
      links.forEach(TestLink::step);
    }

    assertThat(peers).allSatisfy(peer -> assertThat(peer.getCounts()).hasSizeGreaterThan(100));
    links.forEach(TestLink::close);
  }

  private static TestDevice createFullPhone(TestNetwork network, Path directory)
      throws IOException {
    TestDevice phone = network.addPhone(0);
    Platform platform =
        new Platform(new FileStorage(directory), network.clock, phone.random, NodeListener.NONE);
    phone.node = Node.create(platform, Role.PHONE, 128_000_000, network.file);
    phone.node.enroll(network.issueVillageCode(0));
    phone.node.setUsageLimits(new UsageLimits(86_400, 86_400, Long.MAX_VALUE));
    phone.moveTo(0);
    for (int batch = 0; batch < 400; batch++) {
      List<byte[]> envelopes = network.createEnvelopes(2000, 6, network.getZone(0));
      network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, 0.1f).visit(phone);
    }
    assertThat(phone.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isPositive();
    return phone;
  }
}
