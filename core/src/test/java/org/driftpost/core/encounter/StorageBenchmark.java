package org.driftpost.core.encounter;

import java.util.List;
import java.util.Locale;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;

/**
 * Measures an 8 MB box that 500 loaded phones a day visit, each with 80 full-size envelopes, which
 * is five times what the box can keep for 3 days. See docs/measurements.md.
 */
public final class StorageBenchmark {
  private static final int CAPACITY_BYTES = 8_000_000;
  private static final int VISITS_PER_DAY = 500;
  private static final int ENVELOPES_PER_VISIT = 80;
  private static final int DAY_COUNT = 5;

  private StorageBenchmark() {}

  public static void main(String[] args) {
    for (Design design : Design.values()) {
      TestNetwork network =
          new TestNetwork(TestNetwork.createBuilder(1).setDesign(design).build(), 1);
      TestDevice box = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
      int minimumCount = Integer.MAX_VALUE;
      for (int visit = 0; visit < DAY_COUNT * VISITS_PER_DAY; visit++) {
        List<byte[]> envelopes =
            network.createEnvelopes(ENVELOPES_PER_VISIT, Envelope.SIZE_CLASS_COUNT - 1, 0);
        new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
            .offer(envelopes, design == Design.ZONED ? 0 : 1)
            .visit(box);
        network.clock.advanceSeconds(24 * 3600 / VISITS_PER_DAY);
        if (visit >= VISITS_PER_DAY) {
          minimumCount = Math.min(minimumCount, box.node.getStatus().envelopeCount());
        }
      }
      System.out.printf(
          Locale.ROOT,
          "%s: peak %d bytes on disk; at least %d envelopes once full; %d bytes written per envelope%n",
          design,
          box.storage.getPeakBytes(),
          minimumCount,
          box.storage.getWrittenBytes() / box.node.getCounters().get(Counter.ENVELOPES_STORED));
    }
  }
}
