package org.driftpost.core.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.extension.ExtensionPump.exchangeRecords;
import static org.driftpost.core.network.NetworkFixtures.NETWORK_KEY;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createKey;
import static org.driftpost.core.network.NetworkFixtures.createRandomSites;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.core.encounter.Extension;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

class NetworkTransferTest {
  private final NetworkFile first = createBuilder(createRandomSites(300, 200_000, 1)).build();
  private final NetworkFile second = NetworkBuilder.startUpdate(SIGNING_KEY, first).build();
  private final SeededRandom random = new SeededRandom(1);
  private final List<NetworkFile> installed = new ArrayList<>();
  private final NetworkTransfer receiver = createTransfer(first, Role.PHONE, 0);

  @Test
  void phonesWithOneFileSendOnlyTheirOffers() {
    assertThat(exchangeRecords(startSession(receiver), startPeer(first), 100)).hasSize(1);
  }

  @Test
  void transferResumesAcrossPeersWithIdenticalRequests() {
    byte[] firstRequest = exchangeRecords(startSession(receiver), startPeer(second), 2).get(1);
    int encounterCount = 0;
    for (; installed.isEmpty() && encounterCount < 200; encounterCount++) {
      assertThat(exchangeRecords(startSession(receiver), startPeer(second), 1 + 3))
          .hasSize(2)
          .last()
          .satisfies(request -> assertThat(request).isEqualTo(firstRequest));
    }
    assertThat(installed).containsExactly(second);
    int blockCount = FountainCode.getBlockCount(second.getEncodedLength());
    assertThat(encounterCount).isBetween(blockCount / 3 - 1, blockCount / 3 + 4);
  }

  @Test
  void falseSymbolFromAnEarlierPeerOnlyDelaysTheUpdate() {
    Extension session = startSession(receiver);
    Extension peer = startPeer(second);
    exchangeRecords(session, peer, 3);
    byte[] symbol = Objects.requireNonNull(peer.pollRecord());
    symbol[20] ^= 1;
    session.handleRecord(symbol, 0, symbol.length);

    exchangeRecords(startSession(receiver), startPeer(second), 1000);

    assertThat(installed).containsExactly(second);
  }

  @Test
  void fileOfAnotherOperatorIsNotInstalledAndRequestsAreBounded() {
    byte[] otherKey = createKey(7);
    NetworkFile foreign =
        NetworkBuilder.startUpdate(otherKey, new NetworkBuilder(otherKey, NETWORK_KEY).build())
            .build();
    Extension relay = createTransfer(first, Role.RELAY, 0).create(new byte[32], true, Role.RELAY);
    Extension peer = createTransfer(foreign, Role.RELAY, 0).create(new byte[32], false, Role.RELAY);
    assertThat(exchangeRecords(relay, peer, 1000)).as("its offer and requests").hasSize(1 + 3);
    assertThat(installed).isEmpty();
  }

  @Test
  void oversizedOfferIsRefused() {
    byte[] offer = {1, 0, 0, 0, 9, 0, 0, 0, 0, 0x7f, 0, 0, 0};
    assertThatThrownBy(
            () ->
                startSession(createTransfer(first, Role.RELAY, 0))
                    .handleRecord(offer, 0, offer.length))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void phoneTakesNoFileFromARelayAndIgnoresItsRequest() {
    Extension relay = createTransfer(second, Role.RELAY, 0).create(new byte[32], false, Role.RELAY);
    assertThat(exchangeRecords(startSession(receiver), relay, 1000)).as("its offer").hasSize(1);
    assertThat(installed).isEmpty();

    Extension phone = startPeer(second);
    assertThat(phone.pollRecord()).startsWith(4);
    phone.handleRecord(new byte[] {2}, 0, 1);
    assertThat(phone.pollRecord()).isNull();
  }

  @Test
  void offerFromBeyondTheAdjoiningZonesIsIgnored() {
    Extension far = createTransfer(second, Role.PHONE, 2).create(new byte[32], false, Role.PHONE);
    assertThat(exchangeRecords(startSession(receiver), far, 1000)).as("its offer").hasSize(1);

    Extension near = createTransfer(second, Role.PHONE, 1).create(new byte[32], false, Role.PHONE);
    exchangeRecords(startSession(receiver), near, 1000);
    assertThat(installed).containsExactly(second);
  }

  @Test
  void recordsToAnUnprovedPeerDependNeitherOnTheHomeZoneNorOnTheSerialNumber() {
    NetworkFile revoking =
        NetworkBuilder.startUpdate(SIGNING_KEY, second)
            .revokeCertificate(7)
            .addKeyGeneration(1000)
            .build();
    List<byte[]> expected = probePhone(first, 1, Role.RELAY);
    assertThat(expected).hasSizeGreaterThan(10);
    for (NetworkFile file : List.of(first, second, revoking)) {
      for (int homeZone = 0; homeZone <= 2; homeZone++) {
        assertThat(probePhone(file, homeZone, Role.RELAY)).containsExactlyElementsOf(expected);
      }
      assertThat(probePhone(file, 3, Role.RELAY)).as("without this zone's key").isEmpty();
    }
  }

  @Test
  void sealedOfferHasOneLengthForEveryFileAndWithoutAnyKey() {
    NetworkFile rotated =
        NetworkBuilder.startUpdate(SIGNING_KEY, second)
            .addKeyGeneration(0)
            .removeExpiredKeyGenerations(0)
            .build();
    for (NetworkFile file : List.of(first, second, rotated)) {
      for (int homeZone = -1; homeZone <= 3; homeZone++) {
        assertThat(probePhone(file, homeZone, Role.PHONE))
            .singleElement()
            .satisfies(offer -> assertThat(offer).startsWith(4).hasSize(41));
      }
    }
  }

  /** Returns what a phone in zone 1 sends to a peer that offers a file and requests one. */
  private List<byte[]> probePhone(NetworkFile file, int homeZone, Role peerRole) {
    EnrollmentCode code =
        homeZone < 0
            ? null
            : new KeyAuthority(SIGNING_KEY, file)
                .issueVillageCode(file.getZoneMap().getSites(homeZone).get(0));
    Extension phone =
        new NetworkTransfer(
                TestEnrollment.loadKeyring(file, code, Role.PHONE),
                () -> 0,
                () -> file.getZoneMap().getSites(1).get(0),
                new SeededRandom(1),
                installed::add)
            .create(new byte[32], true, peerRole);
    for (byte[] record : new byte[][] {{1, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 1, 0}, {2}}) {
      phone.handleRecord(record, 0, record.length);
    }
    return Stream.generate(phone::pollRecord).takeWhile(Objects::nonNull).toList();
  }

  /** A phone is enrolled in zone 0. */
  private NetworkTransfer createTransfer(NetworkFile network, Role role, int currentZone) {
    EnrollmentCode code =
        role == Role.PHONE
            ? new KeyAuthority(SIGNING_KEY, first)
                .issueVillageCode(first.getZoneMap().getSites(0).get(0))
            : null;
    Keyring keyring = TestEnrollment.loadKeyring(network, code, role);
    return new NetworkTransfer(
        keyring,
        () -> 0,
        () -> first.getZoneMap().getSites(currentZone).get(0),
        random,
        installed::add);
  }

  private Extension startPeer(NetworkFile network) {
    return createTransfer(network, Role.PHONE, 0).create(new byte[32], false, Role.PHONE);
  }

  private static Extension startSession(NetworkTransfer transfer) {
    return transfer.create(new byte[32], true, Role.PHONE);
  }
}
