package org.driftpost.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.driftpost.core.Node;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

class EmbeddedPhoneTest {

  private static final Clock CLOCK =
      new Clock() {
        @Override
        public long getWallMillis() {
          return System.currentTimeMillis();
        }

        // On Android, this is SystemClock.elapsedRealtime, which counts sleep.
        @Override
        public long getMonotonicMillis() {
          return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        }
      };

  private final Map<String, EmbeddedPhone> phonesInRange = new ConcurrentHashMap<>();
  private final BlockingQueue<String> notifications = new LinkedBlockingQueue<>();

  @Test
  void messageWrittenBeforeRestartArrivesAndIsAnswered() throws InterruptedException {
    Storage nurseStorage = new MemoryStorage();
    try (EmbeddedPhone clinic =
        startPhone("clinic", new MemoryStorage(), EmbeddedPhoneTest::createNode)) {
      String uri = clinic.submit(node -> node.getMessenger().createInvitation("nurse")).join();
      try (EmbeddedPhone nurse = startPhone("nurse", nurseStorage, EmbeddedPhoneTest::createNode)) {
        nurse
            .submit(
                node -> {
                  node.getMessenger().acceptInvitation("clinic", uri);
                  return node.getMessenger().send("clinic", "hello".getBytes(UTF_8), 3600, null);
                })
            .join();
      }

      try (EmbeddedPhone nurse = startPhone("nurse", nurseStorage, Node::open)) {
        nurse.handlePeerFound("clinic").join();
        assertThat(notifications.poll(2, TimeUnit.MINUTES)).isEqualTo("nurse: hello");
        clinic
            .submit(node -> node.getMessenger().send("nurse", "hi".getBytes(UTF_8), 3600, null))
            .join();
        assertThat(notifications.poll(2, TimeUnit.MINUTES)).isEqualTo("clinic: hi");
        phonesInRange.clear();
      }
    }
  }

  private static Node createNode(Platform platform) {
    return Node.create(platform, Role.PHONE, 32_000_000, NetworkFile.getAdHoc());
  }

  private EmbeddedPhone startPhone(String name, Storage storage, Function<Platform, Node> opener) {
    EmbeddedPhone phone =
        new EmbeddedPhone(
            storage,
            CLOCK,
            opener,
            (peer, frame) -> transmit(name, peer, frame),
            notifications::add);
    phonesInRange.put(name, phone);
    return phone;
  }

  private void transmit(String source, String target, byte[] frame) {
    EmbeddedPhone phone = phonesInRange.get(target);
    if (phone != null) {
      var unused = phone.handleFrame(source, frame);
    }
  }
}
