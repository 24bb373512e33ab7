package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.AlarmRecipient;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Random moves, departures, transfers, secondments, replaced phones and restores, after each of
 * which every worker raises an alarm. An alarm without an earlier warning must arrive, and one for
 * the team, the supervisor or the office must go to the present one. The system properties {@code
 * alarm.firstSeed} and {@code alarm.seedCount} select other histories.
 */
@Execution(ExecutionMode.CONCURRENT)
class AlarmConvergenceTest extends OfficeFixture {
  private static final int WORKER_COUNT = 5;
  private static final int STEP_COUNT = 8;
  private static final int CATCH_UP_HOURS = 4 * 24;
  private static final List<String> TEAMS = List.of("Red", "Red", "Blue", "");

  private enum Role {
    TEAM,
    SUPERVISOR,
    OFFICE
  }

  private static final class Worker {
    final String id;
    TestEndpoint office;
    TestEndpoint phone;
    StaffEntry row;

    /** What the recipients were to the worker when they were chosen. */
    final Set<Role> roles = new HashSet<>();

    /** Of the present phone, with the present office's card and recipients; or null. */
    MemoryStorage backup;

    /** Whether the phone has accepted a card of South for a secondment. */
    boolean hasSecondCard;

    /** Whether South still has the row of that card. */
    boolean isSeconded;

    Worker(String id) {
      this.id = id;
    }
  }

  private final Map<String, Worker> workers = new TreeMap<>();
  private final List<String> history = new ArrayList<>();
  private Random random;

  /** The supervisor and teammate of the seconded workers, or null. */
  private TestEndpoint host;

