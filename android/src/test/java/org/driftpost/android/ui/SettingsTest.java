package org.driftpost.android.ui;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Activity;
import android.app.ActivityManager;
import android.app.KeyguardManager;
import android.content.ContentResolver;
import android.content.Intent;
import android.content.pm.ApplicationInfo;
import android.database.Cursor;
import android.net.Uri;
import android.net.wifi.WifiManager;
import android.net.wifi.WifiNetworkSuggestion;
import android.os.Build;
import android.os.Looper;
import android.os.ParcelFileDescriptor;
import android.os.PowerManager;
import android.provider.OpenableColumns;
import android.provider.Settings;
import android.view.WindowManager;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipInputStream;
import org.driftpost.android.AppSettings.Flag;
import org.driftpost.android.FakeKeystore;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Requirement;
import org.driftpost.android.Screens;
import org.driftpost.android.TestValley;
import org.driftpost.host.ble.SimulatedAir;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowToast;
import org.robolectric.shadows.ShadowWebSettings;
import org.robolectric.shadows.ShadowWifiManager;

/** The lock, the wipe, the permissions and the APK's hand-over. */
@RunWith(RobolectricTestRunner.class)
public class SettingsTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  private InstalledApp phone;

  @Before
  public void enrollPhone() throws IOException {
    phone = phones.addEnrolledPhone("alice");
  }

  @Test
  public void lockHidesChatAfterGracePeriodUntilCredentialIsConfirmed() {
    shadowOf(getApplication().getSystemService(KeyguardManager.class)).setIsDeviceSecure(true);
    ActivityController<ChatActivity> chat = phone.getPage().controller.pause().stop();
    ActivityController<SettingsActivity> settings = phone.openScreen(SettingsActivity.class);
    Screens.tapButton(settings.get(), R.string.lock_title);
    settings.pause().stop();
    phones.runFor(29);
    chat.restart().resume();
    assertThat(phone.getPage().getWebView().isShown()).isTrue();

    chat.pause().stop();
    phones.runFor(30);
    chat.restart().resume();
    assertThat(phone.getPage().getWebView().isShown()).isFalse();
    Screens.expectStartedScreen(chat.get(), LockActivity.class);
    chat.pause().stop();
    Activity lock = phone.openScreen(LockActivity.class).get();
    confirmCredential(lock, Activity.RESULT_CANCELED);
    assertThat(phone.getApp().lock.isLocked()).isTrue();
    confirmCredential(lock, Activity.RESULT_OK);
    chat.restart().resume();
    assertThat(phone.getPage().getWebView().isShown()).isTrue();

    phone.killProcess();
    assertThat(phone.openChat().getWebView().isShown()).isFalse();
  }

  @Test
  public void wipeDestroysKeysBeforeAndroidClearsData() {
    assertThat(FakeKeystore.KEYS).hasSize(1);
    WipeActivity screen = phone.openScreen(WipeActivity.class).get();
    shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMillis(150));
    assertThatThrownBy(() -> Screens.tapButton(screen, R.string.wipe_confirm))
        .as("the second tap of a double tap")
        .hasMessageStartingWith("no button");
    shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMillis(500));
    Screens.tapButton(screen, R.string.wipe_confirm);

    assertThat(FakeKeystore.KEYS).isEmpty();
    assertThat(
            shadowOf(getApplication().getSystemService(ActivityManager.class))
                .isApplicationUserDataCleared())
        .isTrue();
    phone.killProcess();
    Screens.expectStartedScreen(phone.openScreen(ChatActivity.class).get(), SetupActivity.class);
  }

  @Test
  public void dataStaysOutOfBackupsAndScreenshots() {
    assertThat(getApplication().getApplicationInfo().flags & ApplicationInfo.FLAG_ALLOW_BACKUP)
        .isZero();
    int flags = phone.getPage().controller.get().getWindow().getAttributes().flags;
    assertThat(flags & WindowManager.LayoutParams.FLAG_SECURE).isNotZero();
    assertThat(phone.getPage().call("GET", "/v1/status").toString()).contains("128000000");
  }

  @Test
  public void permissionsAreAskedOneByOneAndFinalRefusalOpensSettings() {
    PermissionsActivity activity = phone.openScreen(PermissionsActivity.class).get();
    Requirement first =
        Build.VERSION.SDK_INT >= 31 ? Requirement.NEARBY_DEVICES : Requirement.LOCATION;
    assertThat(Screens.isTextShown(activity, first.reasonId)).isTrue();

    Screens.tapButton(activity, R.string.allow);
    String[] requested = shadowOf(activity).getLastRequestedPermission().requestedPermissions;
    assertThat(requested).containsExactlyElementsOf(first.getPermissions());
    assertThat(requested).doesNotContain(Manifest.permission.CAMERA);
    activity.onRequestPermissionsResult(first.ordinal(), requested, new int[requested.length]);
    assertThat(Screens.takeStartedIntent(activity).getAction())
        .isEqualTo(Settings.ACTION_APPLICATION_DETAILS_SETTINGS);
  }

  @Test
  @Config(sdk = 26)
  public void phoneWithoutBleWarnsUntilRelayWifiIsOnAndSavesNetwork() {
    phones.grantLocation();
    assertThat(listWarningCodes()).contains("permission_missing");

    Screens.tapButton(phone.openScreen(PermissionsActivity.class).get(), R.string.wifi_title);

    assertThat(listWarningCodes()).containsExactly("battery_restricted");
    assertThat(getApplication().getSystemService(WifiManager.class).getConfiguredNetworks())
        .extracting("SSID")
        .containsExactly("\"Driftpost\"");
  }

  @Test
  @Config(sdk = 35, shadows = SuggestionRemover.class)
  public void relayWifiIsNotOfferedAndSuggestionOfEarlierReleaseIsRemoved() {
    WifiManager wifi = getApplication().getSystemService(WifiManager.class);
    wifi.addNetworkSuggestions(
        List.of(new WifiNetworkSuggestion.Builder().setSsid("Driftpost").build()));
    phone.getApp().settings.setFlag(Flag.RELAY_WIFI, true);
    phone.killProcess();
    phone.openChat();

    assertThat(phone.getApp().settings.isSet(Flag.RELAY_WIFI)).isFalse();
    assertThat(Shadow.<SuggestionRemover>extract(wifi).removed)
        .isEqualTo(wifi.getNetworkSuggestions());
    Activity settings = phone.openScreen(SettingsActivity.class).get();
    assertThat(Screens.isTextShown(settings, R.string.wifi_title)).isFalse();
  }

  @Test
  @Config(sdk = 35)
  public void batterySaverThatStopsLocationIsAWarning() {
    assertThat(listWarningCodes()).doesNotContain("battery_saver");
    var power = shadowOf(getApplication().getSystemService(PowerManager.class));
    power.setIsPowerSaveMode(true);
    power.setLocationPowerSaveMode(PowerManager.LOCATION_MODE_ALL_DISABLED_WHEN_SCREEN_OFF);

    assertThat(listWarningCodes()).contains("battery_saver");
  }

  @Test
  public void expiredCodeIsRefusedWithItsCause() throws IOException {
    File file = phones.newFile();
    Files.writeString(
        file.toPath(), phone.getPage().call("POST", "/v1/enrollment-codes").get("uri").asText());
    phone.killProcess();
    for (int step = 0; step < 2 * 3_600_000 / SimulatedAir.STEP_MILLIS; step++) {
      phones.air.advanceStep();
    }
    InstalledApp newPhone = phones.addPhone("new");
    Activity setup = newPhone.openScreen(SetupActivity.class).get();

    Screens.tapButton(setup, R.string.open_code_file);
    Screens.pickFile(setup, file);
    newPhone.awaitIdle();

    assertThat(Screens.isTextShown(setup, R.string.code_expired)).isTrue();
  }

  @Test
  public void oldWebViewIsReportedBeforeEnrollment() throws IOException {
    ShadowWebSettings.setDefaultUserAgent("Mozilla/5.0 Chrome/58.0.3029.125 Mobile");

    Activity setup = phones.addPhone("old").openScreen(SetupActivity.class).get();

    assertThat(Screens.isTextShown(setup, R.string.webview_outdated)).isTrue();
    assertThat(Screens.isTextShown(setup, R.string.scan_code)).isFalse();
  }

  @Test
  public void operatorCodeFileEnrollsExistingPhoneAndOtherFileIsRefused() throws IOException {
    Activity settings = phone.openScreen(SettingsActivity.class).get();
    String code = TestValley.createEnrollmentCode();

    assertThat(openCodeFile(settings, code.substring(0, code.length() / 2)))
        .isEqualTo(settings.getString(R.string.code_invalid));
    assertThat(openCodeFile(settings, "\ufeffYour code:\r\n" + code + "\r\n"))
        .isEqualTo(settings.getString(R.string.enrolled));
  }

  @Test
  public void sharedFilesHoldInstalledApk() throws IOException {
    File apk = phones.newFile();
    Files.writeString(apk.toPath(), "the installed APK");
    getApplication().getApplicationInfo().publicSourceDir = apk.getPath();

    try (InputStream input = openSharedFile(R.string.share_app, "driftpost.apk")) {
      assertThat(input).hasContent("the installed APK");
    }
    try (var zip = new ZipInputStream(openSharedFile(R.string.share_zip, "driftpost.zip"))) {
      assertThat(zip.getNextEntry().getName()).isEqualTo("driftpost.apk");
      assertThat(zip).hasContent("the installed APK");
    }
  }

  @SuppressWarnings("deprecation") // The typed getParcelableExtra needs Android 13.
  private InputStream openSharedFile(int buttonId, String expectedName) throws IOException {
    Activity settings = phone.openScreen(SettingsActivity.class).get();
    Screens.tapButton(settings, buttonId);
    Intent share = Screens.takeStartedIntent(settings).getParcelableExtra(Intent.EXTRA_INTENT);
    Uri uri = share.getParcelableExtra(Intent.EXTRA_STREAM);
    ContentResolver resolver = getApplication().getContentResolver();
    try (Cursor cursor =
        resolver.query(uri, new String[] {OpenableColumns.DISPLAY_NAME}, null, null, null)) {
      assertThat(cursor.moveToFirst()).isTrue();
      assertThat(cursor.getString(0)).isEqualTo(expectedName);
    }
    return new ParcelFileDescriptor.AutoCloseInputStream(resolver.openFileDescriptor(uri, "r"));
  }

  private List<String> listWarningCodes() {
    return phone.getPage().call("GET", "/app/status").findValuesAsText("code");
  }

  /** Returns the text of the resulting toast. */
  private String openCodeFile(Activity settings, String content) throws IOException {
    File file = phones.newFile();
    Files.writeString(file.toPath(), content);
    Screens.tapButton(settings, R.string.open_code_file);
    Screens.pickFile(settings, file);
    phone.awaitIdle();
    return ShadowToast.getTextOfLatestToast();
  }

  private static void confirmCredential(Activity lock, int resultCode) {
    Screens.tapButton(lock, R.string.unlock);
    shadowOf(lock).receiveResult(Screens.takeStartedIntent(lock), resultCode, null);
  }

  /** Robolectric's own shadow does not remove suggestions. */
  @Implements(WifiManager.class)
  public static class SuggestionRemover extends ShadowWifiManager {
    private final List<WifiNetworkSuggestion> removed = new ArrayList<>();

    @Implementation
    protected int removeNetworkSuggestions(List<WifiNetworkSuggestion> suggestions) {
      removed.addAll(suggestions);
      return WifiManager.STATUS_NETWORK_SUGGESTIONS_SUCCESS;
    }
  }
}
