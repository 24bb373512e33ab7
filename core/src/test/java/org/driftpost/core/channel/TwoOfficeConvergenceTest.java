package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Random histories in which workers have a row at either office, at both or at none. Each office
 * has one team. The system properties are those of {@link OfficeConvergenceTest}.
 */
@Execution(ExecutionMode.CONCURRENT)
class TwoOfficeConvergenceTest extends OfficeFixture {
  private static final List<String> WORKER_IDS = List.of("w0", "w1", "w2", "w3");
  private static final int STEP_COUNT = 24;

  private static final int FINAL_HOURS = 2 * 24;

  /** {@code office} has retired {@code retired} while {@code teammate} had a row there. */
  private record Retirement(TestEndpoint office, TestEndpoint retired, TestEndpoint teammate) {}

  private final List<TestEndpoint> offices = List.of(north, south);
  private final Map<TestEndpoint, Set<String>> staffIdsByOffice =
      Map.of(north, new HashSet<>(), south, new HashSet<>());
  private final Map<String, TestEndpoint> phonesById = new TreeMap<>();
  private final List<Retirement> retirements = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private boolean hasWrongCards;

  static LongStream listSeeds() {
    return OfficeConvergenceTest.selectSeeds(4);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void teammatesAreReachableAndRetiredPhonesReadNothing(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (String id : WORKER_IDS) {
      phonesById.put(id, createPhone());
      addWorker(north, id);
    }
    settle();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(random);
    }
    exchangeAll(FINAL_HOURS);

    phonesById.forEach((id, phone) -> sendToAll(phone, id));
    settle();

    checkTeammates();
    checkRetiredPhones();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void wrongCardsJoinNoWorkers(long seed) {
    hasWrongCards = true;

    teammatesAreReachableAndRetiredPhonesReadNothing(seed);

    checkPrivateRecipients();
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/WR2.md", withExceptions = AssertionError.class)
  void teammateReachesAPhoneAfterTwoReplacementsAndTransfers() {
    teammatesAreReachableAndRetiredPhonesReadNothing(7082);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/WR2.md", withExceptions = AssertionError.class)
  void teammateReachesAPhoneThatReplacesADepartedOne() {
    teammatesAreReachableAndRetiredPhonesReadNothing(90_062);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/CD5.md", withExceptions = AssertionError.class)
  void teammateConnectsAfterWrongCardsAndTransfers() {
    wrongCardsJoinNoWorkers(2050);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/CD5.md", withExceptions = AssertionError.class)
  void officeMarksEveryChangeAfterWrongCards() {
    wrongCardsJoinNoWorkers(2083);
  }

  private void runStep(SplittableRandom random) {
    String id = WORKER_IDS.get(random.nextInt(WORKER_IDS.size()));
    TestEndpoint office = offices.get(random.nextInt(offices.size()));
    int choice = random.nextInt(hasWrongCards ? 13 : 10);
    if (choice >= 10) {
      scanWrongCard(office, id, random);
    } else if (choice < 3) {
      addWorker(office, id);
    } else if (choice < 5) {
      removeWorkers(office, List.of(id));
    } else if (choice < 6) {
      TestEndpoint target = office == north ? south : north;
      List<String> ids = WORKER_IDS.stream().filter(each -> hasRow(office, each)).toList();
      removeWorkers(office, ids);
      ids.forEach(each -> addWorker(target, each));
    } else if (choice < 7) {
      replacePhone(id);
    } else {
      int hourCount = 1 + random.nextInt(8);
      history.add(hourCount + " h without " + id);
      exchangeAll(hourCount, phonesById.get(id));
    }
  }

  private void addWorker(TestEndpoint office, String id) {
    if (staffIdsByOffice.get(office).add(id)) {
      history.add("add " + id + " to " + getTeamName(office));
      putRows(office, createRow(id, getTeamName(office), ""));
      useCard(office, id);
      retirements.removeIf(each -> shareOffice(each.retired(), each.teammate()));
    }
  }

  private void removeWorkers(TestEndpoint office, List<String> ids) {
    history.add("remove " + ids + " from " + getTeamName(office));
    for (String id : ids) {
      TestEndpoint phone = phonesById.get(id);
      if (staffIdsByOffice.get(office).remove(id)) {
        // An office tells a removed worker nothing further.
        retirements.removeIf(each -> each.office() == office && each.teammate() == phone);
        recordRetirement(office, phone);
      }
    }
    office.getMessenger().getOffice().removeStaff(ids);
  }

  /** Two workers get new phones, and that of {@code id} first scans the other's card. */
  private void scanWrongCard(TestEndpoint office, String id, SplittableRandom random) {
    String neighbourId = WORKER_IDS.get(random.nextInt(WORKER_IDS.size()));
    if (id.equals(neighbourId) || !hasRow(office, id) || !hasRow(office, neighbourId)) {
      return;
    }
    List<TestEndpoint> employers = issuePhone(id);
    List<TestEndpoint> neighbourEmployers = issuePhone(neighbourId);
    TestEndpoint phone = phonesById.get(id);
    int hourCount = random.nextInt(6);
    history.add(
        id + " scans " + neighbourId + " of " + getTeamName(office) + ", " + hourCount + " h");
    office.fetch(scanCard(phone, office, neighbourId).takeEnvelopes());
    exchangeAll(hourCount, phone);
    employers.forEach(employer -> useCard(employer, id));
    exchangeAll(random.nextInt(6));
    neighbourEmployers.forEach(employer -> useCard(employer, neighbourId));
  }

  private void replacePhone(String id) {
    issuePhone(id).forEach(office -> useCard(office, id));
  }

  /** Replaces the phone at each office that has the worker, and returns those offices. */
  private List<TestEndpoint> issuePhone(String id) {
    List<TestEndpoint> employers = offices.stream().filter(office -> hasRow(office, id)).toList();
    if (employers.isEmpty()) {
      return employers;
    }
    history.add("replace " + id);
    TestEndpoint replaced = phonesById.put(id, createPhone());
    retirements.removeIf(each -> each.teammate() == replaced);
    for (TestEndpoint office : employers) {
      office.getMessenger().replaceContact(id);
      recordRetirement(office, replaced);
    }
    return employers;
  }

  /** Writes to each name that finds a colleague, including the former names of a merged contact. */
  private void checkPrivateRecipients() {
    for (TestEndpoint sender : phonesById.values()) {
      for (String id : WORKER_IDS) {
        try {
          sender.send(id, "for " + id);
        } catch (RefusedException refusal) {
          assertThat(refusal.getCode()).isIn("contact_blocked", "unknown_contact");
        }
      }
    }
    settle();
    phonesById.forEach(
        (id, phone) ->
            assertThat(phone.receiveAllTexts())
                .as(() -> "wrong reader " + id + " after " + describeState())
                .filteredOn(text -> text.startsWith("for "))
                .allMatch(("for " + id)::equals));
  }

  private void recordRetirement(TestEndpoint office, TestEndpoint retired) {
    for (String id : staffIdsByOffice.get(office)) {
      if (!shareOffice(retired, phonesById.get(id))) {
        retirements.add(new Retirement(office, retired, phonesById.get(id)));
      }
    }
  }

  /** Such an office decides from then on, and tells both phones until it removes one. */
  private boolean shareOffice(TestEndpoint first, TestEndpoint second) {
    return staffIdsByOffice.values().stream()
        .map(ids -> ids.stream().map(phonesById::get).toList())
        .anyMatch(phones -> phones.contains(first) && phones.contains(second));
  }

  private void useCard(TestEndpoint office, String id) {
    clock.advanceSeconds(1);
    TestEndpoint.exchangeDirectly(office, scanCard(phonesById.get(id), office, id));
  }

  private void checkTeammates() {
    for (TestEndpoint office : offices) {
      for (String senderId : staffIdsByOffice.get(office)) {
        for (String id : staffIdsByOffice.get(office)) {
          if (!id.equals(senderId)) {
            assertThat(describeInbox(phonesById.get(id)))
                .as(() -> senderId + " to " + id + " after " + describeState())
                .contains(getTeamName(office) + ": " + senderId)
                .anyMatch(line -> line.matches(senderId + "(-\\d+)?: " + senderId));
          }
        }
      }
    }
  }

  private void checkRetiredPhones() {
    Map<TestEndpoint, String> idsByPhone = new HashMap<>();
    phonesById.forEach((id, phone) -> idsByPhone.put(phone, id));
    for (Retirement retirement : retirements) {
      String retiredId = idsByPhone.getOrDefault(retirement.retired(), "");
      if (offices.stream().noneMatch(office -> hasRow(office, retiredId))) {
        String senderId = idsByPhone.get(retirement.teammate());
        assertThat(describeInbox(retirement.retired()))
            .as(() -> "phone " + endpoints.indexOf(retirement.retired()) + ": " + describeState())
            .noneMatch(line -> line.endsWith(": " + senderId));
      }
    }
  }

  private boolean hasRow(TestEndpoint office, String id) {
    return staffIdsByOffice.get(office).contains(id);
  }

  private String getTeamName(TestEndpoint office) {
    return office == north ? "Red" : "Blue";
  }

  private String describeState() {
    Map<String, List<String>> contacts = new TreeMap<>();
    phonesById.forEach((id, phone) -> contacts.put(id, describeContacts(phone)));
    return history + "\n" + contacts;
  }
}
