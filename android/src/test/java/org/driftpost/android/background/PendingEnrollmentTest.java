package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.driftpost.android.BridgeClient;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.TestValley;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
public class PendingEnrollmentTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  @Test
  public void fixWithoutAMapIsRepeatedAfterTheEnrollment() throws IOException {
    phones.grantLocation();
    MockSensorManager.getInstance().addMotionSensor();
    InstalledApp colleague = phones.addEnrolledPhone("colleague");
    String code = colleague.getPage().call("POST", "/v1/enrollment-codes").get("uri").asText();
    colleague.killProcess();
    InstalledApp phone = phones.addPhone("new");
    phone.getApp().controller.createNode(() -> code).join();
    BridgeClient page = phone.openChat();
    int requestId = page.sendRequest("POST", "/app/locate");
    phones.runFor(5);
    assertThat(page.getReply(requestId).statusCode()).isEqualTo(200);

    page.call("PUT", "/v1/enrollment", "code", TestValley.createEnrollmentCode());
    phones.runFor(5);

    assertThat(page.call("GET", "/v1/status").get("warnings").findValuesAsText("code"))
        .doesNotContain("position_needed");
  }
}
