package org.driftpost.replay.engine;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.replay.scenario.DeviceKind;

/**
 * Lets a blind relay's visits of a few minutes run at once. They see the log as it was before the
 * first, and their uploads are appended after the last, so their order has no effect. The same
 * holds for the connections that all gateways make to the hub at one time, and its queues.
 *
 * <p>A visit's task holds a slot, which is an index of the scheduler above those of the nodes, in
 * place of the relay. The batches follow from the trace alone. Only for the submitting thread.
 */
public final class VisitBatches {
  /** Slots are reused in turn, which only orders a visit after one that is long past. */
  static final int SLOT_COUNT = 1 << 16;

  private static final int BATCH_SECONDS = 240;
  private static final int MAX_VISIT_COUNT = 16;

  private record Batch(int startSeconds, IntArrayList visitors, IntArrayList slots) {}

  private final RunSettings settings;
  private final TaskScheduler scheduler;
  private final Map<ReplayDevice, Batch> batches = new HashMap<>();
  private final BitSet fileSources = new BitSet();
  private int slotIndex;

  VisitBatches(RunSettings settings, int[] fileSources, TaskScheduler scheduler) {
    this.settings = settings;
    this.scheduler = scheduler;
    Arrays.stream(fileSources).forEach(this.fileSources::set);
  }

  /**
   * Returns the nodes that can give a relay or the hub the network file of a release. Installing it
   * ends the receiver's other encounters, so their visits do not commute. A worker's phone offers a
   * relay only the relay edition, which a release does not change.
   */
  public static int[] listFileSources(RunSettings settings, List<NodeSpec> nodes) {
    return nodes.stream()
        .filter(node -> settings.release() != null)
        .filter(node -> node.row().kind() != DeviceKind.PHONE || node.courierZones().length > 0)
        .mapToInt(NodeSpec::index)
        .toArray();
  }

  /** Returns the index that the task of {@code slice} holds: a slot, or that of {@code device}. */
  public int acquireIndex(Event.EncounterSlice slice, ReplayDevice device)
      throws InterruptedException {
    boolean hasFileSource = fileSources.get(slice.node());
    boolean batchable =
        device.isHub()
            || (device.isPassiveRelay()
                && slice.peer() == device.index
                && !slice.peerCrashes()
                && !hasFileSource
                && settings.scenario().getLink(slice.link()).dutyCycle() == 1);
    Batch batch = batches.get(device);
    if (batch != null
        && (!batchable
            || slice.timeSeconds() - batch.startSeconds >= BATCH_SECONDS
            || (batch.visitors.size() == MAX_VISIT_COUNT && !device.isHub())
            || batch.visitors.contains(slice.node()))) {
      endBatch(device);
      batch = null;
    }
    if (!batchable) {
      return device.index;
    }
    if (batch == null) {
      batch = new Batch(slice.timeSeconds(), new IntArrayList(), new IntArrayList());
      batches.put(device, batch);
      scheduler.submit(Activity.OTHER, () -> device.freezeLog(slice.timeSeconds()), device.index);
    }
    if (hasFileSource) {
      // The hub's connections stay in their batch, which stops its clock, but run in trace order.
      batch.visitors.add(slice.node());
      return device.index;
    }
    int slot = settings.nodeCount() + (slotIndex++ & (SLOT_COUNT - 1));
    batch.visitors.add(slice.node());
    batch.slots.add(slot);
    scheduler.submit(Activity.OTHER, () -> {}, device.index, slot);
    return slot;
  }

  /** Makes the next task of {@code device} wait for the visits of its open batch, if it has one. */
  void endBatch(ReplayDevice device) throws InterruptedException {
    Batch batch = batches.remove(device);
    if (batch != null) {
      for (int slot : batch.slots.toArray()) {
        scheduler.submit(Activity.OTHER, () -> {}, device.index, slot);
      }
      scheduler.submit(Activity.OTHER, device::unfreezeLog, device.index);
    }
  }
}
