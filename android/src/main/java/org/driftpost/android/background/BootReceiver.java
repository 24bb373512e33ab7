package org.driftpost.android.background;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Starts the service after a boot and after an update of the app. */
public final class BootReceiver extends BroadcastReceiver {
  @Override
  public void onReceive(Context context, Intent intent) {
    NodeService.startIfEnrolled(context);
  }
}
