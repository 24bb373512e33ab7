package org.driftpost.android.ui;

import static java.util.Objects.requireNonNull;

import android.Manifest;
import android.content.Intent;
import android.content.pm.PackageManager;
import org.driftpost.android.R;
import org.driftpost.android.Requirement;

/** Scans one QR code, and returns its text as the result. */
public final class ScanActivity extends LockableActivity {
  private static final String TEXT_EXTRA = "text";

  private boolean permissionRefused;

  static String getText(Intent result) {
    return requireNonNull(result.getStringExtra(TEXT_EXTRA));
  }

  @Override
  protected void onResume() {
    super.onResume();
    ScreenLayout layout = new ScreenLayout(this, R.string.scan_title);
    if (checkSelfPermission(Manifest.permission.CAMERA) == PackageManager.PERMISSION_GRANTED) {
      layout.addParagraph(R.string.scan_text);
      layout.addView(new CameraPreview(this, this::returnText, this::showFailure));
    } else {
      layout.addParagraph(R.string.camera_reason);
      layout.addButton(R.style.PrimaryButton, R.string.allow, this::requestCamera);
    }
    layout.addButton(R.string.cancel, this::finish);
  }

  @Override
  public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    permissionRefused = !shouldShowRequestPermissionRationale(Manifest.permission.CAMERA);
  }

  private void requestCamera() {
    if (permissionRefused) {
      tryStartForResult(Requirement.createAppDetailsIntent(this), 0);
    } else {
      requestPermissions(new String[] {Manifest.permission.CAMERA}, 0);
    }
  }

  private void returnText(String text) {
    setResult(RESULT_OK, new Intent().putExtra(TEXT_EXTRA, text));
    finish();
  }

  private void showFailure() {
    ScreenLayout layout = new ScreenLayout(this, R.string.scan_title);
    layout.addError(R.string.camera_failed);
    layout.addButton(R.string.cancel, this::finish);
  }
}
