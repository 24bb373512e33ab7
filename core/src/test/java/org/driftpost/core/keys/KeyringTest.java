package org.driftpost.core.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.keys.TestEnrollment.SIGNING_KEY;
import static org.driftpost.core.keys.TestEnrollment.createAuthority;
import static org.driftpost.core.keys.TestEnrollment.loadKeyring;
import static org.driftpost.core.testing.TestNetwork.getPosition;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeyHolder.Kind;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class KeyringTest {
  private static final long NOW = 1_800_000_000;
  private static final long SWITCH = NOW + 1000;
  private static final byte[] MESSAGE = {1, 2, 3};
  private static final KeyHolder VILLAGE = createHolder(1, Kind.VILLAGE, 1);
  private static final KeyHolder LEAKED_VILLAGE = createHolder(2, Kind.VILLAGE, 1);
  private static final KeyHolder RELAY = createHolder(3, Kind.RELAY, 1);
  private static final KeyHolder STOLEN_RELAY = createHolder(4, Kind.RELAY, 1);

  private final NetworkFile network = TestNetwork.createBuilder(5).build();
  private final KeyAuthority authority = createAuthority(network);

  @Test
  void villageHoldsOwnAndAdjoiningZones() {
    Keyring keyring = loadKeyring(network, authority.issueCode(VILLAGE), Role.PHONE);
    assertThat(listZones(keyring, NOW)).containsExactly(0, 1, 2);
    assertThat(keyring.getEnrolledZone()).isEqualTo(1);
    assertThat(keyring.isCourier()).isFalse();
    assertThat(keyring.getWorkerKeys(NOW))
        .containsExactlyElementsOf(
            loadKeyring(network, authority.issueVillageCode(getPosition(4)), Role.PHONE)
                .getWorkerKeys(NOW))
        .hasSize(1);
  }

  @Test
  void courierHoldsItsRouteOnly() {
    Keyring keyring = loadKeyring(network, authority.issueCourierCode(7, 4, 0), Role.PHONE);
    assertThat(listZones(keyring, NOW)).containsExactly(0, 4);
    assertThat(keyring.getStatus(NOW, Map.of()))
        .isEqualTo(
            new EnrollmentStatus(State.ENROLLED, true, 4, 0, "site4", null, Map.of(), false));
  }

  @Test
  void relayAndUnenrolledPhoneVerifyButHoldNoKey() {
    Keyring signer = loadKeyring(network, authority.issueCode(VILLAGE), Role.PHONE);
    byte[] signature = signer.getZoneKeys(2, NOW).get(0).sign(MESSAGE);
    for (Keyring keyring :
        List.of(
            loadKeyring(network, authority.issueCode(RELAY), Role.RELAY),
            loadKeyring(network, null, Role.PHONE))) {
      assertThat(keyring.getWorkerKeys(NOW)).isEmpty();
      assertThat(listZones(keyring, NOW)).isEmpty();
      assertThat(IntStream.range(-1, 7))
          .filteredOn(zone -> keyring.verifyZoneSignature(zone, MESSAGE, signature, NOW))
          .containsExactly(2);
    }
  }

  @Test
  void derivedKeysNeedNoEnrollment() {
    NetworkFile trial = TestNetwork.createBuilder(5).set(Setting.PRIVACY_DELAY_SECONDS, 0).build();
    Keyring phone = loadKeyring(trial, null, Role.PHONE);
    Keyring relay = loadKeyring(trial, null, Role.RELAY);
    assertThat(listZones(phone, NOW)).hasSize(6);
    assertThat(phone.getWorkerKeys(NOW)).hasSize(1);
    assertThat(relay.getWorkerKeys(NOW)).isEmpty();
    byte[] signature = phone.getZoneKeys(3, NOW).get(0).sign(MESSAGE);
    assertThat(relay.verifyZoneSignature(3, MESSAGE, signature, NOW)).isTrue();
    assertThat(relay.verifyZoneSignature(2, MESSAGE, signature, NOW)).isFalse();
  }

  @Test
  void rotationExcludesRevokedHoldersThatHaveTheUpdate() {
    NetworkFile update =
        startUpdate()
            .addKeyGeneration(SWITCH)
            .addKeyHolder(VILLAGE)
            .revokeCertificate(STOLEN_RELAY.number())
            .build();
    Keyring phone = loadKeyring(update, authority.issueCode(VILLAGE), Role.PHONE);
    Keyring relay = loadKeyring(update, authority.issueCode(RELAY), Role.RELAY);
    Keyring leaked = loadKeyring(update, authority.issueCode(LEAKED_VILLAGE), Role.PHONE);
    Keyring stolen = loadKeyring(update, authority.issueCode(STOLEN_RELAY), Role.RELAY);
    assertThat(leaked.getState(NOW)).isEqualTo(State.REVOKED);
    assertThat(phone.getWorkerKeys(NOW).get(0)).isEqualTo(leaked.getWorkerKeys(NOW).get(0));
    assertThat(stolen.getState(NOW)).isEqualTo(State.REVOKED);
    assertThat(relay.getState(NOW)).isEqualTo(State.ENROLLED);

    long later = SWITCH + KeySchedule.GRACE_SECONDS;
    assertThat(phone.getNetworkKeys(later)).containsExactlyElementsOf(network.getNetworkKeys(NOW));
    assertThat(phone.getWorkerKeys(later)).doesNotContainAnyElementsOf(leaked.getWorkerKeys(NOW));
    assertThat(listZones(leaked, SWITCH)).isEmpty();
    byte[] oldSignature = leaked.getZoneKeys(1, NOW).get(0).sign(MESSAGE);
    assertThat(relay.verifyZoneSignature(1, MESSAGE, oldSignature, later - 1)).isTrue();
    assertThat(relay.verifyZoneSignature(1, MESSAGE, oldSignature, later)).isFalse();

    long unwrapEnd = SWITCH + KeySchedule.UNWRAP_SECONDS;
    assertThat(phone.getZoneKeys(1, NOW)).map(ZoneKey::generation).containsExactly(0, 1);
    assertThat(phone.getZoneKeys(1, unwrapEnd - 1)).map(ZoneKey::generation).containsExactly(1, 0);
    assertThat(phone.getZoneKeys(1, unwrapEnd)).map(ZoneKey::generation).containsExactly(1);
  }

  @Test
  void newAdjoiningZoneReachesAnExistingEnrollment() {
    NetworkBuilder builder = startUpdate().addKeyHolder(VILLAGE);
    for (int site = 0; site < 5; site++) {
      builder.addRelay(new RelaySite("site" + site, getPosition(site), 200), site);
    }
    NetworkFile update =
        builder
            .addRelay(new RelaySite("new", getPosition(5), 200))
            .addRoute(0, 1, 9)
            .addRoute(1, 2, 9)
            .addRoute(1, 5, 9)
            .build();
    Keyring keyring = loadKeyring(update, authority.issueCode(VILLAGE), Role.PHONE);
    assertThat(listZones(keyring, NOW)).containsExactly(0, 1, 2, 5);
    assertThat(update.getZoneMap().findSite(getPosition(3)))
        .isEqualTo(network.getZoneMap().findSite(getPosition(3)))
        .isNotEqualTo(network.getZoneMap().findSite(getPosition(2)));
  }

  @Test
  void enrollInstallsTheNewerFileAndTheHomeDurably() {
    NetworkFile update = startUpdate().build();
    TestDevice phone =
        new TestDevice(network, Role.PHONE, 1_000_000, new SettableClock(), 1, NodeListener.NONE);
    assertThat(phone.node.getStatus().enrollment().state()).isEqualTo(State.MISSING);
    String text = createAuthority(update).issueVillageCode(getPosition(3)).toText();
    phone.node.enroll(
        EnrollmentCode.parse("\uFEFFFord\r\n" + text.replaceAll("(.{72})", "$1\u200B\r\n")));
    phone.restartAfterPowerLoss();
    assertThat(phone.node.getNetwork()).isSameAs(update);
    assertThat(phone.node.getStatus().homeZone()).isEqualTo(3);
    assertThat(phone.node.getStatus().enrollment().state()).isEqualTo(State.ENROLLED);
    assertThatThrownBy(() -> EnrollmentCode.parse(text.substring(0, text.length() - 4)))
        .hasMessageContaining("truncated");
  }

  @Test
  void unusableCodesAreRefused() {
    EnrollmentCode code = authority.issueCode(VILLAGE);
    NetworkFile rotated = startUpdate().addKeyGeneration(SWITCH).build();
    assertThatThrownBy(() -> enrollNode(network, Role.RELAY, code))
        .hasMessageContaining("for a phone");
    assertThatThrownBy(() -> enrollNode(NetworkFile.getAdHoc(), Role.PHONE, code))
        .hasMessageContaining("another network");
    assertThatThrownBy(() -> enrollNode(rotated, Role.PHONE, code)).hasMessageContaining("revoked");
  }

  private NetworkBuilder startUpdate() {
    return NetworkBuilder.startUpdate(SIGNING_KEY, network);
  }

  private static KeyHolder createHolder(int number, Kind kind, int site) {
    return new KeyHolder(number, kind, List.of(getPosition(site)));
  }

  private static void enrollNode(NetworkFile file, Role role, EnrollmentCode code) {
    new TestDevice(file, role, 1_000_000, new SettableClock(), 1, NodeListener.NONE)
        .node.enroll(code);
  }

  private static List<Integer> listZones(Keyring keyring, long nowSeconds) {
    return IntStream.range(0, 6)
        .filter(zone -> !keyring.getZoneKeys(zone, nowSeconds).isEmpty())
        .boxed()
        .toList();
  }
}
