package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the checks expect after a block or a replacement: SE37 to SE39 in the journal. */
class ExclusionCheckTest {
  private final ConversationRun run =
      new ConversationRun(new SimulationContext(1, null), Simulator.Kind.CONVERSATION);
  private final Owners owners = run.owners;
  private Phone office;
  private Phone ben;
  private Phone cai;

  @BeforeEach
  void connectPhones() {
    run.createDevices();
    converge();
    office = owners.phones.get(0);
    ben = owners.phones.get(1);
    cai = owners.phones.get(2);
  }

  @Test
  void replacementForbidsAQueuedResendButNotTheSendThatHadLeft() {
    Post post = owners.send(office, cai.owner, null);
    long firstExpirySeconds = getExpirySeconds(post);
    run.meetCarrier(office);
    run.advanceTime(4 * SimulationContext.DAY_MILLIS);
    owners.resend(office, EnumSet.allOf(SentMessage.State.class));

    run.replacePhone(cai);

    assertThat(post.isForbidden(cai, firstExpirySeconds)).isFalse();
    assertThat(post.isForbidden(cai, getExpirySeconds(post))).isTrue();
    run.checkFinalState();
  }

  @Test
  void introductionMustNotConnectTheNextDeviceOfABlockedContact() {
    owners.introduce(ben, cai);
    converge();
    owners.block(ben, cai);
    Phone replacement = run.replacePhone(cai);
    converge();

    owners.introduce(ben, replacement);

    assertThat(ben.blockedSuccessors).containsExactly(replacement);
    run.checkFinalState();
  }

  @Test
  void restoredBlockEndsTheExpectedMembership() {
    owners.createGroup(office, List.of("ben"), false);
    converge();
    GroupModel team = owners.groups.get(0);
    owners.block(office, cai);
    owners.backUp(office);
    owners.unblock(office);
    converge();
    owners.toggleMember(team, cai);
    converge();

    run.restorePhone(office, office.backup);

    assertThat(team.isKnownAs(cai.owner, false)).isTrue();
    run.checkFinalState();
  }

  @Test
  void unblockBeforeTheCatchUpDoesNotUndoTheRemovalByARestoredBlock() {
    owners.createGroup(office, List.of("ben"), false);
    converge();
    GroupModel team = owners.groups.get(0);
    owners.block(office, cai);
    owners.backUp(office);
    owners.unblock(office);
    converge();
    owners.toggleMember(team, cai);
    converge();

    run.restorePhone(office, office.backup);
    owners.unblock(office);

    assertThat(team.isKnownAs(cai.owner, false)).isTrue();
    run.checkFinalState();
    assertThat(office.getRoster(team)).containsExactly("ben");
  }

  private static long getExpirySeconds(Post post) {
    return post.author.getMessenger().findSentMessage(post.id).expirySeconds();
  }

  private void converge() {
    run.converge(Integer.MAX_VALUE);
  }
}
