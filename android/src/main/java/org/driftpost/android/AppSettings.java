package org.driftpost.android;

import android.content.Context;
import android.content.SharedPreferences;
import android.content.res.Configuration;
import java.util.List;
import java.util.Locale;

/** The owner's choices for this phone. They are stored unencrypted, and hold nothing private. */
public final class AppSettings {
  /** Each is false until it is set. */
  public enum Flag {
    PERMISSIONS_SHOWN,
    LOCK,
    NOTIFICATION_TEXT,

    /**
     * Joins relays' access points, which is offered only before Android 10, as the only link. It is
     * off because Wi-Fi shows an address that lasts (journal/android-radios.md).
     */
    RELAY_WIFI,

    /**
     * Connects a gateway's phone to the hubs. It is off until the owner consents, since it uses
     * mobile data, and shows the phone's address (journal/gateway-hubs.md).
     */
    GATEWAY
  }

  /** The daily caps that a gateway's owner can choose. */
  public static final List<Integer> GATEWAY_MEGABYTES = List.of(5, 20, 100);

  /** A gateway passes on a release of up to an eighth of its cap, and the APK has about 2 MB. */
  private static final int DEFAULT_GATEWAY_MEGABYTES = 20;

  private static final String LANGUAGE = "LANGUAGE";
  private static final String GATEWAY_CAP = "GATEWAY_MEGABYTES";

  private final SharedPreferences preferences;

  AppSettings(Context context) {
    preferences = context.getSharedPreferences("settings", Context.MODE_PRIVATE);
  }

  public boolean isSet(Flag flag) {
    return preferences.getBoolean(flag.name(), false);
  }

  public void setFlag(Flag flag, boolean value) {
    preferences.edit().putBoolean(flag.name(), value).apply();
  }

  public int getGatewayMegabytes() {
    return preferences.getInt(GATEWAY_CAP, DEFAULT_GATEWAY_MEGABYTES);
  }

  public void setGatewayMegabytes(int megabytes) {
    preferences.edit().putInt(GATEWAY_CAP, megabytes).apply();
  }

  /** Returns the chosen language tag, or "" for the phone's own language. */
  public String getLanguage() {
    return preferences.getString(LANGUAGE, "");
  }

  public void setLanguage(String languageTag) {
    preferences.edit().putString(LANGUAGE, languageTag).apply();
  }

  /** Returns a context whose resources are in the chosen language. */
  public Context localizeContext(Context context) {
    if (getLanguage().isEmpty()) {
      return context;
    }
    Configuration override = new Configuration();
    override.setLocale(Locale.forLanguageTag(getLanguage()));
    return context.createConfigurationContext(override);
  }
}
