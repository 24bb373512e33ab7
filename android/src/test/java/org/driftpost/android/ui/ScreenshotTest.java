package org.driftpost.android.ui;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Activity;
import android.graphics.Bitmap;
import android.graphics.Canvas;
import android.os.Build;
import android.view.View;
import android.webkit.WebView;
import android.widget.TextView;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.android.FakeKeystore;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Screens;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowCamera;

/** Draws every native screen into target/screenshots, and checks that no text is cut off. */
@RunWith(RobolectricTestRunner.class)
public class ScreenshotTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  private String language;

  @Test
  public void englishScreensFit() throws IOException {
    captureScreens("en");
  }

  @Test
  @Config(sdk = 35)
  public void nepaliScreensFit() throws IOException {
    captureScreens("ne");
  }

  @Test
  @Config(sdk = 35, qualifiers = "w320dp-h568dp-night")
  public void spanishScreensFitSmallDarkPhone() throws IOException {
    captureScreens("es");
  }

  private void captureScreens(String languageTag) throws IOException {
    language = languageTag;
    InstalledApp newPhone = phones.addPhone("new");
    newPhone.getApp().settings.setLanguage(language);
    Activity setup = newPhone.openScreen(SetupActivity.class).get();
    captureScreen("welcome", setup);
    Screens.tapButton(setup, R.string.restore_title);
    Screens.pickFile(setup, phones.newFile());
    captureScreen("restore", setup);
    captureScreen("camera-permission", newPhone.openScreen(ScanActivity.class).get());
    shadowOf(PhoneRule.getApplication()).grantPermissions(Manifest.permission.CAMERA);
    Activity scanner = newPhone.openScreen(ScanActivity.class).get();
    captureScreen("scan", scanner);
    // This phone has no camera.
    ShadowCamera.clearCameraInfo();
    CameraPreview preview = Screens.listViews(scanner, CameraPreview.class).get(0);
    preview.surfaceCreated(preview.getHolder());
    captureScreen("camera-failure", scanner);
    assertThat(Screens.isTextShown(scanner, R.string.camera_failed)).isTrue();

    InstalledApp phone = phones.addEnrolledPhone("enrolled");
    phone.getApp().settings.setLanguage(language);
    captureScreen("permissions", phone.openScreen(PermissionsActivity.class).get());
    captureScreen("settings", phone.openScreen(SettingsActivity.class).get());
    captureScreen("lock", phone.openScreen(LockActivity.class).get());
    captureScreen("wipe", phone.openScreen(WipeActivity.class).get());
    WebView webView = phone.getPage().getWebView();
    assertThat(webView.getWebViewClient().onRenderProcessGone(webView, null)).isTrue();
    assertThat(Screens.isTextShown(phone.getPage().controller.get(), R.string.page_stopped))
        .isTrue();
    phone.killProcess();
    FakeKeystore.KEYS.clear();
    Activity chat = phone.openScreen(ChatActivity.class).get();
    assertThat(Screens.isTextShown(chat, R.string.store_failed)).isTrue();
    captureScreen("store-failure", chat);
  }

  private void captureScreen(String name, Activity activity) throws IOException {
    shadowOf(activity.getMainLooper()).idle();
    assertThat(activity.getString(R.string.language_tag)).isEqualTo(language);
    View column = activity.findViewById(R.id.column);
    List<TextView> texts = Screens.listViews(activity, TextView.class);
    assertThat(texts).hasSizeGreaterThan(2);
    for (TextView text : texts) {
      assertThat(text.getRight())
          .as(name + ": " + text.getText())
          .isLessThanOrEqualTo(column.getWidth());
      assertThat(text.getLayout().getHeight()).isLessThanOrEqualTo(text.getHeight());
    }
    int height = Math.max(column.getHeight(), activity.getWindow().getDecorView().getHeight());
    Bitmap bitmap = Bitmap.createBitmap(column.getWidth(), height, Bitmap.Config.ARGB_8888);
    bitmap.eraseColor(activity.getColor(R.color.page));
    column.draw(new Canvas(bitmap));
    Path directory = Files.createDirectories(Path.of("target/screenshots"));
    Path file = directory.resolve(language + "-" + Build.VERSION.SDK_INT + "-" + name + ".png");
    try (OutputStream output = Files.newOutputStream(file)) {
      bitmap.compress(Bitmap.CompressFormat.PNG, 100, output);
    }
  }
}
