package org.driftpost.host.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.junit.jupiter.api.Test;

class UdpEndpointTest {
  /** A call that runs between two datagrams may close the transport, whose poll then continues. */
  @Test
  void closedEndpointDialsNoPeer() throws IOException {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    Node node = network.addPhone(0).node;
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    try (EventLoop loop = new EventLoop(node, network.clock, log);
        DatagramSocket peer = new DatagramSocket(loopback)) {
      UdpEndpoint endpoint = new UdpEndpoint(loop, loopback, 0);
      endpoint.dialer.setStaticPeers(List.of((InetSocketAddress) peer.getLocalSocketAddress()));
      endpoint.poll(node, 0);
      assertThat(endpoint.dialer.getSockets()).hasSize(1);

      endpoint.close();
      endpoint.poll(node, 10_000);

      assertThat(endpoint.dialer.getSockets()).isEmpty();
      assertThat(loop.getSelector().keys()).noneMatch(SelectionKey::isValid);
    }
  }

  @Test
  void peersThatDoNotAnswerLeaveTheEncounterTableFree() throws IOException {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    Node node = network.addPhone(0).node;
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    List<DatagramSocket> peers = new ArrayList<>();
    try (EventLoop loop = new EventLoop(node, network.clock, log);
        UdpEndpoint endpoint = new UdpEndpoint(loop, loopback, 0)) {
      while (peers.size() < Node.MAX_ENCOUNTER_COUNT) {
        peers.add(new DatagramSocket(loopback));
      }
      endpoint.dialer.setStaticPeers(
          peers.stream().map(peer -> (InetSocketAddress) peer.getLocalSocketAddress()).toList());
      endpoint.poll(node, 0);

      assertThat(node.startEncounter(UdpTransport.LINK)).isNotNull();
    } finally {
      peers.forEach(DatagramSocket::close);
    }
  }
}
