package org.driftpost.android;

import android.Manifest.permission;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.content.Context;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.location.LocationManager;
import android.media.AudioManager;
import android.net.Uri;
import android.os.Build;
import android.os.PowerManager;
import android.provider.Settings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.android.background.AndroidBleRadio;
import org.driftpost.android.background.Notifier;
import org.driftpost.android.compat.Api28;

/** What the owner has to allow or switch on, in the order in which the app asks. */
public enum Requirement {
  NEARBY_DEVICES(R.string.nearby_title, R.string.nearby_reason, "permission_missing"),
  BLUETOOTH(R.string.bluetooth_title, R.string.bluetooth_reason, "bluetooth_off"),
  DEVICE_NAME(R.string.device_name_title, R.string.device_name_text, "device_name_visible"),
  LOCATION(R.string.location_title, R.string.location_reason, "permission_missing"),
  BACKGROUND_LOCATION(R.string.background_title, R.string.background_reason, "permission_missing"),
  GPS(R.string.gps_title, R.string.gps_reason, "location_off"),
  NOTIFICATIONS(R.string.notifications_title, R.string.notifications_reason, "permission_missing"),
  ALARM_SOUND(R.string.alarm_sound_title, R.string.alarm_sound_reason, "alarm_silent"),
  BATTERY(R.string.battery_title, R.string.battery_reason, "battery_restricted"),
  BATTERY_SAVER(R.string.saver_title, R.string.saver_reason, "battery_saver");

  public final int titleId;
  public final int reasonId;

  private final String warningCode;

  Requirement(int titleId, int reasonId, String warningCode) {
    this.titleId = titleId;
    this.reasonId = reasonId;
    this.warningCode = warningCode;
  }

  /** Returns the codes under which the chat page warns of what is missing. */
  public static Set<String> listWarningCodes(Context context, AppSettings settings) {
    Set<String> codes = new LinkedHashSet<>();
    for (Requirement requirement : values()) {
      if (!requirement.isMet(context)) {
        codes.add(requirement.warningCode);
      }
    }
    // Such a phone has no link at all.
    if (!AndroidBleRadio.isSupported(context) && !settings.isSet(AppSettings.Flag.RELAY_WIFI)) {
      codes.add(NEARBY_DEVICES.warningCode);
    }
    return codes;
  }

  /** Returns whether this phone and its Android version have the requirement at all. */
  public boolean isApplicable(Context context) {
    return switch (this) {
      case NEARBY_DEVICES ->
          Build.VERSION.SDK_INT >= Build.VERSION_CODES.S && AndroidBleRadio.isSupported(context);
      case BLUETOOTH, DEVICE_NAME -> AndroidBleRadio.isSupported(context);
      case BACKGROUND_LOCATION -> Build.VERSION.SDK_INT >= Build.VERSION_CODES.Q;
      case GPS -> context.getPackageManager().hasSystemFeature(PackageManager.FEATURE_LOCATION_GPS);
      case BATTERY_SAVER -> Build.VERSION.SDK_INT >= Build.VERSION_CODES.P;
      case LOCATION, NOTIFICATIONS, ALARM_SOUND, BATTERY -> true;
    };
  }

  public boolean isMet(Context context) {
    if (!isApplicable(context)) {
      return true;
    }
    return switch (this) {
      case NEARBY_DEVICES, LOCATION, BACKGROUND_LOCATION -> hasPermissions(context);
      case BLUETOOTH -> {
        BluetoothAdapter adapter = context.getSystemService(BluetoothManager.class).getAdapter();
        yield adapter != null && adapter.isEnabled();
      }
      case DEVICE_NAME -> AndroidBleRadio.hasGenericName(context);
      case BATTERY_SAVER -> Api28.hasLocationWithScreenOff(context);
      case GPS ->
          context
              .getSystemService(LocationManager.class)
              .isProviderEnabled(LocationManager.GPS_PROVIDER);
      case NOTIFICATIONS -> hasPermissions(context) && canShowAlarms(context);
      case ALARM_SOUND -> canSoundAlarms(context);
      case BATTERY ->
          context
              .getSystemService(PowerManager.class)
              .isIgnoringBatteryOptimizations(context.getPackageName());
    };
  }

  private static boolean canShowAlarms(Context context) {
    NotificationManager notifications = context.getSystemService(NotificationManager.class);
    NotificationChannel channel = notifications.getNotificationChannel(Notifier.ALARMS_CHANNEL);
    return notifications.areNotificationsEnabled()
        && (channel == null || channel.getImportance() != NotificationManager.IMPORTANCE_NONE);
  }

  /** The volume also reads 0 while Do Not Disturb excludes alarms. */
  private static boolean canSoundAlarms(Context context) {
    return context.getSystemService(AudioManager.class).getStreamVolume(AudioManager.STREAM_ALARM)
            > 0
        && context.getSystemService(NotificationManager.class).getCurrentInterruptionFilter()
            != NotificationManager.INTERRUPTION_FILTER_NONE;
  }

  /** Returns the run-time permissions that meet the requirement. A system setting has none. */
  public List<String> getPermissions() {
    return switch (this) {
      case NEARBY_DEVICES ->
          List.of(
              permission.BLUETOOTH_SCAN,
              permission.BLUETOOTH_ADVERTISE,
              permission.BLUETOOTH_CONNECT);
      case LOCATION -> List.of(permission.ACCESS_FINE_LOCATION, permission.ACCESS_COARSE_LOCATION);
      case BACKGROUND_LOCATION -> List.of(permission.ACCESS_BACKGROUND_LOCATION);
      case NOTIFICATIONS ->
          Build.VERSION.SDK_INT >= Build.VERSION_CODES.TIRAMISU
              ? List.of(permission.POST_NOTIFICATIONS)
              : List.of();
      case BLUETOOTH, DEVICE_NAME, GPS, ALARM_SOUND, BATTERY, BATTERY_SAVER -> List.of();
    };
  }

  public boolean hasPermissions(Context context) {
    return getPermissions().stream()
        .allMatch(name -> context.checkSelfPermission(name) == PackageManager.PERMISSION_GRANTED);
  }

  /** Returns the system screen on which the owner can meet the requirement. */
  public Intent createSettingsIntent(Context context) {
    return switch (this) {
      case BLUETOOTH, DEVICE_NAME -> new Intent(Settings.ACTION_BLUETOOTH_SETTINGS);
      case BATTERY_SAVER -> new Intent(Settings.ACTION_BATTERY_SAVER_SETTINGS);
      case ALARM_SOUND -> new Intent(Settings.ACTION_SOUND_SETTINGS);
      case GPS -> new Intent(Settings.ACTION_LOCATION_SOURCE_SETTINGS);
      case BATTERY ->
          new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, getPackageUri(context));
      case NEARBY_DEVICES, LOCATION, BACKGROUND_LOCATION, NOTIFICATIONS ->
          createAppDetailsIntent(context);
    };
  }

  public static Intent createAppDetailsIntent(Context context) {
    return new Intent(Settings.ACTION_APPLICATION_DETAILS_SETTINGS, getPackageUri(context));
  }

  private static Uri getPackageUri(Context context) {
    return Uri.fromParts("package", context.getPackageName(), null);
  }
}
