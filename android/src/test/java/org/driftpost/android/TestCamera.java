package org.driftpost.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Activity;
import android.content.Intent;
import android.hardware.Camera;
import android.os.Looper;
import android.view.SurfaceView;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.driftpost.android.ui.ScanActivity;
import org.robolectric.shadows.ShadowCamera;
import org.robolectric.shadows.ShadowSurfaceView.FakeSurfaceHolder;
import org.robolectric.util.ReflectionHelpers;

/** Holds one phone's camera in front of a QR code that another phone's page would draw. */
@SuppressWarnings("deprecation")
public final class TestCamera {
  private static final byte DARK = 40;
  private static final byte LIGHT = (byte) 200;

  private TestCamera() {}

  /** Runs the scan screen that {@code caller} has opened, and delivers its result. */
  public static void scanCode(
      InstalledApp phone, Activity caller, InstalledApp issuer, String text) {
    JsonNode rows = issuer.getPage().call("POST", "/v1/qr-codes", "text", text).get("rows");
    Intent request = Screens.takeStartedIntent(caller);
    assertThat(request.getComponent().getClassName()).isEqualTo(ScanActivity.class.getName());
    shadowOf(PhoneRule.getApplication()).grantPermissions(Manifest.permission.CAMERA);
    ShadowCamera.addCameraInfo(0, new Camera.CameraInfo());
    ScanActivity scanner = phone.openScreen(ScanActivity.class).get();
    SurfaceView preview = Screens.listViews(scanner, SurfaceView.class).get(0);
    FakeSurfaceHolder holder = shadowOf(preview).getFakeSurfaceHolder();
    holder.getCallbacks().forEach(callback -> callback.surfaceCreated(holder));
    Camera camera = ReflectionHelpers.getField(preview, "camera");
    Camera.Size size = camera.getParameters().getPreviewSize();

    // The first frame is blank, and the code then comes nearer.
    for (int codePixels = 0;
        codePixels <= size.height && !scanner.isFinishing();
        codePixels += 40) {
      shadowOf(camera).invokePreviewCallback(drawFrame(rows, codePixels, size));
      assertThat(ForkJoinPool.commonPool().awaitQuiescence(1, TimeUnit.MINUTES)).isTrue();
      shadowOf(Looper.getMainLooper()).idle();
    }
    holder.getCallbacks().forEach(callback -> callback.surfaceDestroyed(holder));
    assertThat(shadowOf(camera).isReleased()).isTrue();
    shadowOf(caller)
        .receiveResult(
            request, shadowOf(scanner).getResultCode(), shadowOf(scanner).getResultIntent());
    phone.awaitIdle();
  }

  /** Draws the code turned by 90 degrees, as a phone that is held upright sees it. */
  private static byte[] drawFrame(JsonNode rows, int codePixels, Camera.Size size) {
    byte[] frame = new byte[size.width * size.height * 3 / 2];
    Arrays.fill(frame, LIGHT);
    for (int y = 0; y < codePixels; y++) {
      String row = rows.get(y * rows.size() / codePixels).asText();
      for (int x = 0; x < codePixels; x++) {
        if (row.charAt(x * rows.size() / codePixels) == '1') {
          frame[x * size.width + size.width - 1 - y] = DARK;
        }
      }
    }
    return frame;
  }
}
