package org.driftpost.android.ui;

import android.view.View;

/** A screen that hides its content, and opens {@link LockActivity}, while the app is locked. */
abstract class LockableActivity extends BaseActivity {
  private boolean contentShown;

  final boolean isContentShown() {
    return contentShown;
  }

  @Override
  protected void onResume() {
    super.onResume();
    contentShown = app.lock.tryShowScreen();
    findViewById(android.R.id.content).setVisibility(contentShown ? View.VISIBLE : View.INVISIBLE);
    if (!contentShown) {
      openScreen(LockActivity.class);
    }
  }

  @Override
  protected void onPause() {
    if (contentShown) {
      contentShown = false;
      app.lock.handleScreenHidden();
    }
    super.onPause();
  }

  /** Otherwise the old content would show for a moment before the lock screen. */
  @Override
  protected void onStop() {
    findViewById(android.R.id.content).setVisibility(View.INVISIBLE);
    super.onStop();
  }
}
