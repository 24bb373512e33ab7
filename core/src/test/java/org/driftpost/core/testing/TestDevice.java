package org.driftpost.core.testing;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;

/** A real node on memory storage, which can be restarted. */
public final class TestDevice {
  public final MemoryStorage storage;
  public final MemoryStorage releaseStorage = new MemoryStorage();
  public boolean hasSpaceForRelease = true;
  public final SettableClock clock;
  public final SeededRandom random;
  public Node node;
  private final Platform platform;

  public TestDevice(
      NetworkFile network,
      Role role,
      long storageBytes,
      SettableClock clock,
      long seed,
      NodeListener listener) {
    storage = new MemoryStorage();
    this.clock = clock;
    random = new SeededRandom(seed);
    platform = new Platform(storage, clock, random, listener);
    node = Node.create(platform, role, storageBytes, network);
    attachReleaseStorage();
  }

  /** Opens a copy of the disk of {@code original}, with the same random sequence for each seed. */
  public TestDevice(TestDevice original, long seed) {
    storage = original.storage.copy();
    clock = original.clock;
    random = new SeededRandom(seed);
    platform = new Platform(storage, clock, random, NodeListener.NONE);
    node = Node.open(platform);
  }

  /** Gives the node a fix at {@code site}, which stays valid until the next. */
  public void moveTo(int site) {
    node.setPosition(TestNetwork.getPosition(site));
    node.setStationary(true);
  }

  /** Gives the node a fix at {@code site}, which ages. */
  public void setFix(int site) {
    node.setPosition(TestNetwork.getPosition(site));
    node.setStationary(false);
  }

  public void restart() {
    node.close();
    restartAfterProcessKill();
  }

  public void restartAfterProcessKill() {
    node = Node.open(platform);
    attachReleaseStorage();
  }

  private void attachReleaseStorage() {
    node.getReleases().attachStorage(releaseStorage, () -> hasSpaceForRelease);
  }

  public void restartAfterPowerLoss() {
    storage.losePower();
    releaseStorage.losePower();
    restartAfterProcessKill();
  }

  public long send(String contactName, String text) {
    return node.getMessenger()
        .send(contactName, text.getBytes(StandardCharsets.UTF_8), Envelope.MAX_TTL_SECONDS, null);
  }

  public List<String> receiveTexts() {
    return node.getMessenger().receive(Integer.MAX_VALUE).stream()
        .map(message -> new String(message.text(), StandardCharsets.UTF_8))
        .toList();
  }

  /** Returns the count of each carried envelope, by address. */
  public Map<Long, Integer> getCounts() {
    Map<Long, Integer> counts = new HashMap<>();
    node.forEachEnvelope((address, zone, count) -> counts.merge(address, count, Integer::sum));
    return counts;
  }
}
