package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastedInvitationTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"\u200b", "\u00ad", "\u200e", "\u00a0", "\ufeff", "\r\n"})
  void invisibleCharactersAnywhereAreIgnored(String invisible) throws IOException {
    String uri = TestNode.create(root, "hub").run("invite", "create", "ram");
    TestNode ram = TestNode.create(root, "ram");
    String pasted = "Join Driftpost: " + uri.replaceAll(".{7}", "$0" + invisible) + invisible;

    ram.run("invite", "accept", "hub", pasted + "thanks");

    assertThat(ram.listField("name", "contact", "list")).containsExactly("hub");
  }

  @Test
  void completeInvitationBesideAnotherOnesBeginningIsAmbiguous() {
    TestNode hub = TestNode.create(root, "hub");
    String uri = hub.run("invite", "create", "ram");
    String other = hub.run("invite", "create", "sita");
    TestNode ram = TestNode.create(root, "ram");

    ram.checkFailure(1, "several", "invite", "accept", "hub", other.substring(0, 90) + " " + uri);
    ram.run("invite", "accept", "hub", uri.substring(0, 40) + "... " + uri + " " + uri);
  }
}
