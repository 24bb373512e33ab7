package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

class ColleagueScreenTest extends PageFixture {
  @Test
  void screenFollowsItsOwnCodeAndNotTheNewest() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    TestPhone colleague = startUnenrolledPhone("Colleague");
    page.open(nurse);
    page.tapButtons("menu.title", "enrollment.title", "colleague.title");
    String shownCode = page.scanQrCode();
    nurse.execute(Route.CREATE_ENROLLMENT_CODE);

    colleague.run(node -> node.enroll(EnrollmentCode.parse(shownCode)));
    colleague.meet(nurse);

    page.waitForText("#screen p", "olleague's phone");
    assertThat(nurse.execute(Route.GET_STATUS).at("/enrollment/issued_code").asText())
        .isEqualTo("waiting");
  }
}
