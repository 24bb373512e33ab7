package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A message reaches only the person for whom it was written, through commands and daemons. */
class ContactCommandsTest {
  @TempDir Path root;
  private TestNode hub;
  private TestNode ram;
  private TestNode sita;

  @BeforeEach
  void createNodes() {
    hub = TestNode.create(root, "hub");
    ram = TestNode.create(root, "ram");
    sita = TestNode.create(root, "sita");
  }

  @Test
  void nameOfAnOpenInvitationCannotGoToAnotherPerson() throws IOException {
    String uri = hub.run("invite", "create", "Juma");
    hub.run("send", "Juma", "for the first Juma");

    hub.checkFailure(1, "Juma", "invite", "accept", "Juma", ram.run("invite", "create", "hub"));
    assertThat(hub.run("invite", "show", "Juma")).isEqualTo(uri);
    assertThat(hub.run("outbox")).contains("queued", "the invitation is unanswered");
  }

  @Test
  void namesAreNormalizedAndARenameKeepsTheHistory() throws IOException {
    hub.run("invite", "create", "Jos\u00e9");
    hub.checkFailure(1, "Jos", "invite", "create", "Jose\u0301");
    String id = hub.run("send", "Jose\u0301", "hola", "--idempotency-key=k");
    String longName = "स्वास्थ्यचौकीकाप्रमुखराम";

    hub.run("contact", "rename", "Jose\u0301", longName);

    assertThat(hub.run("send", longName, "hola", "--idempotency-key=k")).isEqualTo(id);
    assertThat(hub.listField("to", "outbox", "--contact", longName)).containsExactly(longName);
    hub.checkFailure(1, "no contact named", "contact", "rename", "Jos\u00e9", "x");
  }

  @Test
  void newContactInheritsNothingFromARemovedOneOfTheSameName() throws IOException {
    hub.run("invite", "create", "Bob");
    String oldId = hub.run("send", "Bob", "old text", "--idempotency-key=k");
    hub.run("conversation", "draft", "Bob", "old draft");
    hub.run("contact", "remove", "Bob");
    hub.run("invite", "create", "Bob");

    assertThat(hub.run("conversation", "show", "Bob")).isEmpty();
    assertThat(hub.run("conversation", "draft", "Bob")).isEmpty();
    assertThat(hub.run("send", "Bob", "old text", "--idempotency-key=k")).isNotEqualTo(oldId);
    assertThat(hub.listField("state", "outbox")).containsExactly("cancelled", "queued");
  }

  @Test
  void replacedPhoneGetsNothingThatHadNotLeft() throws Exception {
    ram.establishWith(hub);
    hub.run("send", "ram", "pending");
    TestNode newPhone = TestNode.create(root, "new-ram");
    newPhone.run("invite", "accept", "hub", hub.run("contact", "replace", "ram"));

    try (Daemon daemon = hub.startDaemon();
        Daemon unusedOld = ram.startDaemon(daemon)) {
      TestNode.waitUntil(
          "an idle encounter",
          () -> ram.runJson("status").get(0).at("/links/udp_idle_dialed_encounters").asInt() > 0);
      try (Daemon unusedNew = newPhone.startDaemon(daemon)) {
        assertThat(newPhone.run("receive", "--wait", "2m")).isEqualTo("hub: pending");
      }
    }
    assertThat(ram.run("inbox")).isEmpty();
  }

  @Test
  void introductionNeedsAcceptanceAndRemovalOffersThoseIntroduced() throws Exception {
    introduceRamAndSita();
    sita.checkFailure(1, "ram", "send", "ram", "too early");
    assertThat(sita.run("status")).contains("1 of your contacts need a decision");

    sita.run("contact", "accept", "ram", "--as", "Ram Thapa");
    ram.run("contact", "accept", "sita");
    sita.run("send", "Ram Thapa", "hello");
    sita.meetUntil(ram, () -> ram.run("inbox").endsWith("from sita: hello"));

    assertThat(sita.run("status")).doesNotContain("decision");
    assertThat(sita.tryRun("contact", "remove", "hub").err()).contains("hub introduced Ram Thapa");
    ram.run("contact", "remove", "hub", "--with-introduced", "--delete-messages");
    assertThat(ram.run("contact", "list") + ram.run("inbox")).isEmpty();
  }

