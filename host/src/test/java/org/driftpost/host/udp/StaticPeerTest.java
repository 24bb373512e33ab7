package org.driftpost.host.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaticPeerTest {
  private static final long TIMEOUT_NANOS = 20_000_000_000L;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);

  @Test
  void peerIsDialedByItsHostName() throws IOException {
    assertEncounter("127.0.0.1", "localhost");
  }

  /** Linux answers a datagram for 127.0.0.2 from 127.0.0.1. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void wildcardListenerMayAnswerFromAnotherAddress() throws IOException {
    assertEncounter("0.0.0.0", "127.0.0.2");
  }

  /** The clock stands still, so no timeout can end the encounter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerLearnsThatANewStayHasEndedTheEncounter(boolean isDialerMoving) throws IOException {
    Node dialingNode = network.addPhone(0).node;
    Node listeningNode = network.addPhone(0).node;
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    InetSocketAddress loopback = SocketAddresses.parse("127.0.0.1:0");
    try (EventLoop loop = new EventLoop(dialingNode, network.clock, log);
        UdpTransport listener = new UdpTransport(loop, loopback, 0);
        UdpTransport dialer = new UdpTransport(loop, loopback, 0)) {
      dialer.setStaticPeers(List.of(listener.getLocalAddress()));
      long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
      while ((listeningNode.getCounters().get(Counter.ENCOUNTERS) == 0
              || dialer.getGauges().get("udp_idle_dialed_encounters") == 0)
          && System.nanoTime() < deadlineNanos) {
        dialer.poll(dialingNode, 0);
        listener.poll(listeningNode, 0);
      }
      UdpTransport peer = isDialerMoving ? listener : dialer;
      assertThat(peer.getGauges()).containsEntry("udp_encounters", 1L);

      (isDialerMoving ? dialingNode : listeningNode).setPosition(TestNetwork.getPosition(1));
      while (peer.getGauges().get("udp_encounters") > 0 && System.nanoTime() < deadlineNanos) {
        dialer.poll(dialingNode, 0);
        listener.poll(listeningNode, 0);
      }

      assertThat(peer.getGauges()).containsEntry("udp_encounters", 0L);
    }
  }

  private void assertEncounter(String listenHost, String dialedHost) throws IOException {
    Node dialingNode = network.addPhone(0).node;
    Node listeningNode = network.addPhone(0).node;
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    try (EventLoop loop = new EventLoop(dialingNode, network.clock, log);
        UdpTransport listener = new UdpTransport(loop, new InetSocketAddress(listenHost, 0), 0);
        UdpTransport dialer = new UdpTransport(loop, SocketAddresses.parse("127.0.0.1:0"), 0)) {
      String peer = dialedHost + ":" + listener.getLocalAddress().getPort();
      dialer.setStaticPeers(List.of(SocketAddresses.parseDeferred(peer)));

      long startNanos = System.nanoTime();
      while (listeningNode.getCounters().get(Counter.ENCOUNTERS) == 0
          && System.nanoTime() - startNanos < TIMEOUT_NANOS) {
        dialer.poll(dialingNode, 0);
        listener.poll(listeningNode, 0);
      }

      assertThat(listeningNode.getCounters().get(Counter.ENCOUNTERS)).isOne();
    }
  }
}
