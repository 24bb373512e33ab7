package org.driftpost.android.ui;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import android.app.Activity;
import android.widget.EditText;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.driftpost.android.BridgeClient;
import org.driftpost.android.InstalledApp;
import org.driftpost.android.PhoneRule;
import org.driftpost.android.R;
import org.driftpost.android.Screens;
import org.driftpost.android.TestValley;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.StoredNode;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.util.ReflectionHelpers;

@RunWith(RobolectricTestRunner.class)
public class SetupActivityTest {
  private static final String PASSPHRASE = "several words";

  @Rule public final PhoneRule phones = new PhoneRule();

  private InstalledApp phone;
  private ActivityController<SetupActivity> setup;

  @Before
  public void openSetup() throws IOException {
    phone = phones.addPhone("new");
    setup = phone.openScreen(SetupActivity.class);
  }

  @Test
  public void recreatedScreenFinishesTheRestore() throws IOException {
    restoreSlowly(PASSPHRASE, setup::recreate);

    assertThat(setup.get().isFinishing()).isTrue();
    assertThat(phone.getService()).isNotNull();
  }

  @Test
  public void spaceThatTheKeyboardAppendsDoesNotFailTheRestore() throws IOException {
    restoreSlowly(PASSPHRASE + " ", () -> {});

    assertThat(phone.getService()).isNotNull();
  }

  @Test
  public void recreatedScreenShowsTheFailure() throws IOException {
    restoreSlowly("wrong", setup::recreate);

    assertThat(Screens.isTextShown(setup.get(), R.string.passphrase_wrong)).isTrue();
    setup.recreate();
    assertThat(Screens.isTextShown(setup.get(), R.string.join_title)).isTrue();
  }

  @Test
  public void serviceStartsAfterTheScreenIsClosed() throws IOException {
    restoreSlowly(PASSPHRASE, () -> setup.pause().stop().destroy());

    assertThat(phone.getService()).isNotNull();
  }

  @Test
  public void wipeDiscardsTheResultThatNoScreenHasShown() throws IOException {
    restoreSlowly(PASSPHRASE, () -> setup.pause().stop().destroy());
    phone.getApp().wipeApp(setup.get());

    Activity activity = phone.openScreen(SetupActivity.class).get();
    phone.awaitIdle();

    assertThat(Screens.isTextShown(activity, R.string.join_title)).isTrue();
  }

  @Test
  public void relayBackupIsRefused() throws IOException {
    startRestore(createBackup(Role.RELAY, 8_000_000), PASSPHRASE);
    phone.awaitIdle();

    assertThat(phone.getApp().controller.hasNode()).isFalse();
    assertThat(Screens.isTextShown(setup.get(), R.string.backup_of_relay)).isTrue();
  }

  @Test
  public void computerBackupGetsTheAppCapacity() throws IOException {
    checkRestoredCapacity(32_000_000, 128_000_000);
  }

  @Test
  public void smallBackupGetsTheAppCapacity() throws IOException {
    checkRestoredCapacity(100_000, 128_000_000);
  }

  @Test
  public void largerBackupKeepsItsCapacity() throws IOException {
    checkRestoredCapacity(200_000_000, 200_000_000);
  }

  private void checkRestoredCapacity(long backupBytes, long expectedBytes) throws IOException {
    startRestore(createBackup(Role.PHONE, backupBytes), PASSPHRASE);
    phone.awaitIdle();
    phone.openChat().call("POST", "/v1/invitations", "name", "Bob");
    phone.killProcess();

    BridgeClient page = phone.openChat();
    var status = page.call("GET", "/v1/status");
    assertThat(status.get("capacity_bytes").asLong()).isEqualTo(expectedBytes);
    assertThat(status.at("/settings/private_travel").asBoolean()).isTrue();
    assertThat(status.get("warnings").findValuesAsText("code")).doesNotContain("storage_damaged");
    assertThat(page.call("GET", "/v1/contacts").toString()).contains("Bob");
  }

  /** Runs {@code action} while the restore is queued, as during the key derivation. */
  private void restoreSlowly(String passphrase, Runnable action) throws IOException {
    File file = createBackup(Role.PHONE, 32_000_000);
    Semaphore semaphore = new Semaphore(0);
    ReflectionHelpers.<Executor>getField(phone.getApp().controller, "executor")
        .execute(semaphore::acquireUninterruptibly);
    try {
      startRestore(file, passphrase);
      action.run();
    } finally {
      semaphore.release();
    }
    phone.awaitIdle();
  }

  private void startRestore(File file, String passphrase) {
    Activity activity = setup.get();
    Screens.tapButton(activity, R.string.restore_title);
    Screens.pickFile(activity, file);
    Screens.listViews(activity, EditText.class).get(0).setText(passphrase);
    Screens.tapButton(activity, R.string.restore);
  }

  private File createBackup(Role role, long storageBytes) throws IOException {
    Path directory = phones.newFolder().toPath().resolve("node");
    EnrollmentCode code = EnrollmentCode.parse(TestValley.createEnrollmentCode());
    DataDirectory data =
        StoredNode.create(
            directory, null, phones.air, role, storageBytes, code.getNetwork(), node -> {});
    Path file = directory.resolveSibling("backup");
    try (StoredNode node = StoredNode.tryOpen(data, null, phones.air, NodeListener.NONE)) {
      if (role == Role.PHONE) {
        node.getNode().enroll(code);
        node.getNode().setPrivateTravel(true);
      }
      new Backup(Backup.createArchive(node.getStore())).writeFile(file, PASSPHRASE.getBytes(UTF_8));
    }
    return file.toFile();
  }
}
