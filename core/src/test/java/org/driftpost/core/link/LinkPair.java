package org.driftpost.core.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.driftpost.core.platform.Clock;

/** Two links on a half-duplex channel in virtual time. Each side sends a burst in turn. */
final class LinkPair implements Clock {
  private record Delivery(long timeMillis, LinkPeer receiver, byte[] frame) {}

  final Random random;
  final LinkPeer first;
  final LinkPeer second;
  final List<byte[]> transmittedFrames = new ArrayList<>();
  private final PriorityQueue<Delivery> deliveries =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::timeMillis));
  double lossRate;
  double duplicationRate;
  int maxDelayMillis;
  int burstFrames = 1;
  int bytesPerSecond;
  int droppedFrameIndex = -1;
  long nowMillis;

  LinkPair(LinkProperties properties, long seed, boolean bothInitiate) {
    random = new Random(seed);
    bytesPerSecond = properties.bytesPerSecond();
    first = new LinkPeer(true, properties, this, random);
    second = new LinkPeer(bothInitiate, properties, this, random);
  }

  void runUntilIdle() {
    runUntil(
        () -> first.link.isClosed() || second.link.isClosed() || (isDone(first) && isDone(second)));
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (transmitBurst(first, second) + transmitBurst(second, first) == 0) {
        long deadline = Math.min(first.link.getDeadlineMillis(), second.link.getDeadlineMillis());
        advanceTo(
            deliveries.isEmpty() ? deadline : Math.min(deadline, deliveries.peek().timeMillis()));
      }
    }
  }

  long getTransmittedBytes() {
    return transmittedFrames.stream().mapToLong(frame -> frame.length).sum();
  }

  private static boolean isDone(LinkPeer peer) {
    return peer.link.isIdle() && peer.pendingRecords.isEmpty();
  }

  private int transmitBurst(LinkPeer sender, LinkPeer receiver) {
    for (int count = 0; count < burstFrames; count++) {
      byte[] frame = sender.pollFrame();
      if (frame.length == 0) {
        return count;
      }
      long endMillis = nowMillis + 1000L * frame.length / bytesPerSecond;
      boolean lost =
          random.nextDouble() < lossRate || transmittedFrames.size() == droppedFrameIndex;
      int copyCount = lost ? 0 : random.nextDouble() < duplicationRate ? 2 : 1;
      for (int i = 0; i < copyCount; i++) {
        deliveries.add(
            new Delivery(endMillis + random.nextInt(maxDelayMillis + 1), receiver, frame));
      }
      transmittedFrames.add(frame);
      advanceTo(endMillis);
    }
    return burstFrames;
  }

  private void advanceTo(long timeMillis) {
    nowMillis = Math.max(nowMillis, timeMillis);
    while (!deliveries.isEmpty() && deliveries.peek().timeMillis() <= nowMillis) {
      Delivery delivery = deliveries.remove();
      delivery.receiver().handleFrame(delivery.frame());
    }
    for (LinkPeer peer : List.of(first, second)) {
      if (peer.link.getDeadlineMillis() <= nowMillis) {
        peer.link.handleTimeout();
      }
    }
  }

  @Override
  public long getWallMillis() {
    throw new AssertionError("a link must not read the wall clock");
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }
}
