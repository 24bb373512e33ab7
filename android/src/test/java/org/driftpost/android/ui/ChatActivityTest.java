package org.driftpost.android.ui;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.net.Uri;
import android.webkit.WebResourceRequest;
import android.webkit.WebResourceResponse;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.EditText;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.driftpost.android.BridgeClient;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Screens;
import org.driftpost.android.TestValley;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;

@RunWith(RobolectricTestRunner.class)
public class ChatActivityTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  private InstalledApp phone;
  private BridgeClient page;
  private Activity activity;

  @Before
  public void openChat() throws IOException {
    phone = phones.addEnrolledPhone("alice");
    page = phone.getPage();
    activity = page.controller.get();
  }

  @Test
  public void pageComesFromApkAndReachesNothingElse() {
    WebView view = page.getWebView();
    WebViewClient client = view.getWebViewClient();
    String url = shadowOf(view).getLastLoadedUrl();

    WebResourceResponse response = client.shouldInterceptRequest(view, createRequest(url));
    assertThat(response.getMimeType()).isEqualTo("text/html");
    assertThat(response.getResponseHeaders()).containsKey("Content-Security-Policy");
    assertThat(client.shouldOverrideUrlLoading(view, createRequest(url))).isFalse();
    WebResourceRequest foreign = createRequest("https://other.invalid/index.html");
    assertThat(client.shouldInterceptRequest(view, foreign).getStatusCode()).isEqualTo(404);
    assertThat(client.shouldOverrideUrlLoading(view, foreign)).isTrue();
  }

  @Test
  public void pageGetsChangesAndErrorsAndItsTextStaysText() {
    String name = "Bo\");alert(1)//";
    page.getScripts().clear();
    assertThat(page.call("POST", "/v1/invitations", "name", name).get("name").asText())
        .isEqualTo(name);
    assertThat(page.getScripts()).anyMatch(script -> script.endsWith("driftpostHandleChange()"));

    assertThat(page.getReply(page.sendRequest("GET", "/v1/backup")).statusCode()).isEqualTo(403);
    assertThat(page.getReply(page.sendRequest("GET", "/app/other")).statusCode()).isEqualTo(404);
    assertThat(page.getReply(page.sendRequest("POST", "/app/share")).statusCode()).isEqualTo(400);
  }

  @Test
  public void backGoesThroughPageHistoryBeforeLeaving() {
    shadowOf(page.getWebView()).pushEntryToHistory("contacts");
    shadowOf(page.getWebView()).pushEntryToHistory("chat");

    page.controller.get().onBackPressed();
    assertThat(shadowOf(activity).isTaskMovedToBack()).isFalse();
    page.controller.get().onBackPressed();
    assertThat(shadowOf(activity).isTaskMovedToBack()).isTrue();
  }

  @Test
  public void cancelledScanIsNoError() {
    int id = page.sendRequest("POST", "/app/scan");
    shadowOf(activity)
        .receiveResult(Screens.takeStartedIntent(activity), Activity.RESULT_CANCELED, null);

    assertThat(page.getReply(id).body().get("cancelled").asBoolean()).isTrue();
  }

  @Test
  public void locateNeedsPermissionAndThenMovesNode() {
    int refusedId = page.sendRequest("POST", "/app/locate");
    phones.runFor(1);
    assertThat(page.getReply(refusedId).body().get("code").asText())
        .isEqualTo("location_unavailable");
    assertThat(page.call("GET", "/app/status").findValuesAsText("code"))
        .contains("permission_missing");

    phones.grantLocation();
    int id = page.sendRequest("POST", "/app/locate");
    phone.awaitPoll();
    phones.reportLocation(TestValley.OTHER_LONGITUDE);
    phone.awaitPoll();
    assertThat(page.getReply(id).statusCode()).isEqualTo(200);
    assertThat(page.call("GET", "/v1/status").get("current_village").asText()).isEqualTo("Pass");
  }

  @Test
  public void backupRestoresOnNewPhoneWithRightPassphraseOnly() throws IOException {
    page.call("POST", "/v1/invitations", "name", "Bob");
    File file = phones.newFile();
    int id = page.sendRequest("POST", "/app/backup", "passphrase", "contrase\u00f1a");
    Screens.pickFile(activity, file);
    assertThat(page.getReply(id).statusCode()).isEqualTo(200);

    InstalledApp newPhone = phones.addPhone("new");
    Activity setup = newPhone.openScreen(SetupActivity.class).get();
    Screens.tapButton(setup, R.string.open_code_file);
    Screens.pickFile(setup, file);
    newPhone.awaitIdle();
    assertThat(Screens.isTextShown(setup, R.string.code_invalid)).isTrue();
    Screens.tapButton(setup, R.string.restore_title);
    Screens.pickFile(setup, file);
    enterPassphrase(newPhone, setup, "wrong");
    assertThat(Screens.isTextShown(setup, R.string.passphrase_wrong)).isTrue();
    enterPassphrase(newPhone, setup, "contrasen\u0303a");

    assertThat(newPhone.openChat().call("GET", "/v1/contacts").findValuesAsText("name"))
        .containsExactly("Bob");
  }

  private static void enterPassphrase(InstalledApp phone, Activity setup, String passphrase) {
    Screens.listViews(setup, EditText.class).get(0).setText(passphrase);
    Screens.tapButton(setup, R.string.restore);
    phone.awaitIdle();
  }

  private static WebResourceRequest createRequest(String url) {
    return (WebResourceRequest)
        Proxy.newProxyInstance(
            WebResourceRequest.class.getClassLoader(),
            new Class<?>[] {WebResourceRequest.class},
            (proxy, method, arguments) -> Uri.parse(url));
  }
}
