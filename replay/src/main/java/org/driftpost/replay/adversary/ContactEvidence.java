package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.driftpost.replay.adversary.Visit.Evidence;

/**
 * The evidence that two phones are the two ends of the same envelopes, from all of their visits.
 */
final class ContactEvidence {
  static final int TIME_FEATURE_COUNT = 4;
  static final int PRIOR_FEATURE_COUNT = TIME_FEATURE_COUNT + 8;

  private static final int[] NEAR_SECONDS = {120, 900, 7_200};
  private static final List<Evidence> SENDER_KINDS =
      List.of(
          Evidence.AUTHORED,
          Evidence.NEWLY_AUTHORED,
          Evidence.HEAVY,
          Evidence.COUNTED,
          Evidence.FIRST_SHOWN);
  private static final List<Evidence> RECIPIENT_KINDS =
      List.of(Evidence.REQUESTED, Evidence.QUERIED, Evidence.FIRST_VACCINE);

  private final Geography geography;
  private final List<List<Visit>> visitsByPhone;
  private final List<List<FrameTrace>> tracesByPhone;
  private final List<float[]> volumesByPhone;
  private final List<ShownLengths> lengthsByPhone;
  private final List<ShownLengths> newlyAuthoredLengthsByPhone;
  private final Index[] indexes = new Index[Evidence.values().length];

  /** The evidence of one kind, by phone and by item. */
  private static final class Index {
    final List<long[]> itemsByPhone = new ArrayList<>();
    final LongObjectHashMap<IntArrayList> phonesByItem = new LongObjectHashMap<>();

    Index(Evidence kind, List<List<Visit>> visitsByPhone) {
      for (int phone = 0; phone < visitsByPhone.size(); phone++) {
        LongHashSet items = new LongHashSet();
        visitsByPhone.get(phone).forEach(visit -> items.addAll(visit.getItemIds(kind)));
        itemsByPhone.add(Arrays.stream(items.toArray()).sorted().toArray());
        for (long item : itemsByPhone.get(phone)) {
          if (!phonesByItem.containsKey(item)) {
            phonesByItem.put(item, new IntArrayList(1));
          }
          phonesByItem.get(item).add(phone);
        }
      }
    }
  }

  ContactEvidence(List<Visit> visits, List<List<FrameTrace>> tracesByPhone, Geography geography) {
    this.geography = geography;
    this.tracesByPhone = tracesByPhone;
    volumesByPhone =
        tracesByPhone.stream().map(List::stream).map(FrameTrace::computeMeans).toList();
    int nodeCount = geography.scenario.getNodeCount();
    visitsByPhone = Stream.<List<Visit>>generate(ArrayList::new).limit(nodeCount).toList();
    visits.forEach(visit -> visitsByPhone.get(visit.phone).add(visit));
    lengthsByPhone = mergeLengths(visit -> visit.lengths);
    newlyAuthoredLengthsByPhone = mergeLengths(visit -> visit.newlyAuthoredLengths);
    Arrays.setAll(indexes, ordinal -> new Index(Evidence.values()[ordinal], visitsByPhone));
  }

  private List<ShownLengths> mergeLengths(Function<Visit, ShownLengths> selector) {
    return visitsByPhone.stream()
        .map(visits -> ShownLengths.mergeAuthored(visits.stream().map(selector)))
        .toList();
  }

  List<FloatArrayList> computeRows(int sender, List<Integer> candidates) {
    List<float[]> scores = new ArrayList<>();
    for (Evidence senderKind : SENDER_KINDS) {
      RECIPIENT_KINDS.forEach(kind -> scores.add(computeScores(sender, senderKind, kind)));
    }
    // Phones that meet often hold the same heavy copies.
    SENDER_KINDS.forEach(kind -> scores.add(computeScores(sender, kind, Evidence.HEAVY)));
    return candidates.stream().map(candidate -> computeRow(sender, candidate, scores)).toList();
  }

  /** Returns a score for each phone. Replies and receipts go the other way, so both ways count. */
  private float[] computeScores(int sender, Evidence firstKind, Evidence secondKind) {
    float[] scores = new float[visitsByPhone.size()];
    addSharedItems(sender, firstKind, secondKind, scores);
    addSharedItems(sender, secondKind, firstKind, scores);
    return scores;
  }

  private FloatArrayList computeRow(int sender, int candidate, List<float[]> scores) {
    FloatArrayList row = new FloatArrayList();
    addVisits(sender, candidate, row);
    List<FrameTrace> links =
        tracesByPhone.get(sender).stream().filter(trace -> trace.peer == candidate).toList();
    row.add((float) links.stream().filter(trace -> !trace.tunnelled).count());
    row.add(FrameTrace.computeMeans(links.stream()));
    scores.forEach(pairScores -> row.add(pairScores[candidate]));
    row.add((float) scores.stream().mapToDouble(pairScores -> pairScores[candidate]).sum());
    // A phone with many channels sends and requests more, and is the best guess for anyone.
    row.add(volumesByPhone.get(candidate));
    float visitCount = Math.max(1, visitsByPhone.get(candidate).size());
    for (Evidence kind : Evidence.values()) {
      row.add(indexes[kind.ordinal()].itemsByPhone.get(candidate).length / visitCount);
    }
    for (List<ShownLengths> lengths : List.of(lengthsByPhone, newlyAuthoredLengthsByPhone)) {
      row.add(lengths.get(sender).countAuthored(geography.getNetworkZone(candidate)));
      row.add(lengths.get(candidate).countAuthored(geography.getNetworkZone(sender)));
    }
    return row;
  }

  private void addVisits(int sender, int candidate, FloatArrayList row) {
    List<Visit> senderVisits = visitsByPhone.get(sender);
    List<Visit> candidateVisits = visitsByPhone.get(candidate);
    float[] nearCounts = new float[NEAR_SECONDS.length];
    int sameRelayCount = 0;
    for (Visit first : senderVisits) {
      for (Visit second : candidateVisits) {
        if (first.relay == second.relay) {
          sameRelayCount++;
          for (int i = 0; i < nearCounts.length; i++) {
            nearCounts[i] +=
                Math.abs(first.timeSeconds - second.timeSeconds) <= NEAR_SECONDS[i] ? 1 : 0;
          }
        }
      }
    }
    row.add(nearCounts);
    row.add((float) sameRelayCount / Math.max(1, senderVisits.size() * candidateVisits.size()));
    row.add(senderVisits.size(), candidateVisits.size());
    row.add(
        countVisitsInHomeZone(senderVisits, candidate),
        countVisitsInHomeZone(candidateVisits, sender));
    row.add(countVisitsInHomeZone(candidateVisits, candidate));
    row.add((float) candidateVisits.stream().mapToInt(visit -> visit.relay).distinct().count());
    row.add((float) candidateVisits.stream().filter(visit -> visit.fast).count());
  }

  private float countVisitsInHomeZone(List<Visit> visits, int phone) {
    return visits.stream()
        .filter(visit -> geography.getTrialZone(visit.relay) == geography.getTrialZone(phone))
        .count();
  }

  /** Each item adds 1 in all, divided among the pairs of phones that it points to. */
  private void addSharedItems(int phone, Evidence ownKind, Evidence otherKind, float[] scores) {
    Index own = indexes[ownKind.ordinal()];
    for (long item : own.itemsByPhone.get(phone)) {
      IntArrayList others = indexes[otherKind.ordinal()].phonesByItem.get(item);
      for (int i = 0; others != null && i < others.size(); i++) {
        scores[others.get(i)] += 1f / (others.size() * own.phonesByItem.get(item).size());
      }
    }
  }
}
