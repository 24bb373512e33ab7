package org.driftpost.host.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import org.driftpost.core.network.GatewayKeys.HubEntry;
import org.junit.jupiter.api.Test;

class HubAddressesTest {
  private final HubAddresses addresses = new HubAddresses();

  @Test
  void previousAddressStaysUntilTheListedOneAnswers() {
    moveHub(1);
    moveHub(2);
    moveHub(3);

    assertThat(addresses.removeObsoleteAddresses(address -> address.getPort() == 1)).isFalse();
    assertThat(addresses.listAddresses()).map(InetSocketAddress::getPort).containsExactly(3, 1);
    assertThat(addresses.removeObsoleteAddresses(address -> address.getPort() == 3)).isTrue();
    assertThat(addresses.listAddresses()).map(InetSocketAddress::getPort).containsExactly(3);
  }

  @Test
  void removedHubIsNotDialed() {
    moveHub(1);
    moveHub(2);
    addresses.updateHubs(List.of());

    assertThat(addresses.listAddresses()).isEmpty();
  }

  private void moveHub(int port) {
    addresses.updateHubs(List.of(new HubEntry("hub", "localhost", port, 9, new byte[32])));
  }
}
