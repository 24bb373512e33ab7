package org.driftpost.core.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.keys.TestEnrollment.enrollCourier;
import static org.driftpost.core.keys.TestEnrollment.enrollPhone;

import java.util.List;
import java.util.Map;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class OneTimeCodeTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(40).build(), 1);
  private final TestDevice issuer = enrollPhone(network.addPhone(2), 2);
  private final String text = issuer.node.createOneTimeCode().toText();

  @Test
  void newPhoneEnrollsInAnEncounterWithTheIssuerOnly() {
    assertThat(text).hasSizeLessThan(160);
    TestDevice phone = createPhone(text);
    phone.node.setPosition(TestNetwork.getPosition(9));
    network.meet(phone, enrollPhone(network.addPhone(2), 2));
    assertThat(getState(phone)).isEqualTo(State.PENDING);
    issuer.restartAfterPowerLoss();
    phone.restartAfterPowerLoss();

    network.meet(issuer, phone);
    phone.restartAfterPowerLoss();

    assertThat(phone.node.getNetwork()).isSameAs(network.file);
    assertThat(phone.node.getStatus().homeZone()).isEqualTo(2);
    assertThat(phone.node.getStatus().enrollment())
        .isEqualTo(
            new EnrollmentStatus(
                State.ENROLLED, false, 2, 0, "site2", CodeState.FINISHED, Map.of(), false));
  }

  @Test
  void interruptedTransferResumesForTheFirstClaimantOnly() {
    TestDevice phone = createPhone(text);
    new TestLink(phone, issuer, new LinkProperties(LinkKind.RADIO, 254, 680))
        .runFor(2, true)
        .close();
    assertThat(getState(phone)).isEqualTo(State.PENDING);
    issuer.restartAfterPowerLoss();
    TestDevice photographer = createPhone(text);

    network.meet(photographer, issuer);
    phone.node.enroll(EnrollmentCode.parse(text));
    network.meet(phone, issuer);

    assertThat(getState(photographer)).isEqualTo(State.MISSING);
    assertThat(getState(phone)).isEqualTo(State.ENROLLED);
  }

  @Test
  void codeIsSpentIfTheIssuerLosesPowerBeforeItsEncounterEnds() {
    TestDevice phone = createPhone(text);
    new TestLink(phone, issuer, TestLink.WIFI).runFor(1, true);
    assertThat(getState(phone)).isEqualTo(State.ENROLLED);
    issuer.restartAfterPowerLoss();
    TestDevice second = createPhone(text);

    network.meet(second, issuer);
    second.restartAfterPowerLoss();

    assertThat(getState(second)).isEqualTo(State.MISSING);
    assertThat(second.node.getStatus().enrollment().acceptedCode()).isEqualTo(CodeState.USED);
    assertThatThrownBy(() -> second.node.enroll(EnrollmentCode.parse(text)))
        .hasMessageContaining("has been used");
  }

  @Test
  void restoredIssuerHonorsNoEarlierCode() {
    issuer.node.handleRestore();
    TestDevice phone = createPhone(text);
    network.meet(phone, issuer);
    assertThat(getState(phone)).isEqualTo(State.PENDING);
  }

  @Test
  void issuerLearnsThatTheEnrollmentHasFinished() {
    assertThat(issuer.node.getStatus().enrollment().issuedCode()).isEqualTo(CodeState.WAITING);
    TestDevice phone = createPhone(text);
    network.meet(phone, issuer);
    assertThat(issuer.node.getStatus().enrollment().issuedCode()).isEqualTo(CodeState.CLAIMED);
    network.meet(phone, issuer);
    issuer.restartAfterPowerLoss();
    assertThat(issuer.node.getStatus().enrollment().issuedCode()).isEqualTo(CodeState.FINISHED);
  }

  @Test
  void codeExpiresAfterAnHour() {
    TestDevice phone = createPhone(text);
    network.clock.advanceSeconds(3600);
    assertThat(getState(phone)).isEqualTo(State.MISSING);
    assertThat(phone.node.getStatus().enrollment().acceptedCode()).isEqualTo(CodeState.EXPIRED);
    assertThatThrownBy(() -> createPhone(text)).hasMessageContaining("expired");
  }

  @Test
  void codeFromALateDateEndsWithTheCorrection() {
    long wallMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(wallMillis + 365 * 86_400_000L);
    String lateText = issuer.node.createOneTimeCode().toText();
    network.clock.setWallMillis(wallMillis);
    TestDevice phone = createPhone(lateText);

    network.meet(phone, issuer);

    assertThat(getState(phone)).isEqualTo(State.PENDING);
  }

  @Test
  void phoneThatMissedARotationMovesToTheIssuersVillage() {
    TestDevice phone = enrollPhone(network.addPhone(2), 30);
    NetworkFile rotated =
        NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, network.file)
            .addKeyGeneration(1)
            .build();
    KeyHolder village =
        new KeyHolder(1, KeyHolder.Kind.VILLAGE, List.of(TestNetwork.getPosition(2)));
    issuer.node.enroll(TestEnrollment.createAuthority(rotated).issueCode(village));

    phone.node.enroll(issuer.node.createOneTimeCode());
    network.meet(phone, issuer);

    assertThat(phone.node.getStatus().enrollment())
        .isEqualTo(
            new EnrollmentStatus(
                State.ENROLLED, false, 2, 1, "site2", CodeState.FINISHED, Map.of(), false));
  }

  @Test
  void courierEnrollsNobodyAndAnIssuerRefusesItsOwnCode() {
    TestDevice courier = enrollCourier(network.addPhone(2), 2, 3);
    assertThatThrownBy(() -> courier.node.createOneTimeCode()).hasMessageContaining("village");
    assertThatThrownBy(() -> issuer.node.enroll(EnrollmentCode.parse(text)))
        .hasMessageContaining("this phone");
  }

  private TestDevice createPhone(String codeText) {
    EnrollmentCode code = EnrollmentCode.parse(codeText);
    long seed = network.random.nextLong();
    TestDevice phone =
        new TestDevice(
            code.getNetwork(), Role.PHONE, 1_000_000, network.clock, seed, NodeListener.NONE);
    phone.node.enroll(code);
    return phone;
  }

  private static State getState(TestDevice device) {
    return device.node.getStatus().enrollment().state();
  }
}
