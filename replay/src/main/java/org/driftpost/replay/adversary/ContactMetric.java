package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;

/**
 * Given a sender, and another zone that holds exactly one of its contacts, to whom it sent at least
 * 5 messages, names that contact. Channels between workers of even zones fit the attack; those to
 * odd zones score it.
 */
final class ContactMetric {
  private static final int MIN_MESSAGE_COUNT = 5;
  private static final int MAX_TRAINING_COUNT = 4_000;
  private static final int MAX_TEST_COUNT = 6_000;

  private final Geography geography;
  private final Map<Integer, List<Integer>> residents = new HashMap<>();
  private final List<Question> training;
  private final List<Question> test;
  private final ContactEvidence evidence;

  private record Question(int sender, int contact) {}

  ContactMetric(List<Sighting> sightings, Geography geography, Scenario scenario) {
    this.geography = geography;
    IntStream.range(0, scenario.getNodeCount())
        .filter(node -> !scenario.isRelay(node))
        .forEach(
            node ->
                residents
                    .computeIfAbsent(geography.getTrialZone(node), zone -> new ArrayList<>())
                    .add(node));
    List<Question> questions = listQuestions(scenario);
    training =
        Metric.sample(
            questions.stream()
                .filter(question -> geography.getTrialZone(question.contact) % 2 == 0)
                .toList(),
            MAX_TRAINING_COUNT);
    test =
        Metric.sample(
            questions.stream()
                .filter(question -> geography.getTrialZone(question.contact) % 2 == 1)
                .toList(),
            MAX_TEST_COUNT);
    LongHashSet askedZones = new LongHashSet();
    Stream.concat(training.stream(), test.stream())
        .forEach(question -> askedZones.add(toSenderAndZone(question.sender, question.contact)));
    evidence =
        new ContactEvidence(
            sightings,
            geography,
            scenario.getNodeCount(),
            pair ->
                askedZones.contains(toSenderAndZone((int) (pair >>> 32), (int) pair))
                    || askedZones.contains(toSenderAndZone((int) pair, (int) (pair >>> 32))));
  }

  ObjectNode measure() {
    return Metric.measure(
        createTrials(true), createTrials(false), ContactEvidence.VISIT_FEATURE_COUNT);
  }

  List<Trial> createTrials(boolean forTraining) {
    return (forTraining ? training : test).parallelStream().map(this::createTrial).toList();
  }

  private long toSenderAndZone(int sender, int resident) {
    return ContactEvidence.toPair(sender, geography.getTrialZone(resident));
  }

  private List<Question> listQuestions(Scenario scenario) {
    LongIntHashMap messageCounts = new LongIntHashMap();
    try (RowReader<MessageRow> messages = scenario.openMessages()) {
      for (MessageRow message; (message = messages.read()) != null; ) {
        messageCounts.addTo(ContactEvidence.toPair(message.sender(), message.recipient()), 1);
      }
    }
    List<Question> questions = new ArrayList<>();
    for (int sender = 0; sender < scenario.getNodeCount(); sender++) {
      IntIntHashMap contactCounts = new IntIntHashMap();
      Arrays.stream(scenario.getContacts(sender))
          .forEach(contact -> contactCounts.addTo(geography.getTrialZone(contact), 1));
      for (int contact : scenario.getContacts(sender)) {
        int zone = geography.getTrialZone(contact);
        if (zone != geography.getTrialZone(sender)
            && contactCounts.get(zone) == 1
            && !scenario.isRelay(contact)
            && messageCounts.get(ContactEvidence.toPair(sender, contact)) >= MIN_MESSAGE_COUNT) {
          questions.add(new Question(sender, contact));
        }
      }
    }
    return questions;
  }

  private Trial createTrial(Question question) {
    List<Integer> candidates =
        Objects.requireNonNull(residents.get(geography.getTrialZone(question.contact)));
    boolean[] correct = new boolean[candidates.size()];
    correct[candidates.indexOf(question.contact)] = true;
    return new Trial(
        candidates.stream()
            .map(candidate -> evidence.computeFeatures(question.sender, candidate))
            .toArray(float[][]::new),
        correct);
  }
}
