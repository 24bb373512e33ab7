package org.driftpost.android.background;

import android.app.Notification;
import android.app.Service;
import android.bluetooth.BluetoothAdapter;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.content.pm.ServiceInfo;
import android.location.LocationManager;
import android.os.Build;
import android.os.Handler;
import android.os.IBinder;
import android.os.Looper;
import java.io.IOException;
import org.driftpost.android.AppContext;
import org.driftpost.android.compat.Api29;
import org.driftpost.android.node.PhoneNode;
import org.driftpost.host.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/** Keeps the process alive and the node's radios running while the screen is off. */
public final class NodeService extends Service {
  /** The broadcast of the alarm that {@link SleepController} sets. */
  static final String ACTION_WAKE_UP = "org.driftpost.android.WAKE_UP";

  private static final long OPEN_RETRY_MILLIS = 60_000;

  private final Handler retryHandler = new Handler(Looper.getMainLooper());
  private final BroadcastReceiver wakeUpReceiver =
      new BroadcastReceiver() {
        @Override
        public void onReceive(Context context, Intent intent) {
          wakeUpLoop(!ACTION_WAKE_UP.equals(intent.getAction()));
        }
      };

  private AppContext app;
  private Notifier notifier;
  private volatile boolean destroyed;

  /** Written on the node's thread. */
  private volatile @Nullable PhoneTransport transport;

  /** Starts the service if the phone is enrolled, or makes it reread permissions and settings. */
  public static void startIfEnrolled(Context context) {
    try {
      if (AppContext.get(context).controller.hasNode()) {
        context.startForegroundService(new Intent(context, NodeService.class));
      }
    } catch (IllegalStateException ignored) {
      // From Android 12, a screen that has just left the foreground may not. Its return will.
    }
  }

  @Override
  public void onCreate() {
    super.onCreate();
    app = AppContext.get(this);
    notifier = new Notifier(this, app);
    IntentFilter filter = new IntentFilter(ACTION_WAKE_UP);
    filter.addAction(BluetoothAdapter.ACTION_STATE_CHANGED);
    filter.addAction(LocationManager.PROVIDERS_CHANGED_ACTION);
    filter.addAction(Intent.ACTION_SCREEN_ON);
    // The Bluetooth process is another app, and a spurious broadcast only causes a poll.
    registerReceiver(wakeUpReceiver, filter, Context.RECEIVER_EXPORTED);
    app.controller.addChangeListener(notifier);
  }

  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    try {
      enterForeground(notifier.createServiceNotification());
    } catch (IllegalStateException e) {
      // From Android 12, a restart without the battery exemption may be refused. A tap is not.
      notifier.notifyStopped();
      stopSelf();
      return START_NOT_STICKY;
    }
    notifier.cancelStopped();
    wakeUpLoop(/* afterSettingsChange= */ true);
    attachTransport();
    return START_STICKY;
  }

  @Override
  public void onDestroy() {
    unregisterReceiver(wakeUpReceiver);
    app.controller.removeChangeListener(notifier);
    notifier.close();
    destroyed = true;
    app.controller.submitAndLogFailure(this::updateTransport);
    super.onDestroy();
  }

  @Override
  public @Nullable IBinder onBind(Intent intent) {
    return null;
  }

  private void enterForeground(Notification notification) {
    if (Build.VERSION.SDK_INT < Build.VERSION_CODES.Q) {
      startForeground(Notifier.SERVICE_ID, notification);
      return;
    }
    int type = ServiceInfo.FOREGROUND_SERVICE_TYPE_CONNECTED_DEVICE;
    try {
      int types = type | ServiceInfo.FOREGROUND_SERVICE_TYPE_LOCATION;
      Api29.startForeground(this, Notifier.SERVICE_ID, notification, types);
    } catch (SecurityException e) {
      // Without the location permission, the phone still carries and receives messages.
      Api29.startForeground(this, Notifier.SERVICE_ID, notification, type);
    }
  }

  private void wakeUpLoop(boolean afterSettingsChange) {
    PhoneTransport current = transport;
    if (current != null) {
      current.wakeUp(afterSettingsChange);
    }
  }

  /** Tries until the store opens: the Keystore can fail just after a boot, or the disk be full. */
  private void attachTransport() {
    if (!destroyed) {
      app.controller.submitAndLogFailure(this::updateTransport);
      notifier.run();
      retryHandler.removeCallbacksAndMessages(null);
      retryHandler.postDelayed(
          () -> {
            if (transport == null) {
              attachTransport();
            }
          },
          OPEN_RETRY_MILLIS);
    }
  }

  /** Adds or removes the transport, and returns whether the node has it. */
  private boolean updateTransport(PhoneNode node) throws IOException {
    EventLoop loop = node.getLoop();
    return loop.call(
        () -> {
          PhoneTransport current = transport;
          if (destroyed && current != null) {
            transport = null;
            loop.removeTransport(current);
          } else if (!destroyed && current == null) {
            current = new PhoneTransport(this, app, loop);
            loop.addTransport(current);
            transport = current;
          }
          return transport != null;
        });
  }
}
