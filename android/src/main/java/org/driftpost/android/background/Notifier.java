package org.driftpost.android.background;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.android.AppContext;
import org.driftpost.android.AppSettings.Flag;
import org.driftpost.android.R;
import org.driftpost.android.node.PhoneNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.PageBridge.Response;

/**
 * Posts the notifications. Running it updates those for messages, alarms and updates. Thread-safe.
 */
public final class Notifier implements Runnable {
  static final int SERVICE_ID = 1;
  static final int MESSAGES_ID = 2;
  static final int STOPPED_ID = 3;
  static final int ALARM_ID = 4;
  static final int ACKNOWLEDGED_ID = 5;
  static final int UPDATE_ID = 6;
  static final int UNREACHABLE_ID = 7;

  private static final String SERVICE_CHANNEL = "service";
  private static final String MESSAGES_CHANNEL = "messages";
  public static final String ALARMS_CHANNEL = "open_alarms";

  /** An upgraded phone has it. Its sound cannot be removed, and would play beside the ringer. */
  private static final String OBSOLETE_ALARMS_CHANNEL = "alarms";

  private final Context context;
  private final AppContext app;
  private final NotificationManager notifications;
  private final AlarmRinger ringer;

  // These are used only on the controller's thread.
  private int lastUnreadCount;
  private boolean hadUnreachableRecipient;
  private List<String> openAlarmIds = List.of();
  private Map<String, Integer> acknowledgedCountsById = Map.of();

  Notifier(Context context, AppContext app) {
    this.context = context;
    this.app = app;
    notifications = context.getSystemService(NotificationManager.class);
    ringer = new AlarmRinger(context);
  }

  Notification createServiceNotification() {
    NotificationChannel service =
        new NotificationChannel(
            SERVICE_CHANNEL, getText(R.string.service_channel), NotificationManager.IMPORTANCE_LOW);
    service.setShowBadge(false);
    notifications.createNotificationChannel(service);
    notifications.createNotificationChannel(
        new NotificationChannel(
            MESSAGES_CHANNEL,
            getText(R.string.messages_channel),
            NotificationManager.IMPORTANCE_HIGH));
    notifications.createNotificationChannel(createAlarmChannel());
    notifications.deleteNotificationChannel(OBSOLETE_ALARMS_CHANNEL);
    return createBuilder(SERVICE_CHANNEL)
        .setContentTitle(getText(R.string.service_running))
        .setVisibility(Notification.VISIBILITY_SECRET)
        .setOngoing(true)
        .build();
  }

  /** It is silent, since {@link AlarmRinger} sounds. */
  private NotificationChannel createAlarmChannel() {
    NotificationChannel channel =
        new NotificationChannel(
            ALARMS_CHANNEL, getText(R.string.alarms_channel), NotificationManager.IMPORTANCE_HIGH);
    channel.setSound(null, null);
    return channel;
  }

  /** Asks the owner to open the app, which starts the service. */
  void notifyStopped() {
    notifications.notify(
        STOPPED_ID,
        createBuilder(MESSAGES_CHANNEL).setContentTitle(getText(R.string.service_stopped)).build());
  }

  /** Removes the notification of unread messages, after a change of what it may show. */
  public static synchronized void cancelMessages(Context context) {
    context.getSystemService(NotificationManager.class).cancel(MESSAGES_ID);
  }

  void cancelStopped() {
    notifications.cancel(STOPPED_ID);
  }

  @Override
  public void run() {
    app.controller.submitAndLogFailure(this::updateNotification);
    app.controller.submitAndLogFailure(this::updateAlarms);
    app.controller.submitAndLogFailure(this::offerUpdate);
  }

  /** Without the service, no acknowledgment would end the sound. */
  void close() {
    ringer.close();
  }

  /** Returns whether an update is ready. */
  private boolean offerUpdate(PhoneNode node) throws IOException {
    if (app.updater.examineRelease(node)) {
      notifications.notify(
          UPDATE_ID,
          createBuilder(MESSAGES_CHANNEL)
              .setContentTitle(getText(R.string.update_ready))
              .setAutoCancel(true)
              .build());
    } else if (!app.updater.isReady()) {
      notifications.cancel(UPDATE_ID);
    }
    return app.updater.isReady();
  }

