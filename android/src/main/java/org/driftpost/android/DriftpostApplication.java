package org.driftpost.android;

import android.app.Application;
import android.os.SystemClock;
import org.driftpost.android.background.AndroidBleRadio;
import org.driftpost.android.node.KeystoreKeyWrapper;
import org.driftpost.core.platform.Clock;

/** Builds the {@link AppContext} from the phone's own clocks, Keystore and radio. */
public class DriftpostApplication extends Application {
  private AppContext appContext;

  @Override
  public void onCreate() {
    super.onCreate();
    appContext =
        new AppContext(
            this,
            new AndroidClock(),
            new KeystoreKeyWrapper("store-"),
            wakeUp -> AndroidBleRadio.isSupported(this) ? new AndroidBleRadio(this, wakeUp) : null);
  }

  AppContext getAppContext() {
    return appContext;
  }

  private static final class AndroidClock implements Clock {
    @Override
    public long getWallMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public long getMonotonicMillis() {
      return SystemClock.elapsedRealtime();
    }
  }
}
