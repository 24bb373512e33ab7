package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A state that later facts or commands undo does not decide the fate of a team's message. */
class TransientStateTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @BeforeEach
  void createTeam() {
    addContact("cai");
    createGroup(false, "ben", "cai");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void messageOfAReplacedPhoneThatReturnsArrivesInAnyOrderOfTheFacts(int seed) {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    long id = ben.send("group", "report");
    Random random = new Random(seed);

    for (int hour = 0; hour < 8; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.fetch(ben.takeEnvelopes());
      List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
      Collections.shuffle(envelopes, random);
      envelopes.forEach(envelope -> ben.fetch(List.of(envelope)));
    }
    meetAll();

    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.ACTIVE);
    assertThat(getState(ben, id)).isNotEqualTo(SentMessage.State.REFUSED);
    assertThat(alice.receiveTexts()).containsExactly("report");
  }

  @Test
  void onlyAMessageFromBetweenTwoBlocksIsMissedByTheBlockedMember() {
    long caiId = ben.getContact("cai").id();
    ben.getMessenger().removeContact("cai");
    long duringId = ben.send("group", "during the first block");
    ben.getMessenger().unblockContact(caiId);
    long betweenId = ben.send("group", "between the blocks");

    ben.getMessenger().removeContact("cai");
    ben.getMessenger().unblockContact(caiId);
    ben.restart();

    assertThat(ben.getMessenger().findSentMessage(duringId).missedCount()).isZero();
    assertThat(ben.getMessenger().findSentMessage(betweenId).missedCount()).isOne();
  }
}
