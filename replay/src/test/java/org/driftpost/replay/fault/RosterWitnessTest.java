package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A roster that agrees by chance with a change that restores have erased does not witness it. */
class RosterWitnessTest {
  private final ConversationRun run =
      new ConversationRun(new SimulationContext(1, null), Simulator.Kind.CONVERSATION);
  private final Owners owners = run.owners;
  private Phone office;
  private Phone cai;

  @BeforeEach
  void connectPhones() {
    run.createDevices();
    run.converge(Integer.MAX_VALUE);
    office = owners.phones.get(0);
    cai = owners.phones.get(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalThatEveryDiskHasLostHasNoWitness(boolean carrierHasInvitation) {
    GroupModel team = createTeam("ben");
    owners.phones.forEach(owners::backUp);
    owners.toggleMember(team, cai);
    if (carrierHasInvitation) {
      run.meetCarriers();
    }
    owners.toggleMember(team, cai);
    owners.phones.forEach(phone -> run.restorePhone(phone, phone.backup));

    assertNoWitnessAndNoViolation(team);
  }

  @Test
  void leaveThatNeverLeftTheMemberHasNoWitnessInAnOlderRoster() {
    GroupModel team = createTeam("ben");
    owners.backUp(office);
    owners.toggleMember(team, cai);
    run.converge(Integer.MAX_VALUE);
    owners.backUp(cai);
    owners.leaveGroup(cai, team);
    run.restorePhone(cai, cai.backup);
    run.restorePhone(office, office.backup);

    assertNoWitnessAndNoViolation(team);
    assertThat(office.getRoster(team)).containsExactly("ben", "cai");
  }

  @Test
  void firstAdditionInABackupDoesNotWitnessTheLostSecondOne() {
    GroupModel team = createTeam("ben", "cai");
    owners.backUp(office);
    owners.toggleMember(team, cai);
    run.converge(Integer.MAX_VALUE);
    owners.toggleMember(team, cai);
    run.restorePhone(office, office.backup);

    assertNoWitnessAndNoViolation(team);
    assertThat(office.getRoster(team)).containsExactly("ben");
  }

  @Test
  void removalBeforeALostAdditionIsExpectedOnceItsHolderReachesTheCreator() {
    Phone ben = owners.phones.get(1);
    GroupModel team = createTeam("ben", "cai");
    owners.backUp(office);
    owners.toggleMember(team, cai);
    run.converge(Integer.MAX_VALUE);
    owners.toggleMember(team, cai);
    run.restorePhone(office, office.backup);
    office.removePeer(ben);

    run.convergence.recordConvergence();
    office.addPeer(ben);

    assertThat(team.isKnownAs(cai.owner, false)).isTrue();
    assertThat(run.convergence.listPending(Integer.MAX_VALUE))
        .anyMatch(violation -> violation.getMessage().endsWith("without the change of cai"));
    run.checkFinalState();
    assertThat(office.getRoster(team)).containsExactly("ben");
  }

  private GroupModel createTeam(String... members) {
    owners.createGroup(office, List.of(members), false);
    run.converge(Integer.MAX_VALUE);
    return owners.groups.get(0);
  }

  private void assertNoWitnessAndNoViolation(GroupModel team) {
    run.convergence.recordConvergence();
    assertThat(team.entries.get(cai.owner).witnesses).isEmpty();
    run.checkFinalState();
  }
}
