package org.driftpost.android.ui;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import android.app.Activity;
import android.content.Intent;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.driftpost.android.ApkProvider;
import org.driftpost.android.R;
import org.driftpost.android.Requirement;
import org.driftpost.android.background.PositionTracker;
import org.driftpost.android.ui.PageView.PageRequest;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.jspecify.annotations.Nullable;

/** The page's requests under /app/, which need Android (docs/android.md). Main thread only. */
final class AppRoutes {
  static final String PREFIX = "/app/";

  private static final String BACKUP_FILE_NAME = "driftpost.backup";

  /** Fixed, because a result may reach a new instance of the activity. */
  private static final int SCAN_REQUEST_CODE = 1;

  private static final int BACKUP_REQUEST_CODE = 2;

  private final BaseActivity activity;
  private final Map<Integer, CompletableFuture<@Nullable Intent>> pendingResults = new HashMap<>();

  AppRoutes(BaseActivity activity) {
    this.activity = activity;
  }

  CompletableFuture<JsonNode> execute(PageRequest request) throws IOException {
    JsonNode parameters = Json.getMapper().readTree(request.parametersJson());
    switch (request.method() + " " + request.path()) {
      case "GET /app/status" -> {
        return completedFuture(describeStatus());
      }
      case "POST /app/scan" -> {
        return startForResult(
            new Intent(activity, ScanActivity.class),
            SCAN_REQUEST_CODE,
            data -> completedFuture(Json.createObject().put("text", ScanActivity.getText(data))));
      }
      case "POST /app/backup" -> {
        String passphrase = getText(parameters, "passphrase");
        return startForResult(
            PickedFiles.createSaveIntent(BACKUP_FILE_NAME),
            BACKUP_REQUEST_CODE,
            data -> saveBackup(getDocument(data), passphrase));
      }
      case "POST /app/locate" -> {
        return locatePhone();
      }
      case "POST /app/share" -> shareText(getText(parameters, "text"));
      case "POST /app/settings" -> activity.openScreen(SettingsActivity.class);
      case "POST /app/update" -> installUpdate();
      case "POST /app/wipe" -> activity.app.wipeApp(activity);
      case "PUT /app/language" ->
          activity.app.settings.setLanguage(getText(parameters, "language"));
      default -> throw new ApiError(404, "not_found", "no route " + request.path());
    }
    return completedFuture(Json.createObject());
  }

  void handleActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    CompletableFuture<@Nullable Intent> result = pendingResults.remove(requestCode);
    Intent picked = resultCode == Activity.RESULT_OK ? data : null;
    if (result != null) {
      result.complete(picked);
    } else if (requestCode == BACKUP_REQUEST_CODE && picked != null) {
      // The passphrase ended with the previous instance of the activity.
      getDocument(picked).deleteIfEmpty();
      activity.showToast(R.string.backup_not_saved);
    }
  }

  private JsonNode describeStatus() {
    ObjectNode status = Json.createObject();
    ArrayNode warnings = status.putArray("warnings");
    if (activity.app.updater.isReady()) {
      warnings.addObject().put("code", "update_ready");
    }
    Requirement.listWarningCodes(activity, activity.app.settings)
        .forEach(code -> warnings.addObject().put("code", code));
    return status;
  }

  private CompletableFuture<JsonNode> startForResult(
      Intent intent, int requestCode, Function<Intent, CompletableFuture<JsonNode>> resultHandler) {
    CompletableFuture<@Nullable Intent> result = new CompletableFuture<>();
    // A second tap finds the first screen still open.
    if (pendingResults.putIfAbsent(requestCode, result) != null) {
      result.complete(null);
    } else if (!activity.tryStartForResult(intent, requestCode)) {
      handleActivityResult(requestCode, Activity.RESULT_CANCELED, null);
    }
    return result.thenCompose(
        data ->
            data == null
                ? completedFuture(Json.createObject().put("cancelled", true))
                : resultHandler.apply(data));
  }

  private CompletableFuture<JsonNode> saveBackup(BackupDocument document, String passphrase) {
    return activity
        .app
        .controller
        .<JsonNode>submit(
            node -> {
              try {
                ByteArrayOutputStream content = new ByteArrayOutputStream();
                node.writeBackup(content, passphrase);
                document.saveContent(content.toByteArray());
              } catch (IOException e) {
                throw ApiError.convertBackupFailure(e);
              } catch (OutOfMemoryError e) {
                throw new RefusedException("backup_too_large", "the backup exceeds the heap");
              }
              return Json.createObject();
            })
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                document.deleteIfEmpty();
              }
            });
  }

  private BackupDocument getDocument(Intent data) {
    return new BackupDocument(activity, requireNonNull(data.getData()));
  }

  private CompletableFuture<JsonNode> locatePhone() {
    PositionTracker tracker = activity.app.positionTracker;
    return (tracker == null ? completedFuture(false) : tracker.requestFix())
        .thenApply(
            fixed -> {
              if (!fixed) {
                throw new RefusedException("location_unavailable", "no satellite fix");
              }
              return Json.createObject();
            });
  }

  private void installUpdate() {
    if (!activity.app.updater.isReady()) {
      throw new RefusedException("no_release", "no update is ready");
    }
    activity.startActivity(ApkProvider.createInstallIntent(activity));
  }

  private void shareText(String text) {
    Intent intent =
        new Intent(Intent.ACTION_SEND).setType("text/plain").putExtra(Intent.EXTRA_TEXT, text);
    activity.startActivity(Intent.createChooser(intent, null));
  }

  private static String getText(JsonNode parameters, String name) {
    String text = parameters.path(name).asText();
    if (text.isEmpty()) {
      throw new MalformedDataException("parameter '" + name + "' is missing or empty");
    }
    return text;
  }
}
