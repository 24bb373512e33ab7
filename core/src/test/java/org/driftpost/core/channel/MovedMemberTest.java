package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedMemberTest extends GroupFixture {
  @Test
  void teamMessageReachesAMemberBeforeItsExpiryIfBothHaveLeftTheRostersZones() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(2);
    ben.homeZone = 2;
    cai.homeZone = 3;
    exchangeAll(5 * 24);
    acceptGroup(ben);
    acceptGroup(cai);

    ben.send("group", "hello");
    exchangeAll(60);

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }

  @Test
  void membersThatHaveLeftTheRostersZonesConnectWithoutATimeout() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(2);
    ben.homeZone = 2;
    cai.homeZone = 3;
    exchangeAll(2);

    acceptGroup(ben);
    acceptGroup(cai);
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void movedMembersThatAcceptEachOtherBeforeTheTeamConnectWithoutATimeout() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(2);
    ben.homeZone = 2;
    cai.homeZone = 3;
    exchangeAll(2);

    for (TestEndpoint member : List.of(ben, cai)) {
      member.getMessenger().confirmContact(member.getContact("group").group().memberIds().get(1));
    }
    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void membersWhoseSecondZonesBecomeTheirHomesConnectWithoutATimeout() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(2);
    ben.tripZone = 2;
    cai.tripZone = 3;
    for (TestEndpoint member : List.of(ben, cai)) {
      acceptGroup(member);
      member.takeEnvelopes();
      member.homeZone = member.tripZone;
      member.tripZone = -1;
    }

    exchangeAll(MAX_ROUND_TRIPS);

    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void restoredMemberFindsAMovedMemberWhoseChannelItHasLost() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    MemoryStorage backup = ben.storage.copy();
    createGroup(false, "ben", "cai");
    cai.homeZone = 3;
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(ben, backup);
    exchangeAll(MAX_ROUND_TRIPS);

    acceptGroup(ben);
    exchangeAll(MAX_ROUND_TRIPS + 1);

    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageFollowsTheZoneOfACrossedHandshakeAtOnce(boolean isBenMoving) {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    TestEndpoint moved = isBenMoving ? ben : cai;
    TestEndpoint author = isBenMoving ? cai : ben;
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(2);
    moved.homeZone = 2;
    acceptGroup(ben);
    acceptGroup(cai);
    author.send("group", "hello");
    author.takeEnvelopes();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    author.takeEnvelopes();

    author.fetch(moved.takeEnvelopes());
    moved.fetch(author.takeEnvelopes());

    assertThat(moved.receiveTexts()).containsExactly("hello");
  }
}
