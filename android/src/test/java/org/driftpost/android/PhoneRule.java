package org.driftpost.android;

import static org.robolectric.Shadows.shadowOf;

import android.Manifest.permission;
import android.app.Application;
import android.content.pm.PackageManager;
import android.location.Location;
import android.location.LocationManager;
import android.media.AudioManager;
import android.os.Looper;
import android.os.SystemClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.driftpost.host.ble.SimulatedAir;
import org.junit.rules.TemporaryFolder;
import org.robolectric.RuntimeEnvironment;

/** The phones of one test, in one village and on one simulated radio. */
public final class PhoneRule extends TemporaryFolder {
  private static final int STEPS_PER_SECOND = 1000 / SimulatedAir.STEP_MILLIS;

  public final SimulatedAir air = new SimulatedAir(1);
  private final List<InstalledApp> phones = new ArrayList<>();

  @Override
  protected void before() throws Throwable {
    super.before();
    FakeKeystore.install();
    getApplication()
        .getSystemService(AudioManager.class)
        .setStreamVolume(AudioManager.STREAM_ALARM, 1, 0);
    for (String feature :
        List.of(PackageManager.FEATURE_BLUETOOTH_LE, PackageManager.FEATURE_LOCATION_GPS)) {
      shadowOf(getApplication().getPackageManager()).setSystemFeature(feature, true);
    }
  }

  @Override
  protected void after() {
    phones.forEach(InstalledApp::killProcess);
    super.after();
  }

  public static Application getApplication() {
    return RuntimeEnvironment.getApplication();
  }

  /** Returns a phone on which the app is installed and has never run. */
  public InstalledApp addPhone(String name) throws IOException {
    InstalledApp phone = new InstalledApp(name, newFolder(name), air);
    phones.add(phone);
    return phone;
  }

  /** Returns a phone that has enrolled with the operator's code, and shows the chat page. */
  public InstalledApp addEnrolledPhone(String name) throws IOException {
    InstalledApp phone = addPhone(name);
    phone.getApp().controller.createNode(TestValley::createEnrollmentCode).join();
    phone.getApp().settings.setFlag(AppSettings.Flag.PERMISSIONS_SHOWN, true);
    phone.openChat();
    return phone;
  }

  public void grantLocation() {
    shadowOf(getApplication())
        .grantPermissions(permission.ACCESS_FINE_LOCATION, permission.ACCESS_COARSE_LOCATION);
  }

  /** Gives a fix to each phone whose satellite receiver is on. */
  public void reportLocation(double longitude) {
    Location location = new Location(LocationManager.GPS_PROVIDER);
    location.setLatitude(TestValley.LATITUDE);
    location.setLongitude(longitude);
    location.setAccuracy(10);
    location.setElapsedRealtimeNanos(SystemClock.elapsedRealtimeNanos());
    shadowOf(getApplication().getSystemService(LocationManager.class)).simulateLocation(location);
    shadowOf(Looper.getMainLooper()).idle();
  }

  /** Advances virtual time until {@code condition}, which is checked each second, is true. */
  public void runUntil(String description, int timeoutSeconds, BooleanSupplier condition) {
    for (int second = 0; !condition.getAsBoolean(); second++) {
      if (second == timeoutSeconds) {
        throw new AssertionError("not within " + timeoutSeconds + " s: " + description);
      }
      runFor(1);
    }
  }

  public void runFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int step = 0; step < STEPS_PER_SECOND; step++) {
        air.advanceStep();
        if (step == STEPS_PER_SECOND - 1 || air.hasConnections()) {
          phones.forEach(InstalledApp::awaitPoll);
        }
      }
      reportLocation(TestValley.HOME_LONGITUDE);
    }
  }
}
