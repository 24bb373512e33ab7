package org.driftpost.android.ui;

import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Context;
import android.content.Intent;
import android.os.Bundle;
import android.view.WindowManager;
import android.widget.Toast;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.driftpost.android.AppContext;
import org.driftpost.android.R;
import org.jspecify.annotations.Nullable;

/** A screen in the chosen language, which stays out of screenshots and the list of recent apps. */
abstract class BaseActivity extends Activity {
  @SuppressWarnings("NullAway.Init") // Android calls attachBaseContext before anything else.
  AppContext app;

  @Override
  protected void attachBaseContext(Context base) {
    app = AppContext.get(base);
    super.attachBaseContext(app.settings.localizeContext(base));
  }

  @Override
  protected void onCreate(@Nullable Bundle state) {
    super.onCreate(state);
    getWindow().addFlags(WindowManager.LayoutParams.FLAG_SECURE);
  }

  final void openScreen(Class<? extends Activity> screen) {
    startActivity(new Intent(this, screen));
  }

  final void showToast(int textId) {
    Toast.makeText(this, textId, Toast.LENGTH_LONG).show();
  }

  /** Returns false, after telling the owner, if the phone has no app for {@code intent}. */
  final boolean tryStartForResult(Intent intent, int requestCode) {
    try {
      startActivityForResult(intent, requestCode);
      return true;
    } catch (ActivityNotFoundException e) {
      showToast(R.string.screen_missing);
      return false;
    }
  }

  /** Runs one of the handlers on the main thread, unless the activity is gone by then. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles the failure.
  final <T> void awaitResult(
      CompletableFuture<T> future, Consumer<T> resultHandler, Consumer<Throwable> failureHandler) {
    future.whenComplete(
        (result, failure) ->
            runOnUiThread(
                () -> {
                  if (isDestroyed()) {
                    return;
                  }
                  if (failure == null) {
                    resultHandler.accept(result);
                  } else {
                    failureHandler.accept(failure);
                  }
                }));
  }
}
