package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.channel.api.Contact.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Teams of releases 0.3.0 and 0.4.0 whose creator cannot just sign its stored roster anew. */
class RosterMigrationTest extends StoredScenarioFixture {
  @Test
  void reportThatOverwroteAnIntroductionHoldsTheContactThatATeamAdds() {
    loadScenario("overwritten-introduction");
    TestEndpoint cai = endpoints.get(2);
    setMembers("bob", "cai");
    exchangeAll(2);
    acceptGroup(bob);
    cai.send("bob", "door code");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("bob").problem()).isEqualTo(Problem.REPLACEMENT_REPORTED);
    assertThat(bob.receiveAllTexts()).isEmpty();
  }

  @Test
  void memberWithAReportAtTheUpgradeIsCutOffUntilTheReportIsDeclined() {
    loadScenario("reported-member");
    TestEndpoint cai = endpoints.get(2);
    exchangeAll(3);
    cai.send("group", "waits");
    exchangeAll(3);
    assertThat(describeInbox(bob)).isEmpty();

    alice.getMessenger().declineContact(alice.getContact("bob").id());
    exchangeAll(3);
    cai.send("group", "new");
    exchangeAll(3);

    assertThat(describeConversation(bob, "group")).endsWith("new");
  }

  @Test
  void teamThatItsCreatorHasRemovedGoesOnWithoutIt() {
    loadScenario("removed-team");
    TestEndpoint cai = endpoints.get(2);
    exchangeAll(RECEIPT_HOURS);
    restore(cai, cai.storage);
    exchangeAll(RECEIPT_HOURS);
    cai.send("group", "new");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(cai)).containsExactly("bob");
    assertThat(getMembership(cai)).isEqualTo(Membership.ACTIVE);
    assertThat(describeConversation(bob, "group")).containsExactly("new");
    assertThat(alice.getMessenger().findContact("group")).isNull();
  }

  @Test
  void creatorsOldBackupReadmitsNoReplacedDeviceAndNoRemovedMember() {
    loadScenario("outdated-creator");
    TestEndpoint cai = endpoints.get(2);
    TestEndpoint dawa = endpoints.get(3);
    TestEndpoint emil = endpoints.get(4);
    restore(alice, alice.storage);
    exchangeAll(2 * RECEIPT_HOURS);
    alice.send("group", "from the creator");
    dawa.send("group", "from a member");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(emil, "group"))
        .containsExactlyInAnyOrder("from the creator", "from a member");
    assertThat(List.of(bob, cai)).allMatch(excluded -> describeInbox(excluded).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"removal", "replacement"})
  void endThatOneMemberKnowsSpreadsWithoutTheCreator(String change) {
    loadScenario(change + "-in-transit");
    TestEndpoint cai = endpoints.get(2);
    TestEndpoint dawa = endpoints.get(3);
    exchangeAll(3, alice);

    cai.send("group", "new");
    exchangeAll(3, alice);

    assertThat(describeConversation(bob, "group")).containsExactly("new");
    assertThat(describeInbox(dawa)).isEmpty();
  }

  @Test
  void outdatedEndDoesNotOverrideALaterAddition() {
    loadScenario("readmission-in-transit");
    TestEndpoint cai = endpoints.get(2);
    TestEndpoint dawa = endpoints.get(3);
    exchangeAll(3, alice);

    cai.send("group", "new");
    exchangeAll(3, alice);

    assertThat(describeConversation(dawa, "group")).containsExactly("new");
    assertThat(getMembership(dawa)).isEqualTo(Membership.ACTIVE);
  }

  @Test
  void creatorsLogSupersedesAnEndThatAMemberHasStated() {
    loadScenario("removal-in-transit");
    TestEndpoint cai = endpoints.get(2);
    TestEndpoint dawa = endpoints.get(3);
    exchangeAll(3, alice);
    setMembers("bob", "cai", "dawa");
    exchangeAll(RECEIPT_HOURS);

    cai.send("group", "new");
    exchangeAll(3);

    assertThat(describeConversation(dawa, "group")).containsExactly("new");
  }
}
