package org.driftpost.host.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostLookupTest {
  @Test
  void lookupIsRepeatedAfterARefusal() throws InterruptedException {
    AtomicBoolean refusing = new AtomicBoolean(true);
    HostLookup lookup =
        new HostLookup(
            "hub.invalid",
            () -> {},
            host -> {
              if (refusing.getAndSet(false)) {
                throw new SecurityException("Permission denied");
              }
              return new InetAddress[] {InetAddress.getLoopbackAddress()};
            });

    assertThat(waitForAddresses(lookup)).isEmpty();
    assertThat(waitForAddresses(lookup)).containsExactly(InetAddress.getLoopbackAddress());
  }

  private static InetAddress[] waitForAddresses(HostLookup lookup) throws InterruptedException {
    InetAddress[] addresses;
    while ((addresses = lookup.pollAddresses()) == null) {
      Thread.sleep(1);
    }
    return addresses;
  }
}
