package org.driftpost.host.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  @Test
  void transportsWaitUntilALargeNodeHasRankedItsAddresses() throws Exception {
    TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
    Node node = network.addPhone(0).node;
    Messenger messenger = node.getMessenger();
    messenger.runBatch(
        () -> {
          for (int index = 0; index < 1100; index++) {
            messenger.importChannel("contact" + index, network.random.nextBytes(32), true, 0);
          }
        });
    CompletableFuture<Boolean> wasReady = new CompletableFuture<>();
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    try (EventLoop loop = new EventLoop(node, network.clock, log)) {
      assertThat(node.isReadyForEncounters()).isFalse();
      loop.addTransport(
          new Transport() {
            @Override
            public long poll(Node polled, long nowMillis) {
              wasReady.complete(polled.isReadyForEncounters());
              return Long.MAX_VALUE;
            }

            @Override
            public Map<String, Long> getGauges() {
              return Map.of();
            }

            @Override
            public void close() {}
          });
      loop.start();

      assertThat(wasReady.get(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void errorDiscardsTheStagedChangesOfItsCall() throws IOException {
    TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
    TestDevice phone = network.addPhone(0);
    DaemonLog log = new DaemonLog(new PrintWriter(Writer.nullWriter()));
    try (EventLoop loop = new EventLoop(phone.node, network.clock, log)) {
      loop.start();

      assertThatThrownBy(
              () ->
                  loop.call(
                      () -> {
                        Messenger messenger = phone.node.getMessenger();
                        messenger.runBatch(
                            () -> {
                              messenger.createInvitation("staged");
                              throw new OutOfMemoryError("injected");
                            });
                        return true;
                      }))
          .hasCauseInstanceOf(OutOfMemoryError.class);

      assertThat(loop.call(() -> phone.node.getMessenger().listContacts())).isEmpty();
    }
  }
}
