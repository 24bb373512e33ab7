package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

/** The heap figures are those of docs/data-directory.md. */
class ContactCapacityTest {
  private static final int CAPACITY_BYTES = 400_000;
  private static final int HEAP_BYTES = 3 * CAPACITY_BYTES;
  private static final int MAX_CONTACT_COUNT = HEAP_BYTES / 10_000;

  private final MemoryStorage storage = new MemoryStorage();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void invitationsBeyondTheHeapAreRefusedUntilItIsRaised() {
    Node node =
        Node.create(createPlatform(HEAP_BYTES), Role.PHONE, CAPACITY_BYTES, NetworkFile.getAdHoc());
    Messenger messenger = node.getMessenger();
    IntStream.range(0, MAX_CONTACT_COUNT).forEach(index -> messenger.createInvitation("c" + index));

    assertThatThrownBy(() -> messenger.createInvitation("last"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("-Xmx");

    node.close();
    Node smaller = Node.open(createPlatform(HEAP_BYTES / 2));
    assertThat(smaller.getMessenger().listContacts()).hasSize(MAX_CONTACT_COUNT);
    smaller.close();
    Messenger larger = Node.open(createPlatform(2 * HEAP_BYTES)).getMessenger();
    larger.createInvitation("last");
    assertThat(larger.listContacts()).hasSize(MAX_CONTACT_COUNT + 1);
  }

  @Test
  void staffBeyondTheHeapIsRefusedAsAWhole() {
    Messenger messenger =
        Node.create(createPlatform(HEAP_BYTES), Role.PHONE, CAPACITY_BYTES, NetworkFile.getAdHoc())
            .getMessenger();
    List<StaffEntry> rows =
        IntStream.rangeClosed(0, MAX_CONTACT_COUNT)
            .mapToObj(
                index -> new StaffEntry("id" + index, "c" + index, "Ridge", "", "", List.of()))
            .toList();

    assertThatThrownBy(() -> messenger.getOffice().putStaff(rows)).hasMessageContaining("-Xmx");
    assertThat(messenger.listContacts()).isEmpty();
  }

  private Platform createPlatform(long heapBytes) {
    return new Platform(
        storage, new SettableClock(), random::nextLong, NodeListener.NONE, heapBytes);
  }
}
