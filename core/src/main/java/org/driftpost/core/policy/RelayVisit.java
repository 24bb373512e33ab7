package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.RandomSource;

/** A phone's decisions in one round with a blind relay: what to upload, and what to keep. */
public final class RelayVisit {
  /** What a relay's indexes say about an envelope. */
  public enum Listing {
    ABSENT,
    DROPPED,
    HELD
  }

  /** The copies for an upload, and those that the relay holds, which replace its padding. */
  public record UploadSelection(Selection missing, Selection held) {}

  public static final float REPORT_WEIGHT = 0.25f;

  /** The part of its weight that a copy gives the relay, once in a stay. */
  private static final float UPLOAD_SHARE = 0.5f;

  /** The weight in a block of an envelope that is new to the relay, and the most of any. */
  private static final float UPLOADED_WEIGHT = 1.5f;

  private static final float THIS_ZONE_FACTOR = 2;

  /** An upload has a fixed size, so copies that a relay has had fill what new ones leave. */
  private static final float REPEAT_FACTOR = 0.13f;

  /** The least rank of an own message whose block is gone. */
  private static final float AUTHORED_VALUE = 0.05f;

  /** Urgent copies lead, up to a fraction of the selection: about a quarter of an upload. */
  private static final float URGENT_VALUE = 64;

  private static final int URGENT_DIVISOR = 12;

  /** Of each label, an upload examines the recent copies and this many others. */
  private static final int EXAMINED_COUNT = 32768;

  private static final float MIN_UPLOADED_WEIGHT = 0.001f;

  /** The part of a streamed envelope's weight that the phone gives its copy. */
  private static final float STREAMED_SHARE = 0.5f;

  /** After n streams, a weight of 1 has become (1 + n x this)^-1.5. */
  private static final float STREAM_DECAY = 0.067f;

  private static final float MIN_KEPT_VALUE = 0.003f;

  /** Whether the phone has no other way to send within its zone. */
  public final boolean isolated;

  /** Whether no other phone could take the owner's envelopes for this zone to the relay. */
  private final boolean uploadsAuthored;

  private final CopyStore copies;
  private final Valuation valuation;
  private final Utilities utilities;
  private final RandomSource random;
  private final CacheBudget cacheBudget;
  private int remainingUrgentCount;

  RelayVisit(
      CopyStore copies,
      Valuation valuation,
      Claim own,
      CacheBudget cacheBudget,
      boolean isolated,
      boolean uploadsAuthored,
      RandomSource random) {
    this.random = random;
    this.copies = copies;
    this.valuation = valuation;
    this.cacheBudget = cacheBudget;
    this.isolated = isolated;
    this.uploadsAuthored = uploadsAuthored;
    utilities = new Utilities(valuation, own);
  }

