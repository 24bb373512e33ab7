package org.driftpost.android.ui;

import static java.util.Objects.requireNonNull;

import android.app.KeyguardManager;
import android.content.Intent;
import org.driftpost.android.ApkProvider;
import org.driftpost.android.AppSettings;
import org.driftpost.android.AppSettings.Flag;
import org.driftpost.android.R;
import org.driftpost.android.Requirement;
import org.driftpost.android.background.NodeService;
import org.driftpost.android.background.Notifier;
import org.driftpost.android.background.RelayWifi;
import org.driftpost.host.api.Json;
import org.jspecify.annotations.Nullable;

/** "Phone settings": the settings that belong to Android rather than to the node. */
public final class SettingsActivity extends LockableActivity {
  private static final int CODE_FILE_REQUEST = 1;

  /** Whether the network file lists this phone as a gateway, once the node has answered. */
  private boolean isGateway;

  static void addWifiSwitch(BaseActivity activity, ScreenLayout layout) {
    AppSettings settings = activity.app.settings;
    layout.addSwitch(
        R.string.wifi_title,
        settings.isSet(Flag.RELAY_WIFI),
        enabled -> {
          settings.setFlag(Flag.RELAY_WIFI, enabled);
          if (!RelayWifi.trySetSavedNetwork(activity, enabled)) {
            activity.showToast(R.string.wifi_failed);
          }
          NodeService.startIfEnrolled(activity);
        });
    layout.addParagraph(R.string.wifi_text);
  }

  @Override
  protected void onResume() {
    super.onResume();
    showSettings();
    awaitResult(
        app.controller.submit(
            node -> node.getLoop().call(() -> node.getLoop().getNode().isListedGatewayOrHub())),
        listed -> {
          if (listed != isGateway) {
            isGateway = listed;
            showSettings();
          }
        },
        failure -> {});
  }

  private void showSettings() {
    AppSettings settings = app.settings;
    ScreenLayout layout = new ScreenLayout(this, R.string.settings_title);
    if (!Requirement.listWarningCodes(this, settings).isEmpty()) {
      layout.addError(R.string.requirements_missing);
    }
    layout.addButton(R.string.permissions_title, () -> openScreen(PermissionsActivity.class));

    boolean secure = getSystemService(KeyguardManager.class).isDeviceSecure();
    layout
        .addSwitch(
            R.string.lock_title, settings.isSet(Flag.LOCK), on -> setPrivacyFlag(Flag.LOCK, on))
        .setEnabled(secure || settings.isSet(Flag.LOCK));
    layout.addParagraph(secure ? R.string.lock_text : R.string.lock_unavailable);
    layout.addSwitch(
        R.string.preview_title,
        settings.isSet(Flag.NOTIFICATION_TEXT),
        on -> setPrivacyFlag(Flag.NOTIFICATION_TEXT, on));
    layout.addParagraph(R.string.preview_text);
    if (RelayWifi.isSupported()) {
      addWifiSwitch(this, layout);
    }
    // A revoked gateway's owner can still withdraw the consent.
    if (isGateway || settings.isSet(Flag.GATEWAY)) {
      addGatewaySettings(layout);
    }

    layout.addButton(R.string.share_app, () -> shareApp(ApkProvider.Format.APK));
    layout.addButton(R.string.share_zip, () -> shareApp(ApkProvider.Format.ZIP));
    layout.addParagraph(R.string.share_zip_text);
    layout.addButton(
        R.string.open_code_file,
        () -> tryStartForResult(PickedFiles.createOpenIntent(), CODE_FILE_REQUEST));
    layout.addButton(R.string.wipe_open, () -> openScreen(WipeActivity.class));
    layout.addParagraph(R.string.wipe_hint);
  }

  private void addGatewaySettings(ScreenLayout layout) {
    AppSettings settings = app.settings;
    layout.addSwitch(
        R.string.gateway_title,
        settings.isSet(Flag.GATEWAY),
        enabled -> {
          settings.setFlag(Flag.GATEWAY, enabled);
          NodeService.startIfEnrolled(this);
        });
    layout.addParagraph(R.string.gateway_text);
    layout.addChoice(
        R.string.gateway_cap,
        AppSettings.GATEWAY_MEGABYTES,
        settings.getGatewayMegabytes(),
        megabytes -> {
          settings.setGatewayMegabytes(megabytes);
          NodeService.startIfEnrolled(this);
        });
  }

  private void setPrivacyFlag(Flag flag, boolean value) {
    app.settings.setFlag(flag, value);
    Notifier.cancelMessages(this);
  }

  private void shareApp(ApkProvider.Format format) {
    startActivity(ApkProvider.createShareIntent(this, format));
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    if (resultCode != RESULT_OK || data == null) {
      return;
    }
    awaitResult(
        app.controller.submit(
            node -> {
              String code = PickedFiles.readEnrollmentCode(this, requireNonNull(data.getData()));
              String parameters = Json.createObject().put("code", code).toString();
              return node.handleRequest("PUT", "/v1/enrollment", parameters).statusCode();
            }),
        statusCode -> showToast(statusCode == 200 ? R.string.enrolled : R.string.code_invalid),
        failure -> showToast(R.string.setup_failed));
  }
}
