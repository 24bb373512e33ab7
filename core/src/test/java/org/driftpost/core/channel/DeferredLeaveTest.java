package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored node leaves a team while its messages wait for the catch-up. */
class DeferredLeaveTest extends GroupFixture {
  private TestEndpoint carol;
  private TestEndpoint dana;

  @BeforeEach
  void createTeam() {
    bob = addContact("bob");
    carol = addContact("carol");
    dana = addContact("dana");
    createGroup(false, "bob", "carol", "dana");
    exchangeAll(RECEIPT_HOURS);
  }

  private static void leaveGroup(TestEndpoint endpoint) {
    endpoint.getMessenger().leaveGroup(endpoint.getContact("group").id());
  }

  @Test
  void messagesReachOnlyThePresentMembersAndTheLeaveFollows() {
    long earlierId = bob.send("group", "from the backup");
    MemoryStorage backup = bob.storage.copy();
    bob.takeEnvelopes();
    setMembers("bob", "carol");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(bob, backup);
    bob.getMessenger().resendMessage(earlierId);
    long id = bob.send("group", "goodbye");

    leaveGroup(bob);
    bob.restart();
    alice.send("group", "after the leave");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(describeInbox(carol)).contains("group: from the backup", "group: goodbye");
    assertThat(carol.receiveTexts()).contains("goodbye");
    assertThat(dana.receiveTexts()).doesNotContain("goodbye");
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(bob, id)).isEqualTo(State.DELIVERED);
    assertThat(getMembership(bob)).isEqualTo(Membership.LEFT);
    assertThat(listMemberNames(alice)).containsExactly("carol");
  }

  @Test
  void leaveInABackupDoesNotEndALaterAddition() {
    restore(bob, bob.storage.copy());
    leaveGroup(bob);
    MemoryStorage backup = bob.storage.copy();
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(alice)).doesNotContain("bob");
    setMembers("bob", "carol", "dana");

    restore(bob, backup);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).contains("bob");
    assertThat(bob.getContact("group").state()).isEqualTo(Contact.State.INTRODUCED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaveInABackupWithoutItsBindDoesNotEndALaterAddition(boolean isAddedAgain) {
    TestEndpoint emil = addMemberWithoutItsBind();
    emil.getMessenger().removeContact("group");
    MemoryStorage backup = emil.storage.copy();
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(alice)).containsExactly("bob");
    if (isAddedAgain) {
      setMembers("bob", "emil");
      exchangeAll(2);
      acceptGroup(emil);
      exchangeAll(RECEIPT_HOURS);
    }

    restore(emil, backup);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice).contains("emil")).isEqualTo(isAddedAgain);
    assertThat(emil.getMessenger().listContacts())
        .filteredOn(contact -> contact.state() == Contact.State.INTRODUCED)
        .hasSize(isAddedAgain ? 1 : 0);
  }

  @Test
  void leaveWithoutItsBindThatNoDiskHasSentEndsTheFirstMembership() {
    TestEndpoint emil = addMemberWithoutItsBind();
    acceptGroup(emil);
    leaveGroup(emil);

    restore(emil, emil.storage.copy());
    emil.restart();
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(getMembership(emil)).isEqualTo(Contact.Membership.LEFT);
    assertThat(listMemberNames(alice)).containsExactly("bob");
  }

  /** Returns a new member that has the team's header, while its facts are in transit. */
  private TestEndpoint addMemberWithoutItsBind() {
    TestEndpoint emil = addContact("emil");
    alice.disableBundles();
    setMembers("bob", "emil");
    for (byte[] envelope : listEnvelopesFor(emil, alice.takeEnvelopes())) {
      if (emil.getMessenger().findContact("group") == null) {
        emil.fetch(List.of(envelope));
      }
      inFlight.add(envelope);
    }
    return emil;
  }

  @Test
  void creatorsMessageIsDeliveredBeforeItsLeave() {
    restore(alice, alice.storage.copy());
    alice.send("group", "goodbye");

    leaveGroup(alice);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(carol.receiveTexts()).containsExactly("goodbye");
    assertThat(listMemberNames(carol)).containsExactlyInAnyOrder("bob", "dana");
  }

  @Test
  void removalOfTheGroupSignsTheLeaveAtOnce() {
    restore(bob, bob.storage.copy());
    bob.send("group", "goodbye");
    leaveGroup(bob);

    bob.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);

    assertThat(carol.receiveTexts()).isEmpty();
    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("carol", "dana");
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("driftpost.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leaveAndMessageTakeEffectInAnyOrderOfEvents(int seed) {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    MemoryStorage backup = bob.storage.copy();
    setMembers("bob", "carol");
    exchangeAll(RECEIPT_HOURS);
    restore(bob, backup);
    long id = bob.send("group", "goodbye");
    int leaveStep = random.nextInt(3);
    boolean isRemoved = false;
    for (int step = 0; step < 8; step++) {
      if (step == leaveStep) {
        leaveGroup(bob);
      }
      switch (random.nextInt(8)) {
        case 0 -> bob.restart();
        case 1 -> inFlight.clear();
        case 2 -> TestEndpoint.exchangeDirectly(bob, endpoints.get(random.nextInt(2) * 2));
        case 3 -> {
          if (step >= leaveStep) {
            carol.send("group", "after the leave");
          }
        }
        case 4 -> {
          if (random.nextInt(4) == 0) {
            isRemoved = true;
            setMembers("carol");
          }
        }
        default -> {
          List<TestEndpoint> offline = new ArrayList<>(endpoints);
          offline.removeIf(endpoint -> random.nextInt(3) > 0);
          exchangeAll(1, offline.toArray(TestEndpoint[]::new));
        }
      }
    }
    exchangeAll(60);

    assertThat(getMembership(bob)).isEqualTo(Membership.LEFT);
    assertThat(listMemberNames(alice)).containsExactly("carol");
    assertThat(listMemberNames(carol)).containsExactly("alice");
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(dana.receiveTexts()).isEmpty();
    if (!isRemoved || getState(bob, id) != State.REFUSED) {
      assertThat(getState(bob, id)).isEqualTo(State.DELIVERED);
      assertThat(carol.receiveTexts()).containsExactly("goodbye");
    }
  }
}
