package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills a node at each disk operation of a confirmation that merges two contacts. */
@Execution(ExecutionMode.CONCURRENT)
class InterruptedMergeTest extends GroupFixture {
  private static final String PADDING = IncompressibleText.createString(200);

  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint dana = new TestEndpoint(clock, NETWORK, 99, 400_000);
  private final List<String> pendingTexts = new ArrayList<>();

  @BeforeEach
  void connectDana() {
    endpoints.add(dana);
    connect(alice, "alice", dana, "dana");
    connect(ben, "ben", dana, "dana");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50})
  void restartFinishesAMergeThatKeepsTheSession(int pendingCount) {
    TestEndpoint newPhone = createHistoryAndOffer();
    newPhone.send("dana", "delayed");
    newPhone.takeEnvelopes();
    newPhone.send("dana", "unacknowledged");
    dana.fetch(newPhone.takeEnvelopes());
    queueMessages("ben new", pendingCount);
    queueMessages("ben", pendingCount);

    assertKillsChangeNothing(newPhone);
  }

  @Test
  void restartFinishesAMergeOfAConnectingContact() {
    TestEndpoint newPhone = createHistoryAndOffer();
    long contactId = dana.getContact("ben new").id();
    dana.getMessenger().removeContact("ben new");
    dana.getMessenger().unblockContact(contactId);
    queueMessages("ben", 5);

    assertKillsChangeNothing(newPhone);
  }

  /** Both phones write in the same seconds, and each one's messages arrive in reverse (GR110). */
  @Test
  void killsKeepTheOrderOfMessagesFromTheSameSeconds() {
    TestEndpoint newPhone = replaceDevice("ben");
    connect(newPhone, "ben new", dana, "dana");
    List<String> texts = new ArrayList<>();
    List<byte[]> reversed = new ArrayList<>();
    for (int index = 0; index < 24; index++) {
      clock.advanceSeconds(index % 6 == 0 ? 1 : 0);
      TestEndpoint author = index % 2 == 0 ? ben : newPhone;
      texts.add((index % 2 == 0 ? "old " : "new ") + index);
      author.send("dana", texts.get(index));
      reversed.addAll(0, author.takeEnvelopes());
    }
    reversed.forEach(envelope -> dana.fetch(List.of(envelope)));
    TestEndpoint.exchangeDirectly(dana, ben);
    alice.getMessenger().introduceContacts("ben", "dana");
    exchangeAll(RECEIPT_HOURS);

    assertKillsChangeNothing(newPhone);

    List<String> conversation = describeConversation(dana, "ben new");
    for (String author : List.of("old ", "new ")) {
      assertThat(conversation.stream().filter(text -> text.startsWith(author)))
          .isEqualTo(texts.stream().filter(text -> text.startsWith(author)).toList());
    }
    assertThat(conversation.subList(0, texts.size()))
        .map(text -> texts.indexOf(text) / 6)
        .isSorted();
  }

  /** Returns the phone that dana has as "ben new", and that is offered for "ben". */
  private TestEndpoint createHistoryAndOffer() {
    TestEndpoint newPhone = replaceDevice("ben");
    connect(newPhone, "ben new", dana, "dana");
    for (int index = 0; index < 300; index++) {
      clock.advanceSeconds(1);
      boolean isOldPhone = index < 150 && index % 2 == 0;
      TestEndpoint peer = isOldPhone ? ben : newPhone;
      peer.send("dana", "inbound " + index + PADDING);
      dana.send(isOldPhone ? "ben" : "ben new", "outbound " + index + PADDING);
      TestEndpoint.exchangeDirectly(dana, peer);
      dana.receiveTexts();
    }
    alice.getMessenger().introduceContacts("ben", "dana");
    exchangeAll(RECEIPT_HOURS);
    return newPhone;
  }

  private void queueMessages(String name, int count) {
    for (int index = 0; index < count; index++) {
      clock.advanceSeconds(1);
      pendingTexts.add(name + " " + index + PADDING);
      dana.send(name, pendingTexts.get(pendingTexts.size() - 1));
    }
  }

  private void assertKillsChangeNothing(TestEndpoint newPhone) {
    newPhone.receiveTexts();
    // Carried copies fill a real store, and leave too little to stage the whole merge.
    byte[] filler = new byte[200];
    while (dana.store.getLiveBytes() + 10_000 < dana.store.getLiveLimitBytes()) {
      dana.store.insert(RecordType.PEER_HISTORY, filler, 0, filler.length, 0);
      dana.store.commit();
    }
    MemoryStorage danaImage = dana.storage.copy();
    MemoryStorage phoneImage = newPhone.storage.copy();
    restartFrom(dana, danaImage);
    restartFrom(newPhone, phoneImage);
    dana.confirmContact("ben");
    List<String> expected = finishConversation(newPhone);

    boolean isConfirmed = false;
    for (int operationCount = 0; !isConfirmed; operationCount++) {
      restartFrom(dana, danaImage);
      restartFrom(newPhone, phoneImage);
      dana.storage.failAfter(operationCount);
      try {
        dana.confirmContact("ben");
        isConfirmed = true;
      } catch (StorageException killed) {
        // The next start sees what had reached the disk.
      }
      restartFrom(dana, dana.storage);
      if (dana.getMessenger().findContact("ben").problem() == Contact.Problem.REPLACEMENT_OFFERED) {
        dana.confirmContact("ben");
      }

      assertThat(finishConversation(newPhone))
          .as("kill after %d operations", operationCount)
          .isEqualTo(expected);
    }
  }

  /** Delivers all messages, and returns dana's conversation. */
  private List<String> finishConversation(TestEndpoint newPhone) {
    dana.send("ben", "last");
    for (int round = 0; round < 5; round++) {
      TestEndpoint.exchangeDirectly(dana, newPhone);
    }
    assertThat(dana.getMessenger().listContacts())
        .map(Contact::name)
        .containsExactlyInAnyOrder("alice", "ben new");
    List<String> expectedTexts = new ArrayList<>(pendingTexts);
    expectedTexts.add("last");
    assertThat(newPhone.receiveTexts()).isEqualTo(expectedTexts);
    for (TestEndpoint endpoint : List.of(dana, newPhone)) {
      assertThat(endpoint.getMessenger().listContacts())
          .allMatch(contact -> contact.missingCount() == 0 && contact.problem() == null);
      assertThat(endpoint.getOutboxStates()).allMatch(SentMessage.State.DELIVERED::equals);
    }
    return describeConversation(dana, "ben new");
  }

  private static void restartFrom(TestEndpoint endpoint, MemoryStorage image) {
    endpoint.storage = image.copy();
    endpoint.restart();
  }
}
