package org.driftpost.android.ui;

import android.os.Bundle;
import android.widget.Button;
import org.driftpost.android.R;
import org.jspecify.annotations.Nullable;

/** Confirms the wipe. It opens without the lock, also from the launcher's shortcut, to be quick. */
public final class WipeActivity extends BaseActivity {
  /** The second tap of a double tap can land on the button that the first one has shown. */
  private static final long DOUBLE_TAP_MILLIS = 500;

  @Override
  protected void onCreate(@Nullable Bundle state) {
    super.onCreate(state);
    ScreenLayout layout = new ScreenLayout(this, R.string.wipe_title);
    layout.addParagraph(R.string.wipe_text);
    Button button =
        layout.addButton(R.style.DangerButton, R.string.wipe_confirm, () -> app.wipeApp(this));
    button.setEnabled(false);
    button.postDelayed(() -> button.setEnabled(true), DOUBLE_TAP_MILLIS);
    layout.addButton(R.string.cancel, this::finish);
  }
}
