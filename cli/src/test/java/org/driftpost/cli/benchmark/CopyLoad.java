package org.driftpost.cli.benchmark;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.driftpost.cli.benchmark.GatewayCluster.RunningGateway;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.NodeListener;

/** A backlog of phones' copies, each of which must be stored at the gateway of its zone. */
final class CopyLoad {
  private static final long TIMEOUT_NANOS = 900_000_000_000L;

  private final Map<Long, Long> expiryByPendingAddress = new ConcurrentHashMap<>();
  private final AtomicLong lastExpirySeconds = new AtomicLong();

  /** The copies that arrived after one with a later deadline. */
  final AtomicLong inversionCount = new AtomicLong();

  final AtomicLong payloadBytes = new AtomicLong();

  NodeListener createListener(int zone) {
    return new NodeListener() {
      @Override
      public void onEnvelopeStored(long address, int destinationZone) {
        Long expirySeconds =
            destinationZone == zone ? expiryByPendingAddress.remove(address) : null;
        if (expirySeconds != null && lastExpirySeconds.getAndSet(expirySeconds) > expirySeconds) {
          inversionCount.incrementAndGet();
        }
      }
    };
  }

  void addCopies(RunningGateway gateway, int count, IntSupplier zones) {
    SplittableRandom random = new SplittableRandom();
    gateway.call(
        node -> {
          CopyInjector injector = new CopyInjector(node);
          for (int i = 0; i < count; i++) {
            byte[] envelope =
                CopyInjector.createEnvelope(
                    random, System.currentTimeMillis() / 1000, zones.getAsInt());
            expiryByPendingAddress.put(
                Envelope.getAddress(envelope, 0), Envelope.getExpirySeconds(envelope, 0));
            payloadBytes.addAndGet(envelope.length);
            injector.storeCopy(envelope, 1);
          }
          node.runDueTasks();
          return true;
        });
  }

  /** Returns the seconds until every copy has arrived. */
  double awaitArrivals() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!expiryByPendingAddress.isEmpty()) {
      if (System.nanoTime() > startNanos + TIMEOUT_NANOS) {
        throw new AssertionError(expiryByPendingAddress.size() + " copies have not arrived");
      }
      Thread.sleep(20);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
