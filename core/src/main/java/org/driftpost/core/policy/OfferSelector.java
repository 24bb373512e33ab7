package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;

/**
 * Finds the visible copies whose value to a peer exceeds the link's price, at a cost that follows
 * what the peer lacks.
 *
 * <p>A round starts from the recent copies and a sample of the others. Copies that arrived together
 * are in neighbouring slots, and a peer tends to lack them together, so a wanted copy has its block
 * of slots examined. A peer that wants many has the other blocks examined too.
 */
final class OfferSelector implements OfferQueue.Source {
  private static final int BLOCK_SLOT_COUNT = 1024;

  /** The sample consists of runs of this many slots: two cache lines of attributes. */
  private static final int RUN_SLOT_COUNT = 16;

  private static final int MIN_SAMPLED_COUNT = 2048;

  /** Where few copies exceed the price, the sample grows until it has this many candidates. */
  private static final int SAMPLED_CANDIDATE_COUNT = 1024;

  private static final int MAX_SAMPLED_COUNT = 16_384;

  /** Steps of this share of a cycle are evenly spread, however many are taken. */
  private static final double GOLDEN_SECTION = 0.618;

  private static final int MAX_RECENT_COUNT = 4096;

  /** For each label. It is more than the flooded share of a round on BLE. */
  private static final int MAX_URGENT_COUNT = 4096;

  /** A wanted copy earns a credit of 1 from this multiple of the price, and less below it. */
  private static final float FULL_CREDIT_PRICE_RATIO = 16;

  /** With n times this credit, a round examines at least n^2 blocks. */
  private static final float SCAN_CREDIT = 100;

  /** Below the mean length of an envelope, so that the candidates outlast the round's budget. */
  private static final int SHORT_COPY_BYTES = 128;

  /** A fifth of the shortest encounter. */
  private static final float FLOOD_SECONDS = 2;

  private final WeightedForwarding round;
  private final OfferValuation values;

  /** The visible slots of both labels form one sequence, in which each label starts a block. */
  private final int privateStart;

  private final int[] sizes = new int[Label.VALUES.size()];
  private final long[] examinedBits;

  /** By block. It is examined when its credit reaches 1. */
  private final float[] credits;

  private final IntArrayList dueBlocks = new IntArrayList();
  private int creditedBlockCount;
  private float totalCredit;
  private int nextBlock;

  /** The slots of one index that await their valuation, and space for their attributes. */
  private final int[] batchSlots = new int[BLOCK_SLOT_COUNT];

  private final long[] batchAttributes = new long[BLOCK_SLOT_COUNT];
  private int batchCount;
  private Label batchLabel = Label.LOCAL;

  OfferSelector(WeightedForwarding round) {
    this.round = round;
    values = new OfferValuation(round);
    for (Label label : round.disclosure().labels()) {
      sizes[label.ordinal()] = round.copies().getCopies(label).getSize();
    }
    privateStart = countBlocks(Label.LOCAL) * BLOCK_SLOT_COUNT;
    credits = new float[countBlocks(Label.LOCAL) + countBlocks(Label.PRIVATE)];
    examinedBits = new long[credits.length * BLOCK_SLOT_COUNT / Long.SIZE];
    nextBlock = credits.length == 0 ? 0 : (int) ((round.seed() >>> 1) % credits.length);
  }

  private int countBlocks(Label label) {
    return (sizes[label.ordinal()] + BLOCK_SLOT_COUNT - 1) / BLOCK_SLOT_COUNT;
  }

  OfferQueue createQueue() {
    int floodBytes = round.budget().getBytes(FLOOD_SECONDS);
    OfferQueue queue = new OfferQueue(round.copies(), this, values.getMinPrice(), floodBytes);
    if (round.disclosure().authoredCopies()) {
      CopyIndex index = round.copies().getCopies(Label.PRIVATE);
      index.forEachAuthored(
          slot -> {
            float value = values.computeRank(index.getAttributes(slot));
            if (value > 0 && round.isDisclosable(index, slot)) {
              queue.addCandidate(index, slot, OfferQueue.getLevel(value));
            }
          });
    }
    if (round.disclosure().carriedCopies()) {
      addCarried(queue);
    }
    return queue;
  }

