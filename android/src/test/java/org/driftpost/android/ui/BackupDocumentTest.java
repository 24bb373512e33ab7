package org.driftpost.android.ui;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.RuntimeEnvironment.getApplication;

import android.app.Activity;
import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Intent;
import android.database.Cursor;
import android.net.Uri;
import android.os.Bundle;
import android.os.ParcelFileDescriptor;
import android.widget.EditText;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicInteger;
import org.driftpost.android.BridgeClient;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Screens;
import org.driftpost.host.storage.Backup;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.Shadows;
import org.robolectric.shadows.ShadowToast;

@RunWith(RobolectricTestRunner.class)
public class BackupDocumentTest {
  private static final String AUTHORITY = "documents";
  private static final String PASSPHRASE = "several words";

  /** Serves one file as Android's provider of local documents does. */
  public static final class MockDocumentProvider extends ContentProvider {
    File file;

    /** Whether the next opening for writing changes the file, and then fails. */
    boolean failsNextWrite;

    @Override
    public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
      if (failsNextWrite && mode.contains("w")) {
        failsNextWrite = false;
        try {
          Files.write(file.toPath(), new byte[] {1});
        } catch (IOException e) {
          throw new AssertionError(e);
        }
        throw new FileNotFoundException("No space left on device");
      }
      return ParcelFileDescriptor.open(file, ParcelFileDescriptor.parseMode(mode));
    }

    @Override
    public Bundle call(String method, String argument, Bundle extras) {
      assertThat(method).isEqualTo("android:deleteDocument");
      assertThat(file.delete()).isTrue();
      return new Bundle();
    }

    @Override
    public boolean onCreate() {
      return true;
    }

    @Override
    public Cursor query(Uri uri, String[] columns, String filter, String[] values, String order) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getType(Uri uri) {
      return "application/octet-stream";
    }

    @Override
    public Uri insert(Uri uri, ContentValues row) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int delete(Uri uri, String filter, String[] values) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int update(Uri uri, ContentValues row, String filter, String[] values) {
      throw new UnsupportedOperationException();
    }
  }

  @Rule public final PhoneRule phones = new PhoneRule();

  private final Intent picked = new Intent().setData(Uri.parse("content://" + AUTHORITY + "/1"));
  private InstalledApp phone;
  private BridgeClient page;
  private MockDocumentProvider provider;

  @Before
  public void openChat() throws IOException {
    phone = phones.addEnrolledPhone("alice");
    page = phone.getPage();
    provider = Robolectric.setupContentProvider(MockDocumentProvider.class, AUTHORITY);
    provider.file = phones.newFile();
  }

  @Test
  public void earlierBackupIsNeverOverwritten() throws IOException {
    assertThat(saveBackup()).isEqualTo(200);
    Backup backup = Backup.readFile(provider.file.toPath(), () -> PASSPHRASE.getBytes(UTF_8));
    assertThat(backup.isFromEncryptedStore()).isTrue();
    byte[] earlier = Files.readAllBytes(provider.file.toPath());

    assertThat(saveBackup()).isEqualTo(409);
    assertThat(provider.file).hasBinaryContent(earlier);
  }

  @Test
  public void failureLeavesNoNewFile() throws IOException {
    provider.failsNextWrite = true;
    assertThat(saveBackup()).isEqualTo(507);
    assertThat(provider.file).doesNotExist();
  }

  @Test
  public void recreationDuringPickerLeavesNoEmptyFile() {
    page.sendRequest("POST", "/app/backup", "passphrase", PASSPHRASE);
    int requestCode = takeRequestCode();
    page.controller.recreate();
    phone.awaitIdle();
    ChatActivity activity = (ChatActivity) page.controller.get();
    activity.onActivityResult(requestCode, Activity.RESULT_OK, picked);

    assertThat(provider.file).doesNotExist();
    assertThat(ShadowToast.getTextOfLatestToast())
        .isEqualTo(activity.getString(R.string.backup_not_saved));
  }

  @Test
  public void exhaustedHeapEndsABackupAndARestoreWithTheirCause() throws IOException {
    InputStream failingInput =
        new InputStream() {
          @Override
          public int read() {
            throw new OutOfMemoryError();
          }
        };
    AtomicInteger openCount = new AtomicInteger();
    // The second opening is the check for an empty document.
    Shadows.shadowOf(getApplication().getContentResolver())
        .registerInputStreamSupplier(
            picked.getData(),
            () -> openCount.incrementAndGet() == 2 ? InputStream.nullInputStream() : failingInput);
    assertThat(saveBackup()).isEqualTo(409);

    InstalledApp newPhone = phones.addPhone("new");
    Activity setup = newPhone.openScreen(SetupActivity.class).get();
    Screens.tapButton(setup, R.string.restore_title);
    Shadows.shadowOf(setup)
        .receiveResult(Screens.takeStartedIntent(setup), Activity.RESULT_OK, picked);
    Screens.listViews(setup, EditText.class).get(0).setText(PASSPHRASE);
    Screens.tapButton(setup, R.string.restore);
    newPhone.awaitIdle();

    assertThat(Screens.isTextShown(setup, R.string.backup_too_large)).isTrue();
  }

  private int saveBackup() {
    int id = page.sendRequest("POST", "/app/backup", "passphrase", PASSPHRASE);
    ChatActivity activity = (ChatActivity) page.controller.get();
    activity.onActivityResult(takeRequestCode(), Activity.RESULT_OK, picked);
    return page.getReply(id).statusCode();
  }

  private int takeRequestCode() {
    return Shadows.shadowOf((Activity) page.controller.get())
        .getNextStartedActivityForResult()
        .requestCode;
  }
}
