package org.driftpost.host.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class EventLoopTest {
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
