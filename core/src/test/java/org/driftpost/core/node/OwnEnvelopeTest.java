package org.driftpost.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.carry.Share;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pending message has an envelope that its recipient recognizes, after borders and restarts. */
class OwnEnvelopeTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final TestDevice contact = network.addPhone(1);

  @BeforeEach
  void connect() {
    network.connect(phone, "phone", contact, "contact");
  }

  @Test
  void messagesArriveThroughACarrierAfterManyPrivateBorders() {
    phone.node.setPrivateTravel(true);
    for (int index = 0; index < 40; index++) {
      phone.send("contact", "report " + index);
    }
    for (int border = 0; border < 25; border++) {
      phone.moveTo((border + 1) % 2);
    }

    assertThat(carryToContact()).hasSize(40);
  }

  @Test
  void messageErasedUnderAnUntrustedClockIsSealedAfterARestart() {
    phone.node.setPrivateTravel(true);
    phone.send("contact", "hello");
    long wallMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(wallMillis - 2 * DAY_MILLIS);
    phone.restart();
    phone.moveTo(1);
    assertThat(phone.getCounts()).isEmpty();
    network.clock.setWallMillis(wallMillis);
    phone.restart();
    phone.setFix(1);

    assertThat(carryToContact()).containsExactly("hello");
  }

  @Test
  void restartKeepsTheEnvelopeThatItFinds() {
    phone.send("contact", "hello");
    List<Long> addresses = List.copyOf(phone.getCounts().keySet());

    phone.restartAfterPowerLoss();
    phone.node.runDueTasks();

    assertThat(phone.getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void urgentMessageKeepsItsFlagAndWeightAfterAKill() {
    phone.node.getMessenger().send("contact", new byte[1], 3600, null, true);

    phone.restartAfterProcessKill();
    phone.setFix(0);

    ScriptedPeer peer = network.createPeer(0, 0).visit(phone);
    Share share = peer.getOfferedShare(peer.getOfferedAddresses().get(0));
    assertThat(share.urgent()).isTrue();
    assertThat(share.weight()).isGreaterThan(1);
  }

  private List<String> carryToContact() {
    TestDevice carrier = network.addPhone(1);
    network.meet(phone, carrier);
    network.meet(carrier, contact);
    return contact.receiveTexts();
  }
}