  @Test
  void declinedIntroductionLeavesNoContact() throws Exception {
    introduceRamAndSita();
    sita.run("contact", "decline", "ram");
    assertThat(sita.listField("name", "contact", "list")).containsExactly("hub");
  }

  @Test
  void afterATheftMessagesWaitAndThenReachOnlyTheNewPhone() throws Exception {
    introduceRamAndSita();
    sita.run("contact", "accept", "ram");
    ram.run("contact", "accept", "sita");
    sita.meetUntil(ram, () -> sita.getContactField("ram", "state").equals("established"));
    TestNode newPhone = TestNode.create(root, "new-ram");
    newPhone.run("invite", "accept", "hub", hub.run("contact", "replace", "ram"));
    hub.run("contact", "report-replacement", "ram", "sita");
    hub.meetUntil(
        sita, () -> sita.run("contact", "list").contains("hub says that this phone is replaced"));
    sita.run("send", "ram", "secret");
    assertThat(sita.listField("queued_reason", "outbox")).containsExactly("contact_blocked");

    hub.meetUntil(newPhone, () -> hub.getContactField("ram", "state").equals("established"));
    hub.run("contact", "introduce", "sita", "ram");
    hub.meetUntil(sita, () -> sita.getContactField("ram", "problem").equals("replacement_offered"));
    hub.meetUntil(newPhone, () -> newPhone.getContactField("sita", "state").equals("introduced"));
    assertThat(sita.listField("name", "contact", "list")).containsExactly("hub", "ram");
    sita.run("contact", "accept", "ram");
    newPhone.run("contact", "accept", "sita");
    try (Daemon daemon = sita.startDaemon();
        Daemon unusedThief = ram.startDaemon(daemon);
        Daemon unusedNew = newPhone.startDaemon(daemon)) {
      assertThat(newPhone.run("receive", "--wait", "2m")).isEqualTo("sita: secret");
    }
    assertThat(ram.run("inbox")).isEmpty();
  }

  @Test
  void usedInvitationIsReportedToItsSecondUser() throws Exception {
    String uri = hub.run("invite", "create", "ram");
    ram.run("invite", "accept", "hub", uri);
    hub.meetUntil(ram, () -> ram.getContactField("hub", "state").equals("established"));
    sita.run("invite", "accept", "hub", uri);
    sita.run("send", "hub", "hello");

    hub.meetUntil(
        sita, () -> sita.run("contact", "list").contains("someone else used the invitation"));

    assertThat(sita.listField("state", "outbox")).containsExactly("refused");
  }

  @Test
  void pastedInvitationMayBeWrappedAndHaveWordsAroundIt() throws IOException {
    String uri = hub.run("invite", "create", "ram");
    String other = hub.run("invite", "create", "sita");

    ram.checkFailure(1, "several invitations", "invite", "accept", "hub", uri + " or " + other);
    ram.checkFailure(1, "incomplete", "invite", "accept", "hub", uri.substring(0, 70) + " thanks");
    ram.run(
        "invite",
        "accept",
        "hub",
        "Add me in Driftpost: "
            + uri.substring(0, 60)
            + "\r\n"
            + uri.substring(60)
            + " thank you!");
    sita.run("invite", "accept", "hub", "<" + other + ">.");
  }

  private void introduceRamAndSita() throws Exception {
    ram.establishWith(hub);
    sita.establishWith(hub);
    hub.run("contact", "introduce", "ram", "sita");
    hub.meetUntil(ram, () -> ram.getContactField("sita", "state").equals("introduced"));
    hub.meetUntil(sita, () -> sita.getContactField("ram", "state").equals("introduced"));
  }
}
