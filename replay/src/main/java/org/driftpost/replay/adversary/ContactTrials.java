package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;

/**
 * Given a sender, and a zone that holds exactly one of its contacts, to whom it sent at least 5
 * messages, names that contact. The relays know which phone each peer is.
 */
final class ContactTrials {
  static final String SENDER_RECIPIENT = "sender_recipient";
  static final String SAME_ZONE = "same_zone";

  private static final int MIN_MESSAGE_COUNT = 5;

  /** Larger zones are sampled, which bounds the rows of one metric. */
  private static final int MAX_ROW_COUNT = 800_000;

  private final Geography geography;
  private final ContactEvidence evidence;
  private final Map<Integer, List<Integer>> residentsByZone;
  private final List<Question> questions = new ArrayList<>();

  private record Question(int sender, int contact, boolean sameZone) {}

  ContactTrials(ContactEvidence evidence, Geography geography) {
    this.geography = geography;
    Scenario scenario = geography.scenario;
    this.evidence = evidence;
    int[] phones = scenario.listNodes(scenario::isPhone);
    residentsByZone =
        Arrays.stream(phones).boxed().collect(Collectors.groupingBy(geography::getTrialZone));
    LongIntHashMap messageCounts = countMessages(scenario);
    for (int sender : phones) {
      IntIntHashMap contactCounts = new IntIntHashMap();
      Arrays.stream(scenario.getContacts(sender))
          .forEach(contact -> contactCounts.addTo(geography.getTrialZone(contact), 1));
      for (int contact : scenario.getContacts(sender)) {
        // A sender has its whole team in its own zone, so there any frequent contact counts.
        boolean sameZone = geography.getTrialZone(contact) == geography.getTrialZone(sender);
        if ((sameZone || contactCounts.get(geography.getTrialZone(contact)) == 1)
            && scenario.isPhone(contact)
            && messageCounts.get(toPair(sender, contact)) >= MIN_MESSAGE_COUNT) {
          questions.add(new Question(sender, contact, sameZone));
        }
      }
    }
  }

  private static LongIntHashMap countMessages(Scenario scenario) {
    LongIntHashMap counts = new LongIntHashMap();
    try (RowReader<MessageRow> messages = scenario.openMessages()) {
      int endSeconds = scenario.getSettings().durationSeconds();
      messages.readWhile(
          row -> row.timeSeconds() < endSeconds,
          row -> counts.addTo(toPair(row.sender(), row.recipient()), 1));
    }
    return counts;
  }

  private static long toPair(int sender, int recipient) {
    return (long) sender << Integer.SIZE | recipient;
  }

  /** Creates the trials whose contact lives in the sender's zone, or those for other zones. */
  TrialSet createTrials(boolean sameZone) {
    List<Question> asked = new ArrayList<>();
    int rowCount = 0;
    for (Question question :
        TrialSet.sampleQuestions(questions, candidate -> candidate.sameZone == sameZone)) {
      rowCount += getResidents(question).size();
      if (rowCount <= MAX_ROW_COUNT) {
        asked.add(question);
      }
    }
    return new TrialSet(
        asked.parallelStream().map(this::createTrial).toList(),
        ContactEvidence.TIME_FEATURE_COUNT,
        ContactEvidence.PRIOR_FEATURE_COUNT);
  }

  private List<Integer> getResidents(Question question) {
    return Objects.requireNonNull(residentsByZone.get(geography.getTrialZone(question.contact)));
  }

  /** The sender and its other contacts are no candidates, so exactly one candidate is a contact. */
  private Trial createTrial(Question question) {
    IntHashSet excluded = IntHashSet.from(geography.scenario.getContacts(question.sender));
    excluded.add(question.sender);
    excluded.remove(question.contact);
    List<Integer> candidates =
        getResidents(question).stream().filter(phone -> !excluded.contains(phone)).toList();
    return Trial.create(
        question.sender,
        geography.listGroups(question.sender, question.sender),
        evidence.computeRows(question.sender, candidates),
        i -> candidates.get(i) == question.contact);
  }
}
