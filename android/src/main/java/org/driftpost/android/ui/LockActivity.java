package org.driftpost.android.ui;

import android.app.KeyguardManager;
import android.content.Intent;
import android.os.Bundle;
import org.driftpost.android.R;
import org.jspecify.annotations.Nullable;

/** Asks for the phone's own screen lock, whose attempts the hardware limits. */
public final class LockActivity extends BaseActivity {
  private static final int CREDENTIAL_REQUEST = 1;

  @Override
  protected void onCreate(@Nullable Bundle state) {
    super.onCreate(state);
    ScreenLayout layout = new ScreenLayout(this, R.string.locked_title);
    layout.addParagraph(R.string.locked_text);
    layout.addButton(R.style.PrimaryButton, R.string.unlock, this::requestCredential);
    layout.addButton(R.string.wipe_open, () -> openScreen(WipeActivity.class));
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement needs Android 13.
  public void onBackPressed() {
    moveTaskToBack(true);
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    if (resultCode == RESULT_OK) {
      unlockApp();
    }
  }

  @SuppressWarnings("deprecation") // Its replacement needs Android 11 to accept a PIN.
  private void requestCredential() {
    KeyguardManager keyguard = getSystemService(KeyguardManager.class);
    if (keyguard.isDeviceSecure()) {
      tryStartForResult(
          keyguard.createConfirmDeviceCredentialIntent(null, null), CREDENTIAL_REQUEST);
    } else {
      // Whoever removed the screen lock had to enter it.
      unlockApp();
    }
  }

  private void unlockApp() {
    app.lock.unlock();
    finish();
  }
}
