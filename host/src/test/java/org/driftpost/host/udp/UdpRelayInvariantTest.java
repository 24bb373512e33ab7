package org.driftpost.host.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import org.driftpost.core.testing.FuzzingRelay;
import org.driftpost.core.testing.ProbedPhone;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * The invariant of relay links through the UDP transport, on loopback sockets. Time is virtual,
 * which relies on Linux delivering a loopback datagram before its send returns.
 */
@EnabledOnOs(OS.LINUX)
class UdpRelayInvariantTest {
  private static final int STEP_MILLIS = 100;
  private static final int STEP_COUNT = 300;

  @Test
  void storeHistoryAndOtherLinksChangeNothingThatARelayObserves() throws IOException {
    List<String> transcript =
        ProbedPhone.assertIndistinguishable(
            ProbedPhone.Access.WITH_ZONE_KEY, 6, 6, UdpRelayInvariantTest::runProbe);

    assertThat(transcript).anyMatch(line -> line.contains(FuzzingRelay.UPLOAD_TEXT));
  }

  private static FuzzingRelay runProbe(ProbedPhone phone, long scriptSeed) throws IOException {
    SettableClock clock = phone.network.clock;
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    FuzzingRelay relay = phone.createRelay(UdpTransport.LINK, scriptSeed);
    EventLoop loop =
        new EventLoop(
            phone.device.node, clock, new DaemonLog(new PrintWriter(Writer.nullWriter())));
    try (var unusedSelector = loop.getSelector();
        UdpTransport transport = new UdpTransport(loop, address, 0);
        DatagramChannel channel = DatagramChannel.open().connect(transport.getLocalAddress())) {
      channel.configureBlocking(false);
      byte[] frame = new byte[UdpTransport.LINK.mtuBytes()];
      for (int step = 0; step < STEP_COUNT; step++) {
        for (int length; (length = relay.pollTransmit(frame)) > 0; ) {
          channel.write(ByteBuffer.wrap(frame, 0, length));
        }
        phone.runConcurrentStep();
        transport.poll(phone.device.node, clock.getMonotonicMillis());
        for (int length; (length = channel.read(ByteBuffer.wrap(frame))) > 0; ) {
          relay.handleFrame(frame, length);
        }
        clock.advanceMillis(STEP_MILLIS);
      }
    }
    return relay;
  }
}