  /** The recent copies are added after the sample, so that they lead their strata. */
  private void addCarried(OfferQueue queue) {
    IntArrayList[] recentSlots = new IntArrayList[sizes.length];
    int recentCount = 0;
    for (Label label : Label.VALUES) {
      IntArrayList slots = getIndex(label).pollRecent(MAX_RECENT_COUNT, round.seed());
      for (int i = 0; i < slots.size(); i++) {
        tryMarkExamined(label, slots.buffer[i]);
      }
      recentSlots[label.ordinal()] = slots;
      recentCount += slots.size();
    }
    queue.reserveCandidates(Math.min(sizes[0] + sizes[1], recentCount + 2 * MIN_SAMPLED_COUNT));
    addSample(queue);
    for (Label label : Label.VALUES) {
      IntArrayList slots = recentSlots[label.ordinal()];
      for (int i = slots.size() - 1; i >= 0; i--) {
        reserveBatch(queue, label, 1);
        batchSlots[batchCount++] = slots.buffer[i];
      }
      if (round.showsUrgency()) {
        addUrgent(queue, getIndex(label));
      }
    }
    flushBatch(queue);
  }

  /** Of too many, it adds a cyclic run, so that each has the same chance. */
  private void addUrgent(OfferQueue queue, CopyIndex index) {
    IntArrayList slots = new IntArrayList(0);
    index.forEachUrgent(slots::add);
    long start = slots.size() > MAX_URGENT_COUNT ? round.seed() >>> Integer.SIZE : 0;
    for (int i = 0; i < Math.min(slots.size(), MAX_URGENT_COUNT); i++) {
      int slot = slots.get((int) ((start + i) % slots.size()));
      if (!index.hasFlag(slot, CopyIndex.QUARANTINED)) {
        queue.addCandidate(index, slot, OfferQueue.FLOOD_LEVEL);
      }
    }
  }

  /** Each step samples the same share of both labels. */
  private void addSample(OfferQueue queue) {
    int totalCount = sizes[0] + sizes[1];
    int startCount = 0;
    while (startCount < Math.min(totalCount, MAX_SAMPLED_COUNT)
        && queue.getSelection().getSize() < SAMPLED_CANDIDATE_COUNT) {
      int endCount = Math.min(totalCount, Math.max(MIN_SAMPLED_COUNT, 2 * startCount));
      for (Label label : Label.VALUES) {
        addRuns(queue, label, (double) startCount / totalCount, (double) endCount / totalCount);
      }
      flushBatch(queue);
      startCount = endCount;
    }
  }

  /**
   * Examines the runs between two shares of a pseudorandom order of all the label's runs. They are
   * interleaved, since a stratum may stop after a few entries, which should be of different runs.
   */
  private void addRuns(OfferQueue queue, Label label, double startShare, double endShare) {
    int size = sizes[label.ordinal()];
    int runCount = (size + RUN_SLOT_COUNT - 1) / RUN_SLOT_COUNT;
    int stride = (int) (runCount * GOLDEN_SECTION) + 1;
    while (runCount > 0 && !isCoprime(stride, runCount)) {
      stride++;
    }
    int firstStep = (int) Math.ceil(runCount * startShare);
    int[] runs = new int[(int) Math.ceil(runCount * endShare) - firstStep];
    for (int i = 0; i < runs.length; i++) {
      long step = (long) firstStep + i;
      runs[i] = (int) (((round.seed() >>> Integer.SIZE) + step * stride) % runCount);
    }
    for (int i = 0; i < RUN_SLOT_COUNT; i++) {
      reserveBatch(queue, label, runs.length);
      for (int run : runs) {
        int slot = run * RUN_SLOT_COUNT + (int) ((round.seed() + i) & (RUN_SLOT_COUNT - 1));
        if (slot < size && tryMarkExamined(label, slot)) {
          batchSlots[batchCount++] = slot;
        }
      }
    }
  }