  /** Returns whether the node has answered. */
  private boolean updateAlarms(PhoneNode node) throws IOException {
    Response response = node.handleRequest("GET", "/v1/alarms", "{}");
    if (response.statusCode() != 200) {
      return false;
    }
    JsonNode alarms = Json.getMapper().readTree(response.body());
    updateOpenAlarms(alarms.path("received").findValuesAsText("id"));
    updateRecipientWarning(
        alarms.path("recipients").findValuesAsText("reachable").contains("false"));
    Map<String, Integer> countsById = new HashMap<>();
    for (JsonNode alarm : alarms.path("sent")) {
      String id = alarm.path("first_id").asText();
      int count = alarm.path("acknowledged_count").asInt();
      countsById.put(id, count);
      if (count > acknowledgedCountsById.getOrDefault(id, count)) {
        notifications.notify(
            ACKNOWLEDGED_ID,
            createBuilder(MESSAGES_CHANNEL)
                .setContentTitle(getText(R.string.alarm_acknowledged))
                .setAutoCancel(true)
                .build());
      }
    }
    acknowledgedCountsById = countsById;
    return true;
  }

  /** The owner may not open the chat before the emergency. */
  private void updateRecipientWarning(boolean hasUnreachableRecipient) {
    if (!hasUnreachableRecipient) {
      notifications.cancel(UNREACHABLE_ID);
    } else if (!hadUnreachableRecipient) {
      notifications.notify(
          UNREACHABLE_ID,
          createBuilder(MESSAGES_CHANNEL)
              .setContentTitle(getText(R.string.alarm_recipient_unreachable))
              .setAutoCancel(true)
              .build());
    }
    hadUnreachableRecipient = hasUnreachableRecipient;
  }

  private void updateOpenAlarms(List<String> ids) {
    if (ids.isEmpty()) {
      ringer.stop();
      notifications.cancel(ALARM_ID);
    } else {
      if (!openAlarmIds.containsAll(ids)
          || Arrays.stream(notifications.getActiveNotifications())
              .noneMatch(shown -> shown.getId() == ALARM_ID)) {
        notifications.notify(ALARM_ID, createAlarmNotification());
      }
      ringer.start();
    }
    openAlarmIds = ids;
  }

  /** From Android 14 an ongoing notification can be dismissed, so that runs this again. */
  private Notification createAlarmNotification() {
    Intent service = new Intent(context, NodeService.class);
    return createBuilder(ALARMS_CHANNEL)
        .setContentTitle(getText(R.string.alarm_received))
        .setCategory(Notification.CATEGORY_ALARM)
        .setVisibility(Notification.VISIBILITY_PUBLIC)
        .setOngoing(true)
        .setDeleteIntent(
            PendingIntent.getForegroundService(context, 0, service, PendingIntent.FLAG_IMMUTABLE))
        .build();
  }

  private int updateNotification(PhoneNode node) throws IOException {
    JsonNode unread =
        Json.getMapper().readTree(node.handleRequest("GET", "/v1/unread", "{}").body());
    int unreadCount = unread.path("unread_count").asInt(lastUnreadCount);
    // After a fall, the notification could show the text of a message that is now deleted.
    if (unreadCount < lastUnreadCount) {
      notifications.cancel(MESSAGES_ID);
    } else if (unreadCount > lastUnreadCount && !app.chatVisible) {
      // Or a text could be posted just after cancelMessages, under the previous settings.
      synchronized (Notifier.class) {
        notifications.notify(MESSAGES_ID, createMessageNotification(unread.path("newest")));
      }
    }
    lastUnreadCount = unreadCount;
    return unreadCount;
  }

  private Notification createMessageNotification(JsonNode newest) {
    Notification.Builder builder =
        createBuilder(MESSAGES_CHANNEL)
            .setContentTitle(getText(R.string.new_message))
            .setCategory(Notification.CATEGORY_MESSAGE)
            .setVisibility(Notification.VISIBILITY_PRIVATE)
            .setAutoCancel(true);
    if (app.settings.isSet(Flag.NOTIFICATION_TEXT) && !app.settings.isSet(Flag.LOCK)) {
      builder
          .setContentTitle(newest.path("from").asText())
          .setContentText(newest.path("text").asText());
    }
    return builder.build();
  }

  private Notification.Builder createBuilder(String channel) {
    Intent intent = context.getPackageManager().getLaunchIntentForPackage(context.getPackageName());
    return new Notification.Builder(context, channel)
        .setSmallIcon(R.drawable.envelope)
        .setLocalOnly(true)
        .setContentIntent(
            PendingIntent.getActivity(context, 0, intent, PendingIntent.FLAG_IMMUTABLE));
  }

  private String getText(int stringId) {
    return app.settings.localizeContext(context).getString(stringId);
  }
}
