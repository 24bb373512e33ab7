package org.driftpost.android.ui;

import static java.util.Objects.requireNonNull;

import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.widget.EditText;
import android.widget.LinearLayout;
import android.widget.ProgressBar;
import android.widget.RadioButton;
import android.widget.RadioGroup;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.driftpost.android.R;
import org.driftpost.android.SetupAttempt;
import org.driftpost.android.background.NodeService;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** The first start: creates the node from an enrollment code or a backup. */
public final class SetupActivity extends BaseActivity {
  private static final List<String> LANGUAGE_TAGS = List.of("en", "ne", "es");
  private static final int SCAN_REQUEST = 1;
  private static final int CODE_FILE_REQUEST = 2;
  private static final int BACKUP_FILE_REQUEST = 3;
  private static final int NO_ERROR = 0;

  @Override
  protected void onCreate(@Nullable Bundle state) {
    super.onCreate(state);
    if (app.setupAttempt != null) {
      awaitNode(app.setupAttempt);
    } else if (app.controller.hasNode()) {
      leaveSetup();
    } else {
      showWelcome(NO_ERROR);
    }
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    if (resultCode != RESULT_OK || data == null) {
      return;
    }
    if (requestCode == BACKUP_FILE_REQUEST) {
      showRestoreForm(requireNonNull(data.getData()), NO_ERROR);
      return;
    }
    CompletableFuture<?> creation =
        app.controller.createNode(
            () ->
                requestCode == SCAN_REQUEST
                    ? ScanActivity.getText(data)
                    : PickedFiles.readEnrollmentCode(this, requireNonNull(data.getData())));
    startAttempt(new SetupAttempt(creation, null, requestCode == CODE_FILE_REQUEST));
  }

  private static int describeCodeFailure(Throwable failure) {
    if (failure instanceof RefusedException refusal) {
      return refusal.getCode().equals("enrollment_expired")
          ? R.string.code_expired
          : R.string.code_invalid;
    }
    return failure instanceof MalformedDataException
        ? R.string.code_invalid
        : R.string.setup_failed;
  }

  private void showWelcome(int errorId) {
    ScreenLayout layout = new ScreenLayout(this, R.string.app_name);
    addLanguageChoice(layout);
    layout.addParagraph(R.string.welcome_text);
    // After enrolling, the owner may be where no update is available.
    if (PageView.isOutdated(this)) {
      layout.addError(R.string.webview_outdated);
      layout.addButton(R.string.try_again, this::recreate);
      return;
    }
    layout.addHeading(R.string.join_title);
    layout.addParagraph(R.string.join_text);
    if (errorId != NO_ERROR) {
      layout.addError(errorId);
    }
    layout.addButton(
        R.style.PrimaryButton,
        R.string.scan_code,
        () -> startActivityForResult(new Intent(this, ScanActivity.class), SCAN_REQUEST));
    layout.addButton(
        R.string.open_code_file,
        () -> tryStartForResult(PickedFiles.createOpenIntent(), CODE_FILE_REQUEST));
    layout.addButton(
        R.string.restore_title,
        () -> tryStartForResult(PickedFiles.createOpenIntent(), BACKUP_FILE_REQUEST));
    if (!getString(R.string.translation_notice).isEmpty()) {
      layout.addParagraph(R.string.translation_notice);
    }
  }

  private void addLanguageChoice(ScreenLayout layout) {
    RadioGroup group = layout.addView(new RadioGroup(this));
    group.setOrientation(LinearLayout.HORIZONTAL);
    for (String tag : LANGUAGE_TAGS) {
      Locale locale = Locale.forLanguageTag(tag);
      RadioButton button = new RadioButton(this, null, 0, R.style.Choice);
      button.setText(locale.getDisplayLanguage(locale));
      group.addView(button);
      button.setChecked(tag.equals(getString(R.string.language_tag)));
      button.setOnClickListener(
          view -> {
            app.settings.setLanguage(tag);
            recreate();
          });
    }
  }

  private void showRestoreForm(Uri file, int errorId) {
    ScreenLayout layout = new ScreenLayout(this, R.string.restore_title);
    layout.addParagraph(R.string.restore_text);
    EditText field = layout.addPasswordField(R.string.passphrase);
    if (errorId != NO_ERROR) {
      layout.addError(errorId);
    }
    layout.addButton(
        R.style.PrimaryButton,
        R.string.restore,
        () -> restoreBackup(file, field.getText().toString()));
    layout.addButton(R.string.cancel, () -> showWelcome(NO_ERROR));
  }

  private void restoreBackup(Uri file, String passphrase) {
    CompletableFuture<?> creation =
        app.controller.restoreNode(() -> PickedFiles.openFile(this, file), passphrase);
    startAttempt(new SetupAttempt(creation, file, false));
  }

  private void showRestoreFailure(Uri file, Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      showWelcome(R.string.backup_too_large);
    } else if (failure instanceof RefusedException refusal) {
      switch (refusal.getCode()) {
        case "backup_too_large" -> showWelcome(R.string.backup_too_large);
        case "backup_of_relay" -> showWelcome(R.string.backup_of_relay);
        default -> showRestoreForm(file, R.string.passphrase_wrong);
      }
    } else {
      showWelcome(
          failure instanceof MalformedDataException
              ? R.string.backup_invalid
              : R.string.setup_failed);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // awaitNode handles the failure.
  private void startAttempt(SetupAttempt attempt) {
    app.setupAttempt = attempt;
    // The owner may have closed the screen by then.
    Context context = getApplicationContext();
    attempt.creation().thenRun(() -> NodeService.startIfEnrolled(context));
    awaitNode(attempt);
  }

  private void awaitNode(SetupAttempt attempt) {
    new ScreenLayout(this, R.string.please_wait).addView(new ProgressBar(this));
    awaitResult(
        attempt.creation(),
        node -> {
          app.setupAttempt = null;
          if (attempt.fromCodeFile()) {
            showToast(R.string.enrolled);
          }
          leaveSetup();
        },
        failure -> {
          app.setupAttempt = null;
          if (app.controller.hasNode()) {
            // Only the opening failed, which the chat screen reports and retries.
            leaveSetup();
          } else if (attempt.backupFile() == null) {
            showWelcome(describeCodeFailure(failure));
          } else {
            showRestoreFailure(attempt.backupFile(), failure);
          }
        });
  }

  private void leaveSetup() {
    // The colleague is waiting, and a permission that is granted later takes effect by itself.
    NodeService.startIfEnrolled(this);
    openScreen(ChatActivity.class);
    finish();
  }
}