  /**
   * Returns the best {@code maxCount} copies of each kind. The work is bounded, so that its
   * duration does not measure a large store.
   */
  public UploadSelection selectUploads(LongFunction<Listing> listings, int maxCount) {
    Selection.Builder missing = new Selection.Builder(copies);
    Selection.Builder held = new Selection.Builder(copies);
    int[] minWeightCodes = new int[valuation.getZoneCount()];
    Arrays.fill(minWeightCodes, Weight.encode(MIN_UPLOADED_WEIGHT));
    remainingUrgentCount = Math.max(1, maxCount / URGENT_DIVISOR);
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      IntArrayList slots = index.findHeavier(minWeightCodes, EXAMINED_COUNT, random.nextLong());
      IntConsumer adder =
          slot -> {
            Listing listing = findListing(listings, index, slot);
            addUpload(listing == Listing.HELD ? held : missing, index, slot, listing);
          };
      index.forEachAuthored(adder);
      index.forEachUrgent(
          slot -> {
            if (!index.hasFlag(slot, CopyIndex.AUTHORED)) {
              adder.accept(slot);
            }
          });
      for (int i = 0; i < slots.size(); i++) {
        if (!index.hasFlag(slots.buffer[i], CopyIndex.AUTHORED | CopyIndex.URGENT)) {
          adder.accept(slots.buffer[i]);
        }
      }
    }
    return new UploadSelection(missing.build(maxCount), held.build(maxCount));
  }

  /** An index has only address prefixes, so its match with an unsent envelope is a false one. */
  public Listing findListing(LongFunction<Listing> listings, CopyIndex index, int slot) {
    return copies.isUnsent(index, slot) ? Listing.ABSENT : listings.apply(index.getAddress(slot));
  }

  private void addUpload(Selection.Builder builder, CopyIndex index, int slot, Listing listing) {
    if (index.hasFlag(slot, CopyIndex.QUARANTINED)) {
      // The relay could stream the block to another phone, which would offer the copy at once.
      return;
    }
    if (listing != Listing.ABSENT) {
      markAtRelay(index, slot);
    }
    int remainingHours = valuation.getRemainingHours(index, slot);
    int destination = index.getZone(slot);
    boolean local = valuation.isLocal(destination);
    boolean authored = index.hasFlag(slot, CopyIndex.AUTHORED);
    // On a slow link the recipient may request the block, and the relay would know both ends.
    if (remainingHours <= 0 || (authored && local && !uploadsAuthored)) {
      return;
    }
    float value =
        index.getWeight(slot)
            * valuation.getUrgency(destination, remainingHours)
            * valuation.getHintFactor(index, slot)
            * (local ? THIS_ZONE_FACTOR : utilities.getGiverFactor(destination))
            * (index.hasFlag(slot, CopyIndex.AT_RELAY) ? REPEAT_FACTOR : 1);
    if (listing != Listing.HELD
        && index.hasFlag(slot, CopyIndex.URGENT)
        && remainingUrgentCount-- > 0) {
      value += URGENT_VALUE;
    } else if (copies.isUnsent(index, slot)
        || (authored && !index.hasFlag(slot, CopyIndex.CONTROL))) {
      value += AUTHORED_VALUE;
    }
    builder.add(index, slot, value);
  }

  /** Returns up to {@code maxCount} vaccines for listed envelopes, the newest first. */
  public Selection selectVaccines(LongFunction<Listing> listings, int maxCount) {
    Selection.Builder builder =
        new Selection.Builder(copies.getVaccines(Label.LOCAL), copies.getVaccines(Label.PRIVATE));
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getVaccines(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (!index.hasFlag(slot, CopyIndex.DELAYED | CopyIndex.AT_RELAY)
            && listings.apply(index.getAddress(slot)) != Listing.ABSENT) {
          builder.add(index, slot, index.getWeight(slot));
        }
      }
    }
    return builder.build(maxCount);
  }

  /** Applies an upload, and returns the coarse code of the weight that goes with it. */
  public int handleUpload(CopyIndex index, int slot) {
    float share = index.getWeight(slot) * UPLOAD_SHARE;
    boolean repeated = index.hasFlag(slot, CopyIndex.AT_RELAY);
    // What is new to a relay is rarer in its zone than the copy's own weight says.
    boolean renewed = !repeated && !valuation.isAhead(index, slot);
    // A relay that lists nothing must not drain the copy.
    if (!repeated) {
      index.setWeight(slot, index.getWeight(slot) - share);
    }
    markAtRelay(index, slot);
    return Weight.encodeCoarse(
        renewed ? UPLOADED_WEIGHT : Math.min(UPLOADED_WEIGHT, share), random);
  }

  /**
   * Returns the weight of a copy from a block. The relay's {@code streamCount} can only lower the
   * uploader's {@code weight}, as withholding the block could.
   */
  public static float getStreamedWeight(float weight, int streamCount) {
    float base = Weight.raise(Math.min(UPLOADED_WEIGHT, weight), 1 / 1.5f);
    base /= 1 + STREAM_DECAY * streamCount * base;
    return STREAMED_SHARE * base * (float) Math.sqrt(base);
  }

  public boolean isWorthKeeping(byte[] buffer, int offset, float weight) {
    int destination = valuation.resolveZone(Envelope.getZone(buffer, offset));
    int expiryHour = (int) (Envelope.getExpirySeconds(buffer, offset) / 3600);
    float value =
        valuation.computeValue(destination, weight, expiryHour - valuation.nowHour)
            * utilities.getUtility(destination);
    return value > MIN_KEPT_VALUE && value > cacheBudget.getAdmissionValue();
  }

  /** Records that this site's relay has had the envelope. */
  public void markAtRelay(CopyIndex index, int slot) {
    index.setFlag(slot, CopyIndex.AT_RELAY, true);
    valuation.markDeposited(index, slot);
  }
}
