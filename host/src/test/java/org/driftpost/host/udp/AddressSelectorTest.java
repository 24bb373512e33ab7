package org.driftpost.host.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressSelectorTest {
  private final LocalAddress home = createAddress("wlan0", "10.1.0.5");
  private final LocalAddress visit = createAddress("wlan0", "10.2.0.9");
  private final LocalAddress linkLocal = createAddress("wlan0", "fe80::1");
  private final LocalAddress office = createAddress("eth0", "192.168.0.2");
  private final LocalAddress mobile = createAddress("wwan0", "100.64.0.2");

  AddressSelectorTest() throws UnknownHostException {}

  @Test
  void configuredAddressIsFollowedOnItsInterfaceOnly() {
    AddressSelector selector = new AddressSelector.Following(home.address());
    assertThat(selector.selectAddresses(List.of(office, visit, home))).containsExactly(home);
    assertThat(selector.selectAddresses(List.of(office, mobile, linkLocal))).isEmpty();
    assertThat(selector.selectAddresses(List.of(office, linkLocal, visit))).containsExactly(visit);
  }

  @Test
  void startOutOfRangeWaitsForANewAddress() {
    AddressSelector selector = new AddressSelector.Following(home.address());
    assertThat(selector.selectAddresses(List.of(office))).isEmpty();
    assertThat(selector.selectAddresses(List.of(office, visit))).containsExactly(visit);
    assertThat(selector.selectAddresses(List.of(office, mobile))).isEmpty();
  }

  @Test
  void namedInterfacesGiveOneIpv4AddressForEachSubnet() {
    AddressSelector selector = AddressSelector.forInterfaces(List.of("wlan0", "eth0", "wlan1"));
    assertThat(selector.selectAddresses(List.of(linkLocal, home, visit, office, mobile)))
        .containsExactly(home, visit, office);
  }

  @Test
  void addedAddressDoesNotReplaceTheOneInUse() throws UnknownHostException {
    AddressSelector selector = AddressSelector.forInterfaces(List.of("wlan0"));
    LocalAddress alias = createAddress("wlan0", "10.1.0.6");
    selector.selectAddresses(List.of(home));

    assertThat(selector.selectAddresses(List.of(alias, home))).containsExactly(home);
    assertThat(selector.selectAddresses(List.of(alias))).containsExactly(alias);
  }

  @Test
  void substituteIsRoutableIfPossibleAndStays() throws UnknownHostException {
    AddressSelector selector = new AddressSelector.Following(home.address());
    LocalAddress automatic = createAddress("wlan0", "169.254.3.3");
    LocalAddress alias = createAddress("wlan0", "10.3.0.6");
    selector.selectAddresses(List.of(home));

    assertThat(selector.selectAddresses(List.of(automatic))).containsExactly(automatic);
    assertThat(selector.selectAddresses(List.of(automatic, visit))).containsExactly(visit);
    assertThat(selector.selectAddresses(List.of(alias, visit))).containsExactly(visit);
  }

  private static LocalAddress createAddress(String name, String literal)
      throws UnknownHostException {
    return new LocalAddress(name, InetAddress.getByName(literal), 24);
  }
}
