package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The heap figures are those of docs/data-directory.md. */
class ContactCapacityTest {
  private static final int CAPACITY_BYTES = 400_000;
  private static final int HEAP_BYTES = 3 * CAPACITY_BYTES;
  private static final int HEAP_BYTES_PER_INVITATION = 3000;

  @Test
  @ExpectedToFail(
      value = "GR172: only the store's capacity limits the invitation count",
      withExceptions = AssertionError.class)
  void invitationsBeyondTheDefaultHeapAreRefused() {
    TestNetwork network = new TestNetwork(NetworkFile.getAdHoc(), 1);
    Messenger messenger =
        network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE).node.getMessenger();

    assertThatThrownBy(
            () ->
                IntStream.rangeClosed(0, HEAP_BYTES / HEAP_BYTES_PER_INVITATION)
                    .forEach(index -> messenger.createInvitation("worker " + index)))
        .isInstanceOf(RefusedException.class);
  }
}
