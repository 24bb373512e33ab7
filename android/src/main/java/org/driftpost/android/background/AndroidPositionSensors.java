package org.driftpost.android.background;

import android.content.Context;
import android.hardware.Sensor;
import android.hardware.SensorManager;
import android.hardware.TriggerEvent;
import android.hardware.TriggerEventListener;
import android.location.Location;
import android.location.LocationListener;
import android.location.LocationManager;
import android.os.Bundle;
import android.os.Looper;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.driftpost.android.Requirement;
import org.jspecify.annotations.Nullable;

/** Uses satellites only: Android's network provider would send nearby addresses to a server. */
final class AndroidPositionSensors extends TriggerEventListener
    implements PositionSensors, LocationListener {
  /** Well below the distance between two relays. */
  private static final float MAX_ERROR_METRES = 200;

  private final Context context;
  private final Runnable wakeUp;
  private final SensorManager sensors;
  private final LocationManager locations;
  private final @Nullable Sensor motionSensor;
  private final AtomicBoolean moved = new AtomicBoolean();
  private final AtomicReference<@Nullable Fix> fix = new AtomicReference<>();

  AndroidPositionSensors(Context context, Runnable wakeUp) {
    this.context = context;
    this.wakeUp = wakeUp;
    sensors = context.getSystemService(SensorManager.class);
    locations = context.getSystemService(LocationManager.class);
    motionSensor = sensors.getDefaultSensor(Sensor.TYPE_SIGNIFICANT_MOTION);
  }

  @Override
  public boolean watchMotion() {
    stopWatchingMotion();
    return motionSensor != null && sensors.requestTriggerSensor(this, motionSensor);
  }

  @Override
  public void stopWatchingMotion() {
    if (motionSensor != null) {
      sensors.cancelTriggerSensor(this, motionSensor);
    }
  }

  @Override
  public boolean pollMotion() {
    return moved.getAndSet(false);
  }

  @Override
  public boolean startReceiver() {
    if (!Requirement.LOCATION.isMet(context)
        || !locations.isProviderEnabled(LocationManager.GPS_PROVIDER)) {
      return false;
    }
    fix.set(null);
    locations.requestLocationUpdates(
        LocationManager.GPS_PROVIDER, 0, 0, this, Looper.getMainLooper());
    return true;
  }

  @Override
  public @Nullable Fix pollFix() {
    return fix.getAndSet(null);
  }

  @Override
  public void stopReceiver() {
    locations.removeUpdates(this);
  }

  @Override
  public void onTrigger(TriggerEvent event) {
    moved.set(true);
    wakeUp.run();
  }

  @Override
  public void onLocationChanged(Location location) {
    if (location.getAccuracy() <= MAX_ERROR_METRES) {
      fix.set(new Fix(location.getLatitude(), location.getLongitude()));
      wakeUp.run();
    }
  }

  // These three have no default implementation before Android 11.

  @Override
  public void onProviderEnabled(String provider) {}

  @Override
  public void onProviderDisabled(String provider) {}

  @Override
  @SuppressWarnings("deprecation")
  public void onStatusChanged(String provider, int status, Bundle extras) {}
}
