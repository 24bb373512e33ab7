package org.driftpost.android.ui;

import android.os.Bundle;
import org.driftpost.android.R;
import org.jspecify.annotations.Nullable;

/** Confirms the wipe. It opens without the lock, also from the launcher's shortcut, to be quick. */
public final class WipeActivity extends BaseActivity {
  @Override
  protected void onCreate(@Nullable Bundle state) {
    super.onCreate(state);
    ScreenLayout layout = new ScreenLayout(this, R.string.wipe_title);
    layout.addParagraph(R.string.wipe_text);
    layout.addButton(R.style.DangerButton, R.string.wipe_confirm, () -> app.wipeApp(this));
    layout.addButton(R.string.cancel, this::finish);
  }
}
