package org.driftpost.android.ui;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import android.app.Activity;
import android.content.Intent;
import android.net.Uri;
import android.provider.DocumentsContract;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.driftpost.android.Requirement;
import org.driftpost.android.background.PositionTracker;
import org.driftpost.android.node.PhoneNode;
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

  private final BaseActivity activity;
  private final Map<Integer, CompletableFuture<@Nullable Intent>> pendingResults = new HashMap<>();
  private int nextRequestCode;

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
            data -> completedFuture(Json.createObject().put("text", ScanActivity.getText(data))));
      }
      case "POST /app/backup" -> {
        String passphrase = getText(parameters, "passphrase");
        return startForResult(
            PickedFiles.createSaveIntent(BACKUP_FILE_NAME),
            data -> activity.app.controller.submit(node -> saveBackup(node, data, passphrase)));
      }
      case "POST /app/locate" -> {
        return locatePhone();
      }
      case "POST /app/share" -> shareText(getText(parameters, "text"));
      case "POST /app/settings" -> activity.openScreen(SettingsActivity.class);
      case "POST /app/wipe" -> activity.app.wipeApp(activity);
      case "PUT /app/language" ->
          activity.app.settings.setLanguage(getText(parameters, "language"));
      default -> throw new ApiError(404, "not_found", "no route " + request.path());
    }
    return completedFuture(Json.createObject());
  }

  void handleActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    CompletableFuture<@Nullable Intent> result = pendingResults.remove(requestCode);
    if (result != null) {
      result.complete(resultCode == Activity.RESULT_OK ? data : null);
    }
  }

  private JsonNode describeStatus() {
    ObjectNode status = Json.createObject();
    ArrayNode warnings = status.putArray("warnings");
    Requirement.listWarningCodes(activity, activity.app.settings)
        .forEach(code -> warnings.addObject().put("code", code));
    return status;
  }

  private CompletableFuture<JsonNode> startForResult(
      Intent intent, Function<Intent, CompletableFuture<JsonNode>> resultHandler) {
    CompletableFuture<@Nullable Intent> result = new CompletableFuture<>();
    pendingResults.put(++nextRequestCode, result);
    if (!activity.tryStartForResult(intent, nextRequestCode)) {
      handleActivityResult(nextRequestCode, Activity.RESULT_CANCELED, null);
    }
    return result.thenCompose(
        data ->
            data == null
                ? completedFuture(Json.createObject().put("cancelled", true))
                : resultHandler.apply(data));
  }

  private JsonNode saveBackup(PhoneNode node, Intent data, String passphrase) throws IOException {
    Uri file = requireNonNull(data.getData());
    try (OutputStream output = activity.getContentResolver().openOutputStream(file)) {
      node.writeBackup(requireNonNull(output), passphrase);
    } catch (IOException | RuntimeException e) {
      // The picker has created the file, which would pass for a backup.
      DocumentsContract.deleteDocument(activity.getContentResolver(), file);
      throw e;
    }
    return Json.createObject();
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
