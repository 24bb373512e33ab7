package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.IntIntCursor;
import com.carrotsearch.hppc.cursors.LongCursor;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.driftpost.replay.adversary.Visit.Evidence;

/**
 * The evidence that two phones are the two ends of the same envelopes, from all of their visits.
 */
final class ContactEvidence {
  static final int TIME_FEATURE_COUNT = 4;
  static final int PRIOR_FEATURE_COUNT = TIME_FEATURE_COUNT + 7;

  private static final int[] NEAR_SECONDS = {120, 900, 7_200};
  private static final List<Evidence> SENDER_KINDS =
      List.of(Evidence.HEAVY, Evidence.COUNTED, Evidence.FIRST_ENVELOPE, Evidence.FIRST_UPLOAD);
  private static final List<Evidence> RECIPIENT_KINDS =
      List.of(Evidence.REQUESTED, Evidence.FIRST_VACCINE, Evidence.HELD_WITH_VACCINE);

  private final Geography geography;
  private final List<List<Visit>> visitsByPhone;
  private final Map<Evidence, Index> indexes = new EnumMap<>(Evidence.class);

  /** The evidence of one kind, by phone and by envelope. */
  private static final class Index {
    final List<LongHashSet> envelopesByPhone;
    final List<IntIntHashMap> headerCountsByPhone;
    final LongObjectHashMap<IntArrayList> phonesByEnvelope = new LongObjectHashMap<>();
    final IntIntHashMap headerCounts = new IntIntHashMap();
    long totalCount;

    Index(Evidence kind, List<Visit> visits, int nodeCount) {
      envelopesByPhone = Stream.generate(LongHashSet::new).limit(nodeCount).toList();
      headerCountsByPhone = Stream.generate(IntIntHashMap::new).limit(nodeCount).toList();
      for (Visit visit : visits) {
        LongArrayList ids = visit.getEnvelopeIds(kind);
        IntArrayList headerKeys = visit.getHeaderKeys(kind);
        for (int i = 0; i < ids.size(); i++) {
          if (envelopesByPhone.get(visit.phone).add(ids.get(i))) {
            addEntry(visit.phone, ids.get(i), headerKeys.get(i));
          }
        }
      }
    }

    private void addEntry(int phone, long envelopeId, int headerKey) {
      if (!phonesByEnvelope.containsKey(envelopeId)) {
        phonesByEnvelope.put(envelopeId, new IntArrayList(1));
      }
      phonesByEnvelope.get(envelopeId).add(phone);
      headerCountsByPhone.get(phone).addTo(headerKey, 1);
      headerCounts.addTo(headerKey, 1);
      totalCount++;
    }
  }

  ContactEvidence(List<Visit> visits, Geography geography) {
    this.geography = geography;
    int nodeCount = geography.scenario.getNodeCount();
    visitsByPhone = Stream.<List<Visit>>generate(ArrayList::new).limit(nodeCount).toList();
    visits.forEach(visit -> visitsByPhone.get(visit.phone).add(visit));
    for (Evidence kind : Evidence.values()) {
      indexes.put(kind, new Index(kind, visits, nodeCount));
    }
  }

  float[][] computeRows(int sender, List<Integer> candidates) {
    List<float[]> scores = new ArrayList<>();
    for (Evidence senderKind : SENDER_KINDS) {
      for (Evidence recipientKind : RECIPIENT_KINDS) {
        // Replies and receipts go the other way.
        float[] pairScores = new float[visitsByPhone.size()];
        addSharedEnvelopes(sender, senderKind, recipientKind, pairScores);
        addSharedEnvelopes(sender, recipientKind, senderKind, pairScores);
        scores.add(pairScores);
      }
    }
    // Phones that meet often hold the same heavy copies.
    for (Evidence kind : SENDER_KINDS) {
      float[] pairScores = new float[visitsByPhone.size()];
      addSharedEnvelopes(sender, kind, Evidence.HEAVY, pairScores);
      addSharedEnvelopes(sender, Evidence.HEAVY, kind, pairScores);
      scores.add(pairScores);
    }
    return candidates.stream()
        .map(candidate -> computeRow(sender, candidate, scores))
        .toArray(float[][]::new);
  }

  private float[] computeRow(int sender, int candidate, List<float[]> scores) {
    FloatArrayList row = new FloatArrayList();
    addVisits(sender, candidate, row);
    scores.forEach(pairScores -> row.add(pairScores[candidate]));
    // A phone with many channels sends and requests more, and is the best guess for anyone.
    float visitCount = Math.max(1, visitsByPhone.get(candidate).size());
    for (Evidence kind : Evidence.values()) {
      row.add(getIndex(kind).envelopesByPhone.get(candidate).size() / visitCount);
    }
    row.add(computeHeaderMatch(sender, candidate) + computeHeaderMatch(candidate, sender));
    return row.toArray();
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

  /** Each envelope adds 1 in all, divided among the pairs of phones that it points to. */
  private void addSharedEnvelopes(int phone, Evidence ownKind, Evidence otherKind, float[] scores) {
    Index own = getIndex(ownKind);
    for (LongCursor envelope : own.envelopesByPhone.get(phone)) {
      IntArrayList others = getIndex(otherKind).phonesByEnvelope.get(envelope.value);
      for (int i = 0; others != null && i < others.size(); i++) {
        scores[others.get(i)] +=
            1f / (others.size() * own.phonesByEnvelope.get(envelope.value).size());
      }
    }
  }

  /**
   * Tags differ between sites, but what a recipient requests has the sender's sizes and expiries.
   */
  private float computeHeaderMatch(int sender, int recipient) {
    Index sent = getIndex(Evidence.FIRST_ENVELOPE);
    IntIntHashMap sentCounts = sent.headerCountsByPhone.get(sender);
    float sentShare =
        (float) sent.envelopesByPhone.get(sender).size() / Math.max(1, sent.totalCount);
    double logRatio = 0;
    for (IntIntCursor requested : getIndex(Evidence.REQUESTED).headerCountsByPhone.get(recipient)) {
      float expected = sent.headerCounts.get(requested.key) * sentShare;
      logRatio += requested.value * Math.log((sentCounts.get(requested.key) + 1) / (expected + 1));
    }
    return (float) logRatio;
  }

  private Index getIndex(Evidence kind) {
    return Objects.requireNonNull(indexes.get(kind));
  }
}
