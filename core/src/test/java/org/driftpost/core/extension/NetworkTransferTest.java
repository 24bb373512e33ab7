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
import org.driftpost.core.encounter.Extension;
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
  private final NetworkTransfer receiver = new NetworkTransfer(first, random, installed::add);

  @Test
  void nodesWithTheFirstFileSendNothing() {
    assertThat(exchangeRecords(startSession(receiver), startPeer(first), 100)).isEmpty();
    assertThat(startPeer(first).pollRecord()).isNull();
  }

  @Test
  void transferResumesAcrossPeersWithIdenticalRequests() {
    int encounterCount = 0;
    for (; installed.isEmpty() && encounterCount < 100; encounterCount++) {
      assertThat(exchangeRecords(startSession(receiver), startPeer(second), 1 + 3))
          .containsExactly(new byte[] {2});
    }
    assertThat(installed).containsExactly(second);
    int blockCount = FountainCode.getBlockCount(second.getEncodedLength());
    assertThat(encounterCount).isBetween(blockCount / 3, blockCount / 3 + 4);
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
    assertThat(exchangeRecords(startSession(receiver), startPeer(foreign), 1000)).hasSize(3);
    assertThat(installed).isEmpty();
  }

  @Test
  void oversizedOfferIsRefused() {
    byte[] offer = {1, 0, 0, 0, 9, 0x7f, 0, 0, 0};
    assertThatThrownBy(() -> startSession(receiver).handleRecord(offer, 0, offer.length))
        .isInstanceOf(MalformedDataException.class);
  }

  private Extension startPeer(NetworkFile network) {
    return startSession(new NetworkTransfer(network, random, update -> {}));
  }

  private static Extension startSession(NetworkTransfer transfer) {
    return transfer.create(new byte[32], true, Role.PHONE);
  }
}
