package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.wire.RosterEntry;
import org.junit.jupiter.api.Test;

class RosterEntryTest extends GroupFixture {
  @Test
  void onlyTheCreatorCanSignAnEntryAndOnlyTheMemberItsLeave() {
    TestEndpoint ben = addContact("ben");
    addContact("carol");
    createGroup(false, "ben", "carol");
    Group team = ben.endpoint.channels.get("group").getGroup();
    RosterEntry entry = team.members.get(team.findIndex(ben.getContact("carol").id())).getEntry();

    assertThat(entry.isAuthentic(team.id, team.signatureKey)).isTrue();
    assertThat(entry.isAuthentic(team.id + 1, team.signatureKey)).isFalse();
    assertThat(entry.sign(team.id, new byte[32]).isAuthentic(team.id, team.signatureKey)).isFalse();
    assertThat(
            entry
                .createLeave(new byte[RosterEntry.LEAVE_TOKEN_BYTES])
                .isAuthentic(team.id, team.signatureKey))
        .isFalse();
  }
}
