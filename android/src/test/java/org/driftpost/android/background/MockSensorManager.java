package org.driftpost.android.background;

import static org.driftpost.android.PhoneRule.getApplication;

import android.hardware.Sensor;
import android.hardware.SensorManager;
import android.hardware.TriggerEventListener;
import java.util.concurrent.atomic.AtomicReference;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowSensor;
import org.robolectric.shadows.ShadowSensorManager;

/** Adds one-shot sensors, which Robolectric lacks. */
@Implements(SensorManager.class)
public final class MockSensorManager extends ShadowSensorManager {
  private final AtomicReference<TriggerEventListener> armedListener = new AtomicReference<>();

  static MockSensorManager getInstance() {
    return Shadow.extract(getApplication().getSystemService(SensorManager.class));
  }

  void addMotionSensor() {
    addSensor(ShadowSensor.newInstance(Sensor.TYPE_SIGNIFICANT_MOTION));
  }

  /** Fires the sensor if it is armed. */
  void triggerMotion() {
    TriggerEventListener listener = armedListener.getAndSet(null);
    if (listener != null) {
      listener.onTrigger(null);
    }
  }

  @Implementation
  public boolean requestTriggerSensor(TriggerEventListener listener, Sensor sensor) {
    armedListener.set(listener);
    return true;
  }

  @Implementation
  public boolean cancelTriggerSensor(TriggerEventListener listener, Sensor sensor) {
    return armedListener.getAndSet(null) != null;
  }
}