  private boolean tryMarkExamined(Label label, int slot) {
    int word = (getStart(label) + slot) >>> 6;
    long bits = examinedBits[word];
    examinedBits[word] = bits | 1L << slot;
    return examinedBits[word] != bits;
  }

  private static boolean isCoprime(int first, int second) {
    return second == 0 ? first == 1 : isCoprime(second, first % second);
  }

  @Override
  public void handleWanted(Label label, int slot, float value) {
    if (slot < sizes[label.ordinal()]) {
      float credit = Math.min(1, value / (FULL_CREDIT_PRICE_RATIO * values.getMinPrice()));
      totalCredit += credit;
      addCredit((getStart(label) + slot) / BLOCK_SLOT_COUNT, credit);
    }
  }

  private void addCredit(int block, float credit) {
    boolean wasDue = credits[block] >= 1;
    credits[block] += credit;
    if (!wasDue && credits[block] >= 1) {
      dueBlocks.add(block);
      creditedBlockCount++;
    }
  }

  @Override
  public void addCandidates(OfferQueue queue) {
    float ratio = totalCredit / SCAN_CREDIT;
    while (creditedBlockCount < Math.min(credits.length, (int) (ratio * ratio))) {
      addCredit(nextBlock, 1);
      nextBlock = (nextBlock + 1) % credits.length;
    }
    int maxWantedCount = (int) (round.getPayloadBudgetBytes() / SHORT_COPY_BYTES) + 1;
    int freeCount = Math.max(0, OfferQueue.MAX_SIZE - queue.getSelection().getSize());
    queue.reserveCandidates(Math.min(freeCount, dueBlocks.size() * BLOCK_SLOT_COUNT / 2));
    // The blocks of wanted copies are added last, so that they lead their strata.
    for (int i = dueBlocks.size() - 1; i >= 0; i--) {
      queue.restrictAdmission(BLOCK_SLOT_COUNT, maxWantedCount);
      addBlock(queue, dueBlocks.buffer[i]);
    }
    dueBlocks.clear();
  }

  /** Slots beyond the index's size at the start of the round hold what this peer has sent. */
  private void addBlock(OfferQueue queue, int block) {
    batchLabel = block * BLOCK_SLOT_COUNT < privateStart ? Label.LOCAL : Label.PRIVATE;
    int labelStart = getStart(batchLabel);
    int size = Math.min(sizes[batchLabel.ordinal()], getIndex(batchLabel).getSize());
    int endSlot = Math.min(size, (block + 1) * BLOCK_SLOT_COUNT - labelStart);
    int count = 0;
    for (int slot = block * BLOCK_SLOT_COUNT - labelStart; slot < endSlot; slot++) {
      batchSlots[count] = slot;
      count += (int) (~examinedBits[(labelStart + slot) >>> 6] >>> slot) & 1;
    }
    batchCount = count;
    flushBatch(queue);
  }

  private void reserveBatch(OfferQueue queue, Label label, int count) {
    if (label != batchLabel || batchCount + count > batchSlots.length) {
      flushBatch(queue);
      batchLabel = label;
    }
  }

  /** The loads have a loop of their own, in which their cache misses overlap. */
  private void flushBatch(OfferQueue queue) {
    CopyIndex index = getIndex(batchLabel);
    int[] slots = batchSlots;
    long[] attributes = batchAttributes;
    int count = batchCount;
    for (int i = 0; i < count; i++) {
      attributes[i] = index.getAttributes(slots[i]);
    }
    queue.addCandidates(index, slots, attributes, count, values);
    batchCount = 0;
  }

  private CopyIndex getIndex(Label label) {
    return round.copies().getCopies(label);
  }

  private int getStart(Label label) {
    return label == Label.LOCAL ? 0 : privateStart;
  }
}
