package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

class MergedDraftTest extends PageFixture {
  @Test
  void openConversationThatAMergeClosesLeavesANote() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    clinic.accept("Nurse 2", nurse.invite("Clinic 2"));
    page.openChat(nurse, "Clinic 2");

    clinic.meet(nurse);

    page.waitForText("#toast", "joined with your other contact");
  }

  @Test
  void mergeKeepsTheDraftsOfBothContacts() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    String uri = nurse.invite("Clinic 2");
    String longText = "ड".repeat(1200);
    nurse.execute(Route.SET_DRAFT, "contact", "Clinic", "text", "first " + longText);
    nurse.execute(Route.SET_DRAFT, "contact", "Clinic 2", "text", "second " + longText);

    clinic.accept("Nurse 2", uri);
    for (int visit = 0; visit < 3; visit++) {
      clinic.meet(nurse);
    }
    nurse.close();
    nurse.start();

    assertThat(nurse.execute(Route.LIST_CONVERSATIONS).findValuesAsText("draft"))
        .singleElement()
        .asString()
        .contains("first " + longText, "second " + longText);
  }
}
