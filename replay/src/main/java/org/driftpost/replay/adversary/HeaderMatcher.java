package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.replay.adversary.HeaderHistogram.View;
import org.jspecify.annotations.Nullable;

/**
 * Compares the outer headers that visits uploaded with those of an earlier visit at another site.
 * What is common to all of the visits is subtracted first, which leaves each phone's own excess.
 */
final class HeaderMatcher {
  static final int FEATURE_COUNT = 11;

  /** An envelope that expires sooner is worth too little to be uploaded. */
  private static final int MIN_REMAINING_HOURS = 12;

  private static final int MAX_REMAINING_HOURS = 72;
  private static final View[] VIEWS = View.values();

  /** By view, the share of each cell in its column, over all visits. */
  private final float[][] columnShares = new float[VIEWS.length][HeaderHistogram.CELL_COUNT];

  /** The counts of one visit by view, and their excess over what their column totals predict. */
  record Profile(Visit visit, float[][] counts, float[][] excess) {}

  /** {@code visits} are from about the same time. */
  HeaderMatcher(List<Visit> visits) {
    for (int view = 0; view < VIEWS.length; view++) {
      float[] sums = new float[HeaderHistogram.CELL_COUNT];
      for (Visit visit : visits) {
        float[] counts = visit.uploads.getCounts(VIEWS[view]);
        for (int cell = 0; cell < sums.length; cell++) {
          sums[cell] += counts[cell];
        }
      }
      for (int cell = 0; cell < sums.length; cell++) {
        columnShares[view][cell] = sums[cell] / Math.max(1, sumColumn(sums, cell));
      }
    }
  }

  Profile createProfile(Visit visit) {
    float[][] counts = new float[VIEWS.length][];
    float[][] excess = new float[VIEWS.length][HeaderHistogram.CELL_COUNT];
    for (int view = 0; view < VIEWS.length; view++) {
      counts[view] = visit.uploads.getCounts(VIEWS[view]);
      for (int cell = 0; cell < HeaderHistogram.CELL_COUNT; cell++) {
        float expected = columnShares[view][cell] * sumColumn(counts[view], cell);
        excess[view][cell] = (float) ((counts[view][cell] - expected) / Math.sqrt(expected + 1));
      }
    }
    return new Profile(visit, counts, excess);
  }

  /**
   * Returns the cells whose envelopes an earlier visit could hold, and a later one could upload.
   */
  static int[] listSharedCells(Visit earlier, Visit later) {
    return IntStream.range(
            HeaderHistogram.toHeaderKey(
                0, Math.max(earlier.getHour(), later.getHour()) + MIN_REMAINING_HOURS),
            HeaderHistogram.toHeaderKey(
                    0, Math.min(earlier.getHour(), later.getHour()) + MAX_REMAINING_HOURS)
                + HeaderHistogram.SIZE_COUNT)
        .map(HeaderHistogram::toCell)
        .toArray();
  }

  /** Adds {@link #FEATURE_COUNT} features. {@code marked} is the query's latest marked visit. */
  static void addFeatures(
      Profile query, @Nullable Visit marked, Profile candidate, FloatArrayList row) {
    int[] cells = listSharedCells(query.visit, candidate.visit);
    for (int view = 0; view < VIEWS.length; view++) {
      row.add(computeCorrelation(query.excess[view], candidate.excess[view], cells));
      row.add(computeCorrelation(query.counts[view], candidate.counts[view], cells));
    }
    float queryTotal = sumCells(query.counts[0], cells);
    row.add((sumCells(candidate.counts[0], cells) + 1) / (queryTotal + 1));
    float[] markers =
        HeaderHistogram.toFloats((marked == null ? query.visit : marked).markerCounts);
    float leastShare = Float.MAX_VALUE;
    float leastExcess = Float.MAX_VALUE;
    for (int cell : cells) {
      if (markers[cell] > 0) {
        leastShare = Math.min(leastShare, candidate.counts[0][cell] / markers[cell]);
        leastExcess = Math.min(leastExcess, candidate.excess[0][cell]);
      }
    }
    row.add(leastShare, leastExcess, computeMarkerScore(markers, candidate, cells));
    row.add(computeCorrelation(markers, candidate.excess[1], cells));
  }

  /** Returns how well the candidate's excess matches {@code markers}. */
  static float computeMarkerScore(float[] markers, Profile candidate, int[] cells) {
    return computeCorrelation(markers, candidate.excess[0], cells);
  }

  private static float computeCorrelation(float[] first, float[] second, int[] cells) {
    float firstMean = sumCells(first, cells) / Math.max(1, cells.length);
    float secondMean = sumCells(second, cells) / Math.max(1, cells.length);
    double product = 0;
    double firstSquares = 0;
    double secondSquares = 0;
    for (int cell : cells) {
      double firstDeviation = first[cell] - firstMean;
      double secondDeviation = second[cell] - secondMean;
      product += firstDeviation * secondDeviation;
      firstSquares += firstDeviation * firstDeviation;
      secondSquares += secondDeviation * secondDeviation;
    }
    return product == 0 ? 0 : (float) (product / Math.sqrt(firstSquares * secondSquares));
  }

  private static float sumCells(float[] counts, int[] cells) {
    float sum = 0;
    for (int cell : cells) {
      sum += counts[cell];
    }
    return sum;
  }

  private static float sumColumn(float[] counts, int cell) {
    float sum = 0;
    for (int size = 0; size < HeaderHistogram.SIZE_COUNT; size++) {
      sum += counts[cell - cell % HeaderHistogram.SIZE_COUNT + size];
    }
    return sum;
  }
}
