package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random changes, losses, reordering and restores, after which every member must agree in time. */
class TeamConvergenceTest extends GroupFixture {
  private static final int MEMBER_COUNT = 4;
  private static final int FAULT_HOURS = 60;

  /** A message, and its receipt after the longest delay. */
  private static final int ROUND_TRIP_HOURS = RECEIPT_HOURS;

  /** A lost recovery or first handshake, the 72 h after which a notice is sent anew, and a pull. */
  private static final int MAX_ROUND_TRIPS = 8;

  private final Map<String, TestEndpoint> devices = new LinkedHashMap<>(Map.of("alice", alice));
  private final Map<TestEndpoint, MemoryStorage> backups = new HashMap<>();
  private Random random;
  private int messageCount;

  static IntStream listSeeds() {
    return IntStream.range(Integer.getInteger("firstSeed", 0), Integer.getInteger("endSeed", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void membersAgreeAndReachEachOther(int seed) {
    random = new Random(seed);
    for (int index = 0; index < MEMBER_COUNT; index++) {
      devices.put("member" + index, addContact("member" + index));
    }
    endpoints.forEach(endpoint -> backups.put(endpoint, endpoint.storage.copy()));
    alice.getMessenger().createGroup("group", List.of("member0", "member1", "member2"), false);
    backups.put(alice, alice.storage.copy());
    for (int hour = 0; hour < FAULT_HOURS; hour++) {
      runRandomCommand();
      exchangeWithFaults();
    }
    for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIPS; roundTrip++) {
      endpoints.forEach(this::acceptAndWrite);
      exchangeAll(ROUND_TRIP_HOURS);
    }

    List<TestEndpoint> members = new ArrayList<>(List.of(alice));
    listMemberNames(alice).forEach(name -> members.add(devices.get(name)));
    List<String> expected = new ArrayList<>();
    for (TestEndpoint member : members.size() > 1 ? members : List.<TestEndpoint>of()) {
      expected.add("final " + members.indexOf(member));
      member.send("group", expected.get(expected.size() - 1));
      clock.advanceSeconds(1);
    }
    exchangeAll(ROUND_TRIP_HOURS);
    for (TestEndpoint endpoint : endpoints) {
      assertThat(describeInbox(endpoint))
          .allMatch(line -> line.startsWith("group: "))
          .doesNotHaveDuplicates();
      if (!members.contains(endpoint)) {
        assertThat(describeInbox(endpoint)).noneMatch(line -> line.contains("final"));
      } else if (!expected.isEmpty()) {
        assertThat(describeConversation(endpoint, "group"))
            .filteredOn(text -> text.startsWith("final"))
            .as("seed %d", seed)
            .isEqualTo(expected);
        assertThat(endpoint.getOutboxStates()).endsWith(SentMessage.State.DELIVERED);
      }
    }
  }

  private void runRandomCommand() {
    String name = "member" + random.nextInt(MEMBER_COUNT);
    TestEndpoint endpoint = random.nextInt(4) == 0 ? alice : devices.get(name);
    Contact group = endpoint.getMessenger().findContact("group");
    try {
      switch (random.nextInt(16)) {
        case 0, 1, 2 ->
            setMembers(
                devices.keySet().stream()
                    .skip(1)
                    .filter(unused -> random.nextInt(4) > 0)
                    .toArray(String[]::new));
        case 3 -> {
          if (group != null && !endpoint.equals(alice)) {
            endpoint.getMessenger().leaveGroup(group.id());
          }
        }
        case 4 -> backups.put(endpoint, endpoint.storage.copy());
        case 5 -> restore(endpoint, backups.get(endpoint));
        case 6 -> replaceAndBackUp(name);
        case 7 -> endpoint.restart();
        default -> acceptAndWrite(endpoint);
      }
    } catch (RefusedException refusal) {
      assertThat(refusal.getMessage())
          .containsAnyOf("has 1 to 64 members", "before it has connected");
    }
  }

  /** A backup from before the replacement would lose the contact, which no team can repair. */
  private void replaceAndBackUp(String name) {
    TestEndpoint device = replaceDevice(name);
    devices.put(name, device);
    backups.put(device, device.storage.copy());
    backups.put(alice, alice.storage.copy());
  }

  private void acceptAndWrite(TestEndpoint endpoint) {
    acceptGroup(endpoint);
    Contact group = endpoint.getMessenger().findContact("group");
    if (group != null && !group.group().memberIds().isEmpty()) {
      endpoint.send("group", "message " + messageCount++);
    }
  }

  private void exchangeWithFaults() {
    clock.advanceSeconds(HOUR_SECONDS);
    for (TestEndpoint endpoint : endpoints) {
      endpoint.takeEnvelopes().stream()
          .filter(unused -> random.nextInt(4) > 0)
          .forEach(inFlight::add);
      endpoint.fetch(inFlight.stream().filter(unused -> random.nextInt(5) == 0).toList());
    }
  }
}
