package org.driftpost.android.ui;

import java.util.Arrays;
import org.driftpost.android.R;
import org.driftpost.android.Requirement;
import org.driftpost.android.background.NodeService;
import org.driftpost.android.background.RelayWifi;

/** Asks for each {@link Requirement} beside its reason, and helps with battery restrictions. */
public final class PermissionsActivity extends LockableActivity {
  @Override
  protected void onResume() {
    super.onResume();
    NodeService.startIfEnrolled(this);
    showRequirements();
  }

  @Override
  public void onRequestPermissionsResult(int requestCode, String[] permissions, int[] results) {
    Requirement requirement = Requirement.values()[requestCode];
    // After a final refusal Android shows no dialog, and only its settings can grant a permission.
    if (permissions.length > 0
        && !requirement.hasPermissions(this)
        && Arrays.stream(permissions).noneMatch(this::shouldShowRequestPermissionRationale)) {
      tryStartForResult(requirement.createSettingsIntent(this), requestCode);
    }
  }

  private void showRequirements() {
    ScreenLayout layout = new ScreenLayout(this, R.string.permissions_title);
    for (Requirement requirement : Requirement.values()) {
      if (requirement.isApplicable(this)) {
        addRequirement(layout, requirement);
      }
    }
    layout.addHeading(R.string.vendor_title);
    layout.addParagraph(R.string.vendor_text);
    layout.addButton(
        R.string.open_app_settings,
        () -> tryStartForResult(Requirement.createAppDetailsIntent(this), 0));
    if (RelayWifi.isSupported()) {
      layout.addHeading(R.string.no_bluetooth_title);
      layout.addParagraph(R.string.no_bluetooth_text);
      SettingsActivity.addWifiSwitch(this, layout);
    }
    layout.addButton(R.style.PrimaryButton, R.string.done, this::finish);
  }

  private void addRequirement(ScreenLayout layout, Requirement requirement) {
    layout.addHeading(requirement.titleId);
    layout.addParagraph(requirement.reasonId);
    if (requirement.isMet(this)) {
      layout.addConfirmation(R.string.requirement_met);
      return;
    }
    int textId = requirement.getPermissions().isEmpty() ? R.string.open_setting : R.string.allow;
    layout
        .addButton(textId, () -> requestRequirement(requirement))
        // Android ignores this request until the app may use the location at all.
        .setEnabled(
            requirement != Requirement.BACKGROUND_LOCATION || Requirement.LOCATION.isMet(this));
  }

  private void requestRequirement(Requirement requirement) {
    if (requirement.hasPermissions(this)) {
      tryStartForResult(requirement.createSettingsIntent(this), requirement.ordinal());
    } else {
      requestPermissions(
          requirement.getPermissions().toArray(new String[0]), requirement.ordinal());
    }
  }
}
