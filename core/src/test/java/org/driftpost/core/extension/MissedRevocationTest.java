package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.List;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored operator signs files that lack the revocation of one that phones already have. */
class MissedRevocationTest {
  private static final int MISSED_NUMBER = 1_000_001;

  private final TestNetwork network =
      new TestNetwork(
          createBuilder(List.of(createSite(0, 0, 200), createSite(10_000, 0, 200))).build(),
          SIGNING_KEY,
          1);
  private final NetworkFile missed = revokeNumber(network.file, MISSED_NUMBER);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void missedFileReturnsThroughAnotherPhoneUntilAFileHasItsRevocation(int updateCount) {
    NetworkFile latest = network.file;
    for (int index = 0; index < updateCount; index++) {
      latest = revokeNumber(latest, 7 + index);
    }
    TestDevice operator = addPhone(latest);
    TestDevice carrier = addPhone(latest);
    TestDevice holder = addPhone(missed);

    meetRepeatedly(carrier, holder);
    carrier.restartAfterPowerLoss();
    meetRepeatedly(carrier, operator);

    assertThat(operator.node.getNetwork()).isSameAs(latest);
    assertThat(operator.node.getMissedNetwork()).isSameAs(missed);
    NetworkFile merged = revokeNumber(latest, MISSED_NUMBER);
    operator.node.updateNetwork(merged);
    meetRepeatedly(operator, carrier);
    meetRepeatedly(carrier, holder);
    for (TestDevice phone : List.of(operator, carrier, holder)) {
      assertThat(phone.node.getNetwork()).isSameAs(merged);
      assertThat(phone.node.getMissedNetwork()).isNull();
    }
  }

  @Test
  void missedFileOutlastsFurtherUpdatesThatLackItsRevocation() {
    TestDevice phone = addPhone(missed);
    NetworkFile latest = revokeNumber(network.file, 7);
    for (int number = 8; number < 11; number++) {
      latest = revokeNumber(latest, number);
      phone.node.updateNetwork(latest);
    }

    assertThat(phone.node.getMissedNetwork()).isSameAs(missed);
  }

  @Test
  void fileThatAddsNoRevocationIsKeptOnlyWhileItHasTheInstalledSerialNumber() {
    NetworkFile conflicting = NetworkBuilder.startUpdate(SIGNING_KEY, network.file).build();
    TestDevice holder = addPhone(missed);
    TestDevice other = addPhone(conflicting);

    meetRepeatedly(holder, other);
    assertThat(holder.node.getMissedNetwork()).isSameAs(conflicting);
    assertThat(other.node.getMissedNetwork()).isSameAs(missed);

    holder.node.updateNetwork(revokeNumber(missed, 7));
    meetRepeatedly(holder, other);
    assertThat(holder.node.getMissedNetwork()).isNull();
    assertThat(other.node.getMissedNetwork()).isNull();
  }

  @Test
  void missedRevocationOfAnOfficeAndAHubHoldsAndReturns() {
    byte[] officeKey = network.addPhone(0).node.getMessenger().getOffice().getPublicKey();
    NetworkFile backup =
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
            .putOffice(new OfficeEntry("North", officeKey, false))
            .putHub("hub", "hub.example", 1, MISSED_NUMBER)
            .build();
    NetworkFile withoutOffice =
        NetworkBuilder.startUpdate(SIGNING_KEY, backup)
            .putOffice(new OfficeEntry("North", officeKey, true))
            .build();
    NetworkFile latest = revokeNumber(revokeNumber(backup, 7), 8);

    List<NetworkFile> afterOffice = returnMissedFile(withoutOffice, latest);
    List<NetworkFile> afterHub = returnMissedFile(revokeNumber(backup, MISSED_NUMBER), latest);

    assertThat(afterOffice).allMatch(file -> file.getOfficeKeys().find(officeKey).isRevoked());
    assertThat(afterHub).allMatch(file -> file.getGatewayKeys().hubs().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void missedFileReturnsIfOnlyOnePhoneHasAFix(boolean holderHasFix) {
    NetworkFile latest = revokeNumber(revokeNumber(network.file, 7), 8);
    TestDevice holder = holderHasFix ? network.addPhone(0) : network.addPhoneWithoutFix(0);
    TestDevice operator = holderHasFix ? network.addPhoneWithoutFix(0) : network.addPhone(0);
    holder.node.updateNetwork(missed);
    operator.node.updateNetwork(latest);

    meetRepeatedly(holder, operator);

    assertThat(operator.node.getMissedNetwork()).isSameAs(missed);
  }

  @Test
  void missedRotationReturns() {
    NetworkFile rotated =
        NetworkBuilder.startUpdate(SIGNING_KEY, network.file).addKeyGeneration(1L << 31).build();

    returnMissedFile(rotated, revokeNumber(revokeNumber(network.file, 7), 8));
  }

  /** Asserts that {@code missedFile} reaches the operator, and returns the files now in use. */
  private List<NetworkFile> returnMissedFile(NetworkFile missedFile, NetworkFile latest) {
    TestDevice operator = addPhone(latest);
    TestDevice holder = addPhone(missedFile);
    meetRepeatedly(operator, holder);
    holder.restartAfterPowerLoss();
    assertThat(operator.node.getMissedNetwork()).isSameAs(missedFile);
    assertThat(holder.node.getNetwork().encode()).isEqualTo(latest.encode());
    return List.of(operator.node.getNetwork(), holder.node.getNetwork());
  }

  private TestDevice addPhone(NetworkFile file) {
    TestDevice phone = network.addPhone(0);
    phone.node.updateNetwork(file);
    return phone;
  }

  /** Storing a file ends the encounter. */
  private void meetRepeatedly(TestDevice first, TestDevice second) {
    for (int count = 0; count < 3; count++) {
      network.meet(first, second);
    }
  }

  private static NetworkFile revokeNumber(NetworkFile previous, int number) {
    return NetworkBuilder.startUpdate(SIGNING_KEY, previous).revokeCertificate(number).build();
  }
}
