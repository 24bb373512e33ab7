package org.driftpost.replay.engine;

import com.carrotsearch.hppc.IntArrayList;
import java.util.HashMap;
import java.util.Map;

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
  private int slotIndex;

  VisitBatches(RunSettings settings, TaskScheduler scheduler) {
    this.settings = settings;
    this.scheduler = scheduler;
  }

  /** Returns the index that the task of {@code slice} holds: a slot, or that of {@code device}. */
  public int acquireIndex(Event.EncounterSlice slice, ReplayDevice device)
      throws InterruptedException {
    boolean batchable =
        device.isHub()
            || (device.isPassiveRelay()
                && slice.peer() == device.index
                && !slice.peerCrashes()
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
