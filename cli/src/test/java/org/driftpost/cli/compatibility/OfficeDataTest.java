package org.driftpost.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.channel.api.AlarmRecipient;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffMember;
import org.driftpost.core.keys.EnrollmentCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An office of release 0.5.0 with a team, a list, a supervisor, an unused card, and a worker who
 * departed as 017 and was added again as 17. If this fails, fix the code, never the fixture.
 */
class OfficeDataTest {
  private final Path root;
  private final FixtureNetwork network;

  OfficeDataTest(@TempDir Path root) throws IOException {
    this.root = root;
    FixtureNode.copyRelease(Path.of("src/test/office-data/0.5.0"), root);
    network = new FixtureNetwork(root, FixtureNode.readOpeningMillis(root));
  }

  @AfterEach
  void closeNodes() throws IOException {
    network.close();
  }

  @Test
  void pendingMessagesArriveAndAlarmRecipientsStay() throws IOException {
    meetAll("ana", "ben");

    assertThat(network.getNode("office").receiveTexts()).containsExactly("report");
    assertThat(network.getNode("ana").receiveTexts())
        .containsExactlyInAnyOrder("to the team", "to the list");
    List<AlarmRecipient> recipients = network.getMessenger("ben").listAlarmRecipients();
    assertThat(recipients).allMatch(recipient -> recipient.problem() == null);
    assertThat(recipients)
        .map(recipient -> recipient.contact().name())
        .containsExactlyInAnyOrder("Office", "Ridge");
  }

  @Test
  void unusedCardConnectsANewPhone() throws IOException {
    EnrollmentCode code = EnrollmentCode.parse(Files.readString(root.resolve("village.code")));
    FixtureNode.create(root, "cal", code).close();
    meetAll("cal");

    assertCardConnects("cal", "3");
  }

  @Test
  void workerWhoReturnedUnderAnotherSpellingConnectsWithTheSamePhone() throws IOException {
    meetAll("ida");

    assertCardConnects("ida", "17");
  }

  @Test
  void backupRestoresTheStaff() throws IOException {
    network.restoreBackup("office");

    assertThat(network.getMessenger("office").getOffice().listStaff())
        .map(worker -> worker.entry().id())
        .containsExactlyInAnyOrder("1", "2", "3", "17");
  }

  private void assertCardConnects(String name, String staffId) throws IOException {
    Office office = network.getMessenger("office").getOffice();
    StaffMember worker =
        office.listStaff().stream()
            .filter(each -> each.entry().id().equals(staffId))
            .findAny()
            .orElseThrow();
    network.getMessenger(name).acceptInvitation("", worker.card());
    meetAll(name, "ana");

    network.getNode("office").sendText(worker.contactName(), "welcome");
    network.getNode("ana").sendText("Ridge", "from the team");
    meetAll(name, "ana");

    assertThat(network.getNode(name).receiveTexts()).contains("welcome", "from the team");
  }

  private void meetAll(String... names) throws IOException {
    for (int round = 0; round < 3; round++) {
      network.visitNodes("office", names);
      if (names.length > 1) {
        network.visitNodes(names[0], names[1]);
      }
      network.advanceHours(1);
    }
  }
}
