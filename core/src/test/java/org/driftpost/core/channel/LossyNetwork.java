package org.driftpost.core.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Connects two endpoints with loss, delay, repetition, cut direct exchanges and power losses. */
final class LossyNetwork {
  private final TestEndpoint[] endpoints;
  private final List<byte[]> inFlight = new ArrayList<>();
  private final Random random;

  LossyNetwork(TestEndpoint first, TestEndpoint second, long seed) {
    endpoints = new TestEndpoint[] {first, second};
    random = new Random(seed);
  }

  void run(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      endpoints[0].clock.advanceSeconds(TestEndpoint.HOUR_SECONDS);
      for (TestEndpoint endpoint : endpoints) {
        endpoint.takeEnvelopes().stream()
            .filter(unused -> random.nextInt(3) > 0)
            .forEach(inFlight::add);
        endpoint.fetch(inFlight.stream().filter(unused -> random.nextInt(12) == 0).toList());
        if (random.nextInt(10) == 0) {
          endpoint.restart();
        }
      }
      if (random.nextInt(40) == 0) {
        TestEndpoint.exchangeDirectly(endpoints[0], endpoints[1], random.nextInt(10));
      }
    }
  }

  /** Delivers every envelope that is in flight, or has been. */
  void deliverAll() {
    for (TestEndpoint endpoint : endpoints) {
      endpoint.fetch(inFlight);
    }
  }
}
