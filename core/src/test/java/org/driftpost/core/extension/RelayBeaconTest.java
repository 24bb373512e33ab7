package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createKey;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.routing.Router;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.time.NodeClock;
import org.junit.jupiter.api.Test;

class RelayBeaconTest {
  private static final byte[] HANDSHAKE_HASH = createKey(5);
  private static final Position BOX_POSITION = new Position(9000, 0);

  private final SettableClock clock = new SettableClock();
  private final NetworkFile network =
      createBuilder(List.of(createSite(0, 0, 200), createSite(9000, 0, 200))).build();
  private final Device box = createDevice(network, Role.RELAY);
  private final Device phone = createDevice(network, Role.PHONE);

  private record Device(Router router, RelayBeacon beacon) {}

  RelayBeaconTest() {
    box.beacon().storeCredential(RelayCredential.issue(SIGNING_KEY, 7, BOX_POSITION, createKey(3)));
  }

  @Test
  void phoneWithoutPositionLearnsTheZoneOfTheBox() {
    meetBox(phone, HANDSHAKE_HASH);
    assertThat(box.router().getCurrentZone()).isEqualTo(1);
    assertThat(phone.router().getCurrentZone()).isEqualTo(1);
  }

  @Test
  void phoneAlwaysAsksButUsesBeaconOnlyAfterItsFixHasExpired() {
    phone.beacon().handlePositionFix();
    assertThat(meetBox(phone, HANDSHAKE_HASH)).hasSize(1);
    assertThat(phone.router().getCurrentZone()).isEqualTo(Router.NO_ZONE);
    clock.advanceSeconds(3600);
    assertThat(meetBox(phone, HANDSHAKE_HASH)).hasSize(1);
    assertThat(phone.router().getCurrentZone()).isNotEqualTo(Router.NO_ZONE);
  }

  @Test
  void beaconOfAnotherLinkIsIgnored() {
    meetBox(phone, createKey(6));
    assertThat(phone.router().getCurrentZone()).isEqualTo(Router.NO_ZONE);
  }

  @Test
  void beaconOfRevokedBoxIsIgnored() {
    NetworkFile update =
        NetworkBuilder.startUpdate(SIGNING_KEY, network).revokeCertificate(7).build();
    Device updatedPhone = createDevice(update, Role.PHONE);
    meetBox(updatedPhone, HANDSHAKE_HASH);
    assertThat(updatedPhone.router().getCurrentZone()).isEqualTo(Router.NO_ZONE);
  }

  @Test
  void credentialOfAnotherOperatorIsRefused() {
    RelayCredential foreign = RelayCredential.issue(createKey(9), 1, BOX_POSITION, createKey(3));
    assertThatThrownBy(() -> box.beacon().storeCredential(foreign))
        .isInstanceOf(RefusedException.class);
  }

  private List<byte[]> meetBox(Device visitor, byte[] boxHandshakeHash) {
    return ExtensionPump.exchangeRecords(
        visitor.beacon().create(HANDSHAKE_HASH, true, Role.RELAY),
        box.beacon().create(boxHandshakeHash, false, Role.PHONE),
        10);
  }

  private Device createDevice(NetworkFile file, Role role) {
    RecordStore records = RecordStore.create(new MemoryStorage(), 1_000_000, 1, NodeListener.NONE);
    NodeClock nodeClock = new NodeClock(clock, records);
    nodeClock.update();
    Router router = new Router(file, role, records, nodeClock, new SeededRandom(1));
    return new Device(router, new RelayBeacon(file, role, records, router, clock));
  }
}
