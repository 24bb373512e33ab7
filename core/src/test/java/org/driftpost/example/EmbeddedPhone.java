package org.driftpost.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.Storage;

/** Hosts a node the way a phone app would: on one thread, driven by the radio's callbacks. */
final class EmbeddedPhone implements AutoCloseable {
  private static final LinkProperties LINK = new LinkProperties(LinkKind.BLE, 512, 20_000);

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Encounter> encountersByPeer = new HashMap<>();
  private final Clock clock;
  private final BiConsumer<String, byte[]> radio;
  private final Consumer<String> notifications;
  private final Node node;
  private ScheduledFuture<?> timer;
  private boolean messageDelivered;

  /** {@code opener} is {@code Node::open}, or a call of {@link Node#create} on the first start. */
  EmbeddedPhone(
      Storage storage,
      Clock clock,
      Function<Platform, Node> opener,
      BiConsumer<String, byte[]> radio,
      Consumer<String> notifications) {
    this.clock = clock;
    this.radio = radio;
    this.notifications = notifications;
    // A listener must not call the node, so it only takes a note.
    NodeListener listener =
        new NodeListener() {
          @Override
          public void onMessageDelivered(long messageId) {
            messageDelivered = true;
          }
        };
    node = opener.apply(new Platform(storage, clock, new SecureRandom()::nextLong, listener));
  }

  /** Runs {@code action} on the node's thread. Every use of the node goes through here. */
  <T> CompletableFuture<T> submit(Function<Node, T> action) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return action.apply(node);
          } finally {
            driveEncounters();
          }
        },
        thread);
  }

  /** The radio calls this on the side that connected to {@code peer}. */
  CompletableFuture<?> handlePeerFound(String peer) {
    return submit(
        unused -> encountersByPeer.computeIfAbsent(peer, key -> node.startEncounter(LINK)));
  }

  /** The radio calls this for each frame. */
  CompletableFuture<?> handleFrame(String peer, byte[] frame) {
    return submit(
        unused -> {
          Encounter encounter = encountersByPeer.get(peer);
          if (encounter == null) {
            return encountersByPeer.computeIfAbsent(
                peer, key -> node.acceptEncounter(LINK, frame, frame.length));
          }
          encounter.handleFrame(frame, frame.length);
          return encounter;
        });
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(node::close, thread).join();
    thread.shutdownNow();
  }

  /** Sends what the encounters have, shows new messages, and sets the one timer. */
  private void driveEncounters() {
    if (messageDelivered) {
      messageDelivered = false;
      for (ReceivedMessage message : node.getMessenger().receive(Integer.MAX_VALUE)) {
        notifications.accept(message.from() + ": " + new String(message.text(), UTF_8));
      }
    }
    byte[] frame = new byte[LINK.mtuBytes()];
    long deadlineMillis = Long.MAX_VALUE;
    for (var entry : encountersByPeer.entrySet()) {
      Encounter encounter = entry.getValue();
      if (encounter.getDeadlineMillis() <= clock.getMonotonicMillis()) {
        encounter.handleTimeout();
      }
      for (int length; (length = encounter.pollTransmit(frame)) > 0; ) {
        radio.accept(entry.getKey(), Arrays.copyOf(frame, length));
      }
      deadlineMillis = Math.min(deadlineMillis, encounter.getDeadlineMillis());
    }
    encountersByPeer.values().removeIf(Encounter::isClosed);

    if (timer != null) {
      timer.cancel(false);
    }
    // Without an encounter there is no timer, and the phone can sleep.
    if (!encountersByPeer.isEmpty()) {
      long delayMillis = deadlineMillis - clock.getMonotonicMillis();
      timer = thread.schedule(this::driveEncounters, delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
