package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.host.storage.FileStorage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes on the simulated channel: what they spend a scarce duty cycle on. */
class RadioPriorityTest {
  private static final int HOUR_MILLIS = 3_600_000;

  private final SimulatedChannel channel = new SimulatedChannel(1);
  private final List<FileStorage> stores = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void closeStores() throws IOException {
    for (FileStorage store : stores) {
      store.close();
    }
  }

  @Test
  void deliveryPrecedesSprayingUnderOverload() throws IOException {
    Node sender = addNode(HOUR_MILLIS / 100);
    Node recipient = addNode(HOUR_MILLIS / 100);
    for (int i = 0; i < 200; i++) {
      String name = "absent" + i / 20;
      if (i % 20 == 0) {
        sender.getMessenger().importChannel(name, Sha256.hash(new byte[i]), true, 0);
      }
      sender.getMessenger().send(name, IncompressibleText.createBytes(230), 72 * 3600, null);
    }
    sendMessage(sender, recipient);
    while (recipient.getMessenger().listInbox(null, 1).isEmpty()) {
      assertThat(channel.nowMillis).isLessThan(300_000);
      channel.runFor(500);
    }
    assertThat(recipient.getStatus().envelopeCount()).isLessThan(15);
    channel.runFor(2L * HOUR_MILLIS);
    assertThat(recipient.getStatus().envelopeCount()).isGreaterThan(50);
    assertThat(channel.getPeakHourMillis()).isBetween(28_000L, 36_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void idleNeighborsLeaveAirtimeForALaterMessage(int dutyCyclePercent) throws IOException {
    int limitMillis = HOUR_MILLIS / 100 * dutyCyclePercent;
    Node sender = addNode(limitMillis);
    Node recipient = addNode(limitMillis);
    channel.runFor(2L * HOUR_MILLIS);
    System.out.printf(
        "%d%%: an idle pair used %d ms an hour each%n",
        dutyCyclePercent, channel.getPeakHourMillis());
    assertThat(channel.getPeakHourMillis()).isLessThan(limitMillis * 2L / 3);
    sendMessage(sender, recipient);
    channel.stations.get(0).deadlineMillis = 0;
    channel.runFor(120_000);
    assertThat(recipient.getMessenger().listInbox(null, 9)).hasSize(1);
  }

  private static void sendMessage(Node sender, Node recipient) {
    sender.getMessenger().importChannel("peer", new byte[32], true, 0);
    recipient.getMessenger().importChannel("peer", new byte[32], false, 0);
    sender.getMessenger().send("peer", IncompressibleText.createBytes(230), 3600, null);
  }

  private Node addNode(int limitMillis) throws IOException {
    FileStorage store =
        new FileStorage(Files.createDirectory(directory.resolve("node" + stores.size())));
    stores.add(store);
    Platform platform = new Platform(store, channel, channel.random::nextLong, NodeListener.NONE);
    Node node = Node.create(platform, Role.PHONE, 2_000_000, NetworkFile.getAdHoc());
    channel.addStation(EncounterSource.of(node), limitMillis);
    return node;
  }
}
