package org.driftpost.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.content.Intent;
import android.content.pm.PackageInfo;
import android.content.pm.Signature;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.release.ReleaseStore;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowPackageManager;

@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
@SuppressWarnings("deprecation") // As in AppUpdater.
public class AppUpdaterTest {
  private static final int INSTALLED_VERSION = 5;
  private static final String INSTALLED_KEY = "aa";

  @Rule public final PhoneRule phones = new PhoneRule();

  private final byte[] apk = new byte[2 * AppRelease.SEGMENT_BYTES + 9];
  private final ShadowPackageManager packages = shadowOf(getApplication().getPackageManager());
  private final File updateFile = AppUpdater.getUpdateFile(getApplication());

  @Before
  public void describeInstalledApp() {
    new Random(1).nextBytes(apk);
    PackageInfo installed =
        packages.getInternalMutablePackageInfo(getApplication().getPackageName());
    installed.versionCode = INSTALLED_VERSION;
    installed.signatures = new Signature[] {new Signature(INSTALLED_KEY)};
    phones.grantLocation();
  }

  @Test
  public void phoneFetchesTheReleaseFromAColleagueAndOpensTheInstaller() throws IOException {
    describeArchive(getApplication().getPackageName(), 6, INSTALLED_KEY);
    importApk(addPhone("office", 6));
    InstalledApp phone = addPhone("worker", 6);
    assertThat(listWarnings(phone)).doesNotContain("update_ready");

    phones.runUntil("the offer", 120, () -> listWarnings(phone).contains("update_ready"));
    phone.getPage().call("POST", "/app/update");

    Intent intent = shadowOf(getApplication()).getNextStartedActivity();
    assertThat(intent.getType()).isEqualTo("application/vnd.android.package-archive");
    assertThat(intent.getFlags() & Intent.FLAG_GRANT_READ_URI_PERMISSION).isNotZero();
    ApkProvider provider = Robolectric.setupContentProvider(ApkProvider.class);
    assertThat(provider.openFile(intent.getData(), "r").getStatSize()).isEqualTo(apk.length);
    assertThat(updateFile).hasBinaryContent(apk);
  }

  @Test
  public void otherKeyOtherPackageOlderVersionAndUnparsableFileAreNotOffered() throws IOException {
    String packageName = getApplication().getPackageName();
    checkRefused("unparsable");
    describeArchive(packageName, 6, "bb");
    checkRefused("key");
    describeArchive("org.example", 6, INSTALLED_KEY);
    checkRefused("package");
    describeArchive(packageName, INSTALLED_VERSION - 1, INSTALLED_KEY);
    checkRefused("version");
  }

  @Test
  public void phoneThatRunsTheReleasePassesItsOwnApkOn() throws IOException {
    File installedApk = Files.write(phones.newFile().toPath(), apk).toFile();
    getApplication().getApplicationInfo().publicSourceDir = installedApk.getPath();

    InstalledApp phone = addPhone("worker", INSTALLED_VERSION);

    assertThat(
            phone
                .getApp()
                .controller
                .submit(node -> node.callReleases(ReleaseStore::isComplete))
                .join())
        .isTrue();
    assertThat(listWarnings(phone)).doesNotContain("update_ready");
  }

  private void checkRefused(String name) throws IOException {
    InstalledApp phone = addPhone(name, 6);
    importApk(phone);

    assertThat(listWarnings(phone)).as(name).doesNotContain("update_ready");
    assertThat(updateFile).doesNotExist();
    BridgeClient page = phone.getPage();
    assertThat(page.getReply(page.sendRequest("POST", "/app/update")).statusCode()).isEqualTo(409);
    phone.killProcess();
  }

  private void describeArchive(String packageName, int versionCode, String key) {
    PackageInfo archive = new PackageInfo();
    archive.packageName = packageName;
    archive.versionCode = versionCode;
    archive.signatures = new Signature[] {new Signature(key)};
    packages.setPackageArchiveInfo(updateFile.getPath(), archive);
  }

  /** Adds a phone whose network file names {@link #apk} as {@code versionCode}. */
  private InstalledApp addPhone(String name, int versionCode) throws IOException {
    NetworkBuilder network =
        TestValley.createBuilder()
            .setAppRelease(AppRelease.create(apk, versionCode, "next", new byte[0]));
    String code =
        TestValley.createAuthority(network)
            .issueVillageCode(TestValley.getPosition(TestValley.HOME_LONGITUDE))
            .toText();
    InstalledApp phone = phones.addPhone(name);
    phone.getApp().controller.createNode(() -> code).join();
    phone.getApp().settings.setFlag(AppSettings.Flag.PERMISSIONS_SHOWN, true);
    phone.openChat();
    return phone;
  }

  private void importApk(InstalledApp phone) {
    phone
        .getApp()
        .controller
        .submit(
            node ->
                node.callReleases(
                    releases -> {
                      for (int index = 0; index < AppRelease.countSegments(apk.length); index++) {
                        releases.importSegment(index, AppRelease.copySegment(apk, index));
                      }
                      return true;
                    }))
        .join();
    phone.awaitIdle();
  }

  private static List<String> listWarnings(InstalledApp phone) {
    return phone.getPage().call("GET", "/app/status").findValuesAsText("code");
  }
}