  static LongStream listSeeds() {
    long first = Long.getLong("alarm.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("alarm.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void alarmArrivesOrItsAuthorWasWarned(long seed) {
    createWorkers(seed, false);

    for (int step = 0; step < STEP_COUNT && !workers.isEmpty(); step++) {
      runStep(selectRandom(List.copyOf(workers.values())));
      exchangeAll(2 * SETTLE_HOURS);
      checkAlarms("alarm " + step, true);
    }
  }

  /** Each worker stays at North, and some know their supervisor by an invitation. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void alarmArrivesDespiteSecondmentsAndChangesInTransit(long seed) {
    putRows(south, createRow("Host", "Guests", ""));
    host = scanCard(createPhone(), south, "host");
    createWorkers(seed, true);

    for (int step = 0; step < STEP_COUNT && !workers.isEmpty(); step++) {
      Worker worker = selectRandom(List.copyOf(workers.values()));
      int choice = random.nextInt(10);
      if (choice < 4) {
        toggleSecondment(worker);
      } else if (choice < 7) {
        checkAlarmBeforeNotice("early " + step + ":", worker);
      } else if (choice < 9) {
        changeRow(worker);
      } else {
        removeWorker(worker);
      }
      exchangeAll(2 * SETTLE_HOURS);
      checkAlarms("alarm " + step, true);
    }
  }

  /**
   * The office changes the author's team, teammates and supervisor, before and after an alarm,
   * while envelopes arrive in any order. Former holders of a role then stay offline.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void alarmDuringChangesReachesSomeoneInEachRole(long seed) {
    createWorkers(seed, false);
    Worker author = workers.get("w0");
    List<Worker> colleagues = listColleagues(author);

    for (int step = 0; step < STEP_COUNT / 2; step++) {
      putRow(author, "Red", selectRandom(colleagues).id);
      putRow(selectRandom(colleagues), "Red", "");
      exchangeAll(3 * SETTLE_HOURS);
      Messenger messenger = author.phone.getMessenger();
      List<String> names = List.of("Red", author.row.supervisorId());
      messenger.setAlarmRecipients(List.of());
      messenger.setAlarmRecipients(
          names.stream().map(name -> author.phone.getContact(name).id()).toList());

      changeRolesInTransit(author, random.nextInt(3), author.phone);
      history.add("alarm " + step);
      long raisedSeconds = clock.getWallMillis() / 1000;
      for (String name : names) {
        sendAlarm(author, name, step + name);
      }
      // The alarm leaves with the author's first exchange, and may overtake any fact.
      changeRolesInTransit(author, 1 + random.nextInt(3));
      List<Worker> team = new ArrayList<>(colleagues);
      team.removeIf(other -> !other.row.team().equals(author.row.team()));
      Worker supervisor = workers.get(author.row.supervisorId());
      TestEndpoint[] offline =
          colleagues.stream()
              .filter(other -> other != supervisor && !team.contains(other))
              .map(other -> other.phone)
              .toArray(TestEndpoint[]::new);
      exchangeInAnyOrder(SETTLE_HOURS, offline);
      exchangeAll(2 * SETTLE_HOURS, offline);

      List<String> texts = new ArrayList<>();
      for (Worker other : colleagues) {
        for (ReceivedMessage alarm : other.phone.getMessenger().receive(100, true)) {
          String text = new String(alarm.text(), UTF_8);
          if (text.startsWith(String.valueOf(step))) {
            texts.add(text);
            assertThat(alarm.createdSeconds()).as("%s", history).isEqualTo(raisedSeconds);
          }
        }
      }
      assertThat(texts).as("%s", history).contains(step + names.get(1));
      if (!team.isEmpty()) {
        assertThat(texts).as("%s", history).contains(step + names.get(0));
      }
    }
  }

  private void changeRolesInTransit(Worker author, int changeCount, TestEndpoint... uninformed) {
    List<Worker> colleagues = listColleagues(author);
    for (int change = 0; change < changeCount; change++) {
      String otherTeam = author.row.team().equals("Red") ? "Blue" : "Red";
      switch (random.nextInt(4)) {
        case 0 -> putRow(author, otherTeam, author.row.supervisorId());
        case 1 -> putRow(author, author.row.team(), selectRandom(colleagues).id);
        case 2 -> putRow(selectRandom(colleagues), selectRandom(TEAMS), "");
        default -> {
          for (Worker other : colleagues) {
            boolean isTeammate = other.row.team().equals(author.row.team());
            putRow(other, isTeammate ? otherTeam : author.row.team(), "");
          }
        }
      }
      List<TestEndpoint> offline = new ArrayList<>(List.of(uninformed));
      colleagues.stream()
          .filter(other -> random.nextInt(3) > 0)
          .forEach(other -> offline.add(other.phone));
      exchangeInAnyOrder(random.nextInt(4), offline.toArray(TestEndpoint[]::new));
    }
  }

  /** In each hour, each endpoint that is online gets a random half of the envelopes. */
  private void exchangeInAnyOrder(int hourCount, TestEndpoint... offline) {
    List<TestEndpoint> online = new ArrayList<>(endpoints);
    online.removeAll(List.of(offline));
    for (int hour = 0; hour < hourCount; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      online.forEach(endpoint -> inFlight.addAll(endpoint.takeEnvelopes()));
      for (TestEndpoint endpoint : online) {
        endpoint.fetch(inFlight.stream().filter(envelope -> random.nextBoolean()).toList());
      }
    }
  }

  private void putRow(Worker worker, String team, String supervisorId) {
    worker.row = createRow(worker.id, team, supervisorId);
    history.add("put " + getOfficeName(worker) + worker.row.toFields());
    putRows(worker.office, worker.row);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/AR3.md", withExceptions = AssertionError.class)
  void alarmOfARestoredPhoneReachesTheSupervisorsNewPhone() {
    alarmArrivesOrItsAuthorWasWarned(191);
  }

  @Test
  void alarmOfARestoredPhoneArrivesOnceTheSupervisorAcceptsIt() {
    assertThatThrownBy(() -> alarmArrivesOrItsAuthorWasWarned(191))
        .hasMessageContaining("w1 RECONNECT_REQUESTED");
    TestEndpoint supervisor = workers.get("w0").phone;

    sendAlarm(workers.get("w1"), "w0", "help");
    settle();
    assertThat(supervisor.receiveAllTexts()).isEmpty();

    supervisor.confirmContact("w1");
    settle();

    assertThat(supervisor.receiveAllTexts()).containsExactly("help");
  }

  private void createWorkers(long seed, boolean hasInvitations) {
    random = new Random(new SplittableRandom(seed).nextLong());
    for (int index = 0; index < WORKER_COUNT; index++) {
      Worker worker = new Worker("w" + index);
      worker.office = north;
      workers.put(worker.id, worker);
      changeRow(worker);
      worker.phone = scanCard(createPhone(), north, worker.id);
    }
    for (Worker worker : hasInvitations ? workers.values() : List.<Worker>of()) {
      Worker supervisor = workers.get(worker.row.supervisorId());
      if (supervisor != null && random.nextBoolean()) {
        history.add(supervisor.id + " invites " + worker.id);
        String uri = supervisor.phone.getMessenger().createInvitation(worker.id, null);
        worker.phone.getMessenger().acceptInvitation(supervisor.id, uri);
      }
    }
    if (hasInvitations) {
      exchangeAll(SETTLE_HOURS, north);
    }
    exchangeAll(2 * SETTLE_HOURS);
    workers.values().forEach(this::chooseRecipients);
  }

  private void toggleSecondment(Worker worker) {
    worker.isSeconded = !worker.isSeconded;
    history.add((worker.isSeconded ? "second " : "end secondment of ") + worker.id);
    if (worker.isSeconded) {
      putRows(south, createRow(worker.id, "Guests", "host"));
      scanCard(worker.phone, south, worker.id);
      worker.hasSecondCard = true;
    } else {
      removeRow(south, worker.id);
    }
  }

  /** Everyone else learns of a move before the worker, who raises an alarm in between. */
  private void checkAlarmBeforeNotice(String text, Worker worker) {
    String formerTeam = worker.row.team();
    changeRow(worker);
    exchangeAll(SETTLE_HOURS, worker.phone);
    history.add(text + worker.id);
    for (AlarmRecipient recipient : worker.phone.getMessenger().listAlarmRecipients()) {
      if (recipient.contact().group() != null
          && recipient.contact().name().equals(formerTeam)
          && recipient.problem() != AlarmRecipient.Problem.REFUSED) {
        sendAlarm(worker, formerTeam, text);
        exchangeAll(3 * SETTLE_HOURS);
        for (Worker other : listColleagues(worker)) {
          List<String> texts = other.phone.receiveAllTexts();
          if (!other.row.team().isEmpty() && other.row.team().equals(worker.row.team())) {
            assertThat(texts).as("at %s, %s", other.id, history).containsOnlyOnce(text);
          }
        }
      }
    }
  }

  private void removeWorker(Worker worker) {
    history.add("remove " + worker.id);
    removeRow(worker.office, worker.id);
    if (worker.isSeconded) {
      removeRow(south, worker.id);
    }
    workers.remove(worker.id);
  }

  private static void sendAlarm(Worker author, String name, String text) {
    author
        .phone
        .getMessenger()
        .sendAlarm(
            name,
            text.getBytes(UTF_8),
            Messenger.DEFAULT_TTL_SECONDS,
            null,
            Alarm.WITHOUT_POSITION);
  }

  private void runStep(Worker worker) {
    int choice = random.nextInt(10);
    if (choice < 4) {
      changeRow(worker);
    } else if (choice < 5) {
      removeWorker(worker);
    } else if (choice < 7) {
      history.add("transfer " + worker.id);
      removeRow(worker.office, worker.id);
      worker.office = worker.office == north ? south : north;
      changeRow(worker);
      scanCard(worker.phone, worker.office, worker.id);
      worker.backup = null;
    } else if (choice < 8) {
      history.add("replace " + worker.id);
      worker.office.getMessenger().replaceContact(worker.id);
      worker.phone = scanCard(createPhone(), worker.office, worker.id);
      exchangeAll(2 * SETTLE_HOURS);
      chooseRecipients(worker);
    } else if (worker.backup != null) {
      history.add("restore " + worker.id);
      restore(worker.phone, worker.backup);
      worker.backup = null;
      exchangeAll(CATCH_UP_HOURS);
      checkAlarms("restore " + history.size(), false);
    }
  }

  /** A contact takes an old backup for a stolen one, until its owner says otherwise. */
  private static void confirmRestores(TestEndpoint endpoint) {
    endpoint.getMessenger().listContacts().stream()
        .filter(contact -> contact.problem() == Contact.Problem.RESTORE_UNCONFIRMED)
        .forEach(contact -> endpoint.getMessenger().confirmContact(contact.id()));
  }

  private void changeRow(Worker worker) {
    List<String> supervisorIds = new ArrayList<>(List.of(""));
    listColleagues(worker).forEach(other -> supervisorIds.add(other.id));
    putRow(worker, selectRandom(TEAMS), selectRandom(supervisorIds));
  }

  private void chooseRecipients(Worker worker) {
    Messenger messenger = worker.phone.getMessenger();
    List<Contact> candidates = new ArrayList<>(messenger.listContacts());
    candidates.removeIf(
        contact ->
            contact.problem() != null
                || (contact.group() != null
                    && (contact.group().announceOnly() || contact.group().memberIds().isEmpty())));
    Collections.shuffle(candidates, random);
    List<Contact> chosen = candidates.stream().limit(1 + random.nextInt(4)).toList();
    history.add(worker.id + " chooses " + chosen.stream().map(Contact::name).toList());
    messenger.setAlarmRecipients(chosen.stream().map(Contact::id).toList());
    worker.roles.clear();
    for (Contact contact : chosen) {
      if (contact.isOffice() || contact.group() != null) {
        worker.roles.add(contact.isOffice() ? Role.OFFICE : Role.TEAM);
      } else if (contact.name().equals(worker.row.supervisorId())) {
        worker.roles.add(Role.SUPERVISOR);
      }
    }
    worker.phone.runDueTasks();
    worker.backup = worker.phone.storage.copy();
  }

  private void checkAlarms(String prefix, boolean isSettled) {
    Map<String, Worker> authorsByText = new TreeMap<>();
    Map<TestEndpoint, Set<String>> expectedTexts = new HashMap<>();
    for (Worker worker : workers.values()) {
      String text = prefix + " of " + worker.id + ":";
      Messenger messenger = worker.phone.getMessenger();
      assertThat(messenger.listAlarmRecipients()).as("%s", history).isNotEmpty();
      for (AlarmRecipient recipient : messenger.listAlarmRecipients()) {
        String name = recipient.contact().name();
        if (recipient.isReachable()
            || (worker.hasSecondCard && recipient.problem() != AlarmRecipient.Problem.REFUSED)) {
          sendAlarm(worker, name, text + name);
        }
        if (recipient.isReachable()) {
          authorsByText.put(text + name, worker);
        }
      }
      for (TestEndpoint holder : isSettled ? listRoleHolders(worker) : List.<TestEndpoint>of()) {
        expectedTexts.computeIfAbsent(holder, key -> new HashSet<>()).add(text);
      }
    }
    if (!isSettled) {
      // Nothing tells an author that its recipient is restored and awaits the office's decision.
      endpoints.forEach(AlarmConvergenceTest::confirmRestores);
      exchangeAll(4 * SETTLE_HOURS);
    }
    settle();

    List<TestEndpoint> readers = new ArrayList<>(List.of(north, south));
    workers.values().forEach(worker -> readers.add(worker.phone));
    if (host != null) {
      readers.add(host);
    }
    Set<String> arrivedTexts = new HashSet<>();
    for (TestEndpoint reader : readers) {
      List<String> texts = reader.receiveAllTexts();
      arrivedTexts.addAll(texts);
      for (String expected : expectedTexts.getOrDefault(reader, Set.of())) {
        assertThat(texts)
            .as(
                "%s at a present recipient with %s, %s",
                expected, describeContacts(reader), history)
            .anyMatch(text -> text.startsWith(expected));
      }
    }
    authorsByText.forEach(
        (text, author) ->
            assertThat(arrivedTexts)
                .as("%s had no warning: %s, %s", text, describeContacts(author.phone), history)
                .contains(text));
  }

  private List<TestEndpoint> listRoleHolders(Worker worker) {
    List<TestEndpoint> holders = new ArrayList<>();
    if (worker.roles.contains(Role.OFFICE)) {
      holders.add(worker.office);
    }
    if (worker.isSeconded) {
      worker.roles.forEach(role -> holders.add(role == Role.OFFICE ? south : host));
    }
    String team = worker.row.team();
    for (Worker other : listColleagues(worker)) {
      if ((worker.roles.contains(Role.TEAM) && !team.isEmpty() && other.row.team().equals(team))
          || (worker.roles.contains(Role.SUPERVISOR)
              && other.id.equals(worker.row.supervisorId()))) {
        holders.add(other.phone);
      }
    }
    return holders;
  }

  private List<Worker> listColleagues(Worker worker) {
    return workers.values().stream()
        .filter(other -> other != worker && other.office == worker.office)
        .toList();
  }

  private String getOfficeName(Worker worker) {
    return worker.office == north ? "North" : "South";
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
