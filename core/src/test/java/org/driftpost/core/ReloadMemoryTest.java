package org.driftpost.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An office's heap holds its contacts once, and not twice. */
class ReloadMemoryTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);

  /** It refers to all contacts and channels. */
  private WeakReference<Object> oldReconciler = new WeakReference<>(null);

  private boolean isReloading;
  private boolean wasFreedDuringReload;

  /** Loading the contacts starts with a random number. */
  private long drawRandom() {
    if (isReloading && !wasFreedDuringReload) {
      System.gc();
      wasFreedDuringReload = oldReconciler.get() == null;
    }
    return network.random.nextLong();
  }

  private static Object getReconciler(Messenger messenger) throws ReflectiveOperationException {
    Field field = messenger.getClass().getDeclaredField("reconciler");
    field.setAccessible(true);
    return field.get(messenger);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reloadDuringAnEncounterFreesTheOldContactsFirst(boolean followsFailure) throws Exception {
    Platform platform =
        new Platform(new MemoryStorage(), network.clock, this::drawRandom, NodeListener.NONE);
    Node node = Node.create(platform, Role.PHONE, 8_000_000, network.file);
    node.enroll(network.issueVillageCode(0));
    node.setPosition(TestNetwork.getPosition(0));
    node.getMessenger().createInvitation("worker");
    TestLink link =
        new TestLink(
                network.clock,
                TestLink.WIFI,
                node.startEncounter(TestLink.WIFI),
                network.addPhone(0).node.startEncounter(TestLink.WIFI))
            .runFor(5, true);
    oldReconciler = new WeakReference<>(getReconciler(node.getMessenger()));

    isReloading = true;
    if (followsFailure) {
      node.abortChanges(new IllegalStateException("injected"));
    } else {
      node.updateNetwork(
          NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, network.file).build());
    }
    Messenger messenger = node.getMessenger();

    assertThat(wasFreedDuringReload).isTrue();
    assertThat(messenger.listContacts()).hasSize(1);
    link.close();
  }
}
