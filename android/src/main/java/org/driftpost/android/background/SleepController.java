package org.driftpost.android.background;

import android.app.AlarmManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import android.os.Build;
import android.os.PowerManager;
import org.driftpost.android.compat.Api31;
import org.driftpost.host.loop.EventLoop;

/**
 * The event loop's timer stops while the CPU sleeps. This holds a wake lock while the loop has
 * work, and otherwise sets an alarm for its next deadline.
 */
final class SleepController {
  /** A deadline this near is cheaper to wait for than to set an alarm for. */
  private static final long MIN_SLEEP_MILLIS = 1000;

  /** Ends the wake lock if the loop hangs. A working loop renews it. */
  private static final long WAKE_LOCK_TIMEOUT_MILLIS = 60_000;

  private final EventLoop loop;
  private final PowerManager.WakeLock wakeLock;
  private final AlarmManager alarms;
  private final PendingIntent alarmIntent;
  private long renewalMillis = Long.MIN_VALUE;
  private long alarmMillis = Long.MIN_VALUE;

  SleepController(Context context, EventLoop loop) {
    this.loop = loop;
    wakeLock =
        context
            .getSystemService(PowerManager.class)
            .newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "driftpost:encounter");
    wakeLock.setReferenceCounted(false);
    alarms = context.getSystemService(AlarmManager.class);
    alarmIntent =
        PendingIntent.getBroadcast(
            context,
            0,
            new Intent(NodeService.ACTION_WAKE_UP).setPackage(context.getPackageName()),
            PendingIntent.FLAG_IMMUTABLE);
  }

  /** Wakes the loop, and keeps the CPU running until it has polled. Thread-safe. */
  void wakeUp() {
    if (!wakeLock.isHeld()) {
      wakeLock.acquire(WAKE_LOCK_TIMEOUT_MILLIS);
    }
    loop.wakeUp();
  }

  /** Call on the loop's thread, at the end of each poll. */
  void handlePollEnd(boolean busy, long deadlineMillis, long nowMillis) {
    if (busy || deadlineMillis <= nowMillis + MIN_SLEEP_MILLIS) {
      if (renewalMillis <= nowMillis || !wakeLock.isHeld()) {
        wakeLock.acquire(WAKE_LOCK_TIMEOUT_MILLIS);
        renewalMillis = nowMillis + WAKE_LOCK_TIMEOUT_MILLIS / 2;
      }
      return;
    }
    // An alarm that is too early only causes a spare poll.
    if (alarmMillis <= nowMillis || deadlineMillis < alarmMillis - MIN_SLEEP_MILLIS) {
      setAlarm(deadlineMillis);
    }
    wakeLock.release();
  }

  void stop() {
    alarms.cancel(alarmIntent);
    wakeLock.release();
  }

  /** From Android 12, exact alarms come with the exemption from battery optimization. */
  private void setAlarm(long millis) {
    alarmMillis = millis;
    if (Build.VERSION.SDK_INT < Build.VERSION_CODES.S || Api31.canScheduleExactAlarms(alarms)) {
      alarms.setExactAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, millis, alarmIntent);
    } else {
      alarms.setAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, millis, alarmIntent);
    }
  }
}
