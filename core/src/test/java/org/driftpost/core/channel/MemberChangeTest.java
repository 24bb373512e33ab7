package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.junit.jupiter.api.Test;

/** The additions and ends that a team's conversation shows. */
class MemberChangeTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint dawa = addContact("dawa");

  @Test
  void membersSeeEachChangeSinceTheirOwnAddition() {
    createGroup(false, "ben", "cai");
    cai.getMessenger().leaveGroup(cai.getContact("group").id());
    exchangeAll(2);
    setMembers("ben", "dawa");
    exchangeAll(2);
    acceptGroup(dawa);
    long additionSeconds = clock.getWallMillis() / 1000;
    replaceDevice("dawa");
    exchangeAll(2);
    assertThat(describeChanges(dawa)).isEmpty();
    setMembers("ben");
    exchangeAll(2);
    ben.restart();

    assertThat(describeChanges(alice)).containsExactly("cai LEFT", "dawa ACTIVE", "dawa REMOVED");
    assertThat(describeChanges(ben)).isEqualTo(describeChanges(alice));
    assertThat(listChanges(ben).get(1).seconds()).isEqualTo(additionSeconds - HOUR_SECONDS);
  }

  @Test
  void activeMemberIsNotShownAsHavingLeft() {
    createGroup(false, "ben", "cai");
    cai.getMessenger().leaveGroup(cai.getContact("group").id());
    exchangeAll(2);

    setMembers("ben", "cai", "dawa");
    exchangeAll(2);
    acceptGroup(cai);
    acceptGroup(dawa);
    exchangeAll(2);

    assertThat(describeChanges(dawa)).isEmpty();
  }

  @Test
  void memberThatIsAddedAgainKeepsItsEarlierChanges() {
    createGroup(false, "ben", "cai");
    setMembers("ben", "cai", "dawa");
    exchangeAll(2);
    setMembers("cai", "dawa");
    exchangeAll(2);
    List<String> earlierChanges = describeChanges(ben);

    setMembers("ben", "cai", "dawa");
    exchangeAll(2);
    acceptGroup(ben);
    exchangeAll(2);

    assertThat(describeChanges(ben)).isEqualTo(earlierChanges);
  }

  @Test
  void listShowsNoChange() {
    createGroup(true, "ben", "cai");
    setMembers("ben", "dawa");
    exchangeAll(2);

    assertThat(List.of(alice, ben)).allMatch(endpoint -> listChanges(endpoint).isEmpty());
  }

  private static List<Contact.MemberChange> listChanges(TestEndpoint endpoint) {
    return endpoint.getMessenger().listMemberChanges(endpoint.getContact("group").id());
  }

  private static List<String> describeChanges(TestEndpoint endpoint) {
    return listChanges(endpoint).stream()
        .map(change -> change.name() + " " + change.membership())
        .toList();
  }
}
