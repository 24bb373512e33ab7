package org.driftpost.android.background;

import android.bluetooth.le.AdvertisingSet;
import android.bluetooth.le.AdvertisingSetCallback;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.BluetoothLeAdvertiser;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds out whether the controller has several advertising instances, by starting two that are
 * empty. Android itself confirms it only from five. Thread-safe.
 */
final class AdvertisingProbe {
  private static final int SET_COUNT = 2;

  /** Another app may hold an instance, so one failure is not conclusive. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final Runnable successListener;
  private int attemptCount;
  private volatile boolean succeeded;

  AdvertisingProbe(Runnable successListener) {
    this.successListener = successListener;
  }

  boolean hasSucceeded() {
    return succeeded;
  }

  /** Starts an attempt, unless all are used up. */
  synchronized void startAttempt(BluetoothLeAdvertiser advertiser) {
    if (attemptCount == MAX_ATTEMPT_COUNT) {
      return;
    }
    attemptCount++;
    new Attempt(advertiser).startNextSet();
  }

  private final class Attempt {
    private final BluetoothLeAdvertiser advertiser;
    private final List<AdvertisingSetCallback> callbacks = new ArrayList<>();

    Attempt(BluetoothLeAdvertiser advertiser) {
      this.advertiser = advertiser;
    }

    void startNextSet() {
      AdvertisingSetCallback callback =
          new AdvertisingSetCallback() {
            @Override
            public void onAdvertisingSetStarted(AdvertisingSet set, int txPower, int status) {
              handleResult(status == ADVERTISE_SUCCESS);
            }
          };
      callbacks.add(callback);
      AdvertisingSetParameters parameters =
          new AdvertisingSetParameters.Builder()
              .setLegacyMode(true)
              .setInterval(AdvertisingSetParameters.INTERVAL_HIGH)
              .setTxPowerLevel(AdvertisingSetParameters.TX_POWER_MIN)
              .build();
      advertiser.startAdvertisingSet(parameters, null, null, null, null, 0, 0, callback);
    }

    private void handleResult(boolean started) {
      try {
        if (started && callbacks.size() < SET_COUNT) {
          startNextSet();
          return;
        }
        callbacks.forEach(advertiser::stopAdvertisingSet);
      } catch (SecurityException | IllegalStateException e) {
        // Bluetooth has just been switched off, which has stopped the sets.
        return;
      }
      if (started) {
        succeeded = true;
        successListener.run();
      }
    }
  }
}
