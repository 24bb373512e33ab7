package org.driftpost.replay.adversary;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Given one visit, picks the same phone from the block of 50 that holds its next visit in another
 * zone within 24 hours.
 */
final class TrackingTrials {
  private static final int BLOCK_SIZE = 50;

  private final Geography geography;
  private final List<Question> questions = new ArrayList<>();

  private record Question(Visit query, List<Visit> block) {}

  /** Trials start with the measured period, when the stores have filled. */
  TrackingTrials(List<Visit> visits, Geography geography) {
    this.geography = geography;
    int fromSeconds = geography.scenario.getSettings().measureFromSeconds();
    Map<Integer, List<Visit>> openBlocks = new HashMap<>();
    Map<Integer, List<Visit>> unansweredByPhone = new HashMap<>();
    for (Visit visit : visits) {
      List<Visit> block = openBlocks.computeIfAbsent(visit.relay, relay -> new ArrayList<>());
      block.add(visit);
      if (block.size() == BLOCK_SIZE) {
        openBlocks.remove(visit.relay);
      }
      List<Visit> unanswered =
          unansweredByPhone.computeIfAbsent(visit.phone, phone -> new ArrayList<>());
      if (!unanswered.isEmpty() && unanswered.get(0).trialZone != visit.trialZone) {
        int earliestSeconds = Math.max(fromSeconds, visit.timeSeconds - Itinerary.DAY_SECONDS);
        unanswered.stream()
            .filter(query -> query.timeSeconds >= earliestSeconds)
            .filter(query -> geography.isProtected(query.phone))
            .forEach(query -> questions.add(new Question(query, block)));
        unanswered.clear();
      }
      unanswered.add(visit);
    }
    questions.removeIf(question -> question.block.size() < BLOCK_SIZE);
  }

  /** Creates the trials whose given visit passes {@code filter}. */
  TrialSet createTrials(Predicate<Visit> filter) {
    List<Question> asked =
        TrialSet.sampleQuestions(questions, question -> filter.test(question.query));
    Trial[] trials = new Trial[asked.size()];
    // The questions of one block share its decoded announcements.
    IntStream.range(0, trials.length)
        .boxed()
        .collect(Collectors.groupingBy(index -> asked.get(index).block))
        .entrySet()
        .parallelStream()
        .forEach(
            entry -> {
              TrackingFeatures features = new TrackingFeatures(geography, entry.getKey());
              for (int index : entry.getValue()) {
                trials[index] = createTrial(asked.get(index), features);
              }
            });
    return new TrialSet(
        List.of(trials), TrackingFeatures.TIME_FEATURE_COUNT, TrackingFeatures.PRIOR_FEATURE_COUNT);
  }

  private Trial createTrial(Question question, TrackingFeatures features) {
    return Trial.create(
        question.query.phone,
        geography.listGroups(question.query.phone, question.block.get(0).relay),
        features.computeRows(question.query),
        i -> question.block.get(i).phone == question.query.phone);
  }
}
