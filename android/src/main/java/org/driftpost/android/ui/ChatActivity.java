package org.driftpost.android.ui;

import android.content.Intent;
import android.os.Bundle;
import android.view.ViewGroup;
import android.widget.ProgressBar;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.driftpost.android.AppSettings.Flag;
import org.driftpost.android.R;
import org.driftpost.android.background.AlarmSender;
import org.driftpost.android.background.NodeService;
import org.driftpost.android.ui.PageView.PageRequest;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.PageBridge.Response;
import org.jspecify.annotations.Nullable;

/** The launcher's entry, which shows the chat page once the phone is set up. */
public final class ChatActivity extends LockableActivity {
  private final AppRoutes appRoutes = new AppRoutes(this);
  private final Runnable changeListener = this::postChange;
  private @Nullable PageView page;

  @Override
  protected void onCreate(@Nullable Bundle state) {
    super.onCreate(state);
    if (!app.controller.hasNode()) {
      openScreen(SetupActivity.class);
      finish();
      return;
    }
    if (!app.settings.isSet(Flag.PERMISSIONS_SHOWN)) {
      app.settings.setFlag(Flag.PERMISSIONS_SHOWN, true);
      openScreen(PermissionsActivity.class);
    }
    app.controller.addChangeListener(changeListener);
    openNode();
  }

  @Override
  protected void onResume() {
    super.onResume();
    NodeService.startIfEnrolled(this);
    app.chatVisible = isContentShown();
    if (page != null && isContentShown()) {
      page.onResume();
      page.sendChange();
    }
  }

  @Override
  protected void onPause() {
    app.chatVisible = false;
    if (page != null) {
      page.onPause();
    }
    super.onPause();
  }

  @Override
  protected void onDestroy() {
    app.controller.removeChangeListener(changeListener);
    destroyPage();
    super.onDestroy();
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement needs Android 13.
  public void onBackPressed() {
    if (page != null && page.canGoBack()) {
      page.goBack();
    } else {
      moveTaskToBack(true);
    }
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    appRoutes.handleActivityResult(requestCode, resultCode, data);
  }

  private void openNode() {
    new ScreenLayout(this, R.string.please_wait).addView(new ProgressBar(this));
    awaitResult(
        app.controller.submit(node -> node),
        node -> showPage(),
        failure -> {
          app.controller.getLog().logBug(failure);
          showFailure(R.string.store_failed)
              .addButton(R.string.wipe_open, () -> openScreen(WipeActivity.class));
        });
  }

  private void showPage() {
    if (PageView.isOutdated(this)) {
      showFailure(R.string.webview_outdated);
      return;
    }
    PageView view = new PageView(this, this::handleRequest, this::handlePageCrash);
    page = view;
    setContentView(R.layout.page);
    this.<ViewGroup>findViewById(R.id.page_frame).addView(view);
    view.loadPage(app.settings.getLanguage());
    if (!isContentShown()) {
      view.onPause();
    }
  }

  private ScreenLayout showFailure(int textId) {
    ScreenLayout layout = new ScreenLayout(this, R.string.app_name);
    layout.addError(textId);
    layout.addButton(R.style.PrimaryButton, R.string.try_again, this::openNode);
    return layout;
  }

  private void handlePageCrash() {
    destroyPage();
    showFailure(R.string.page_stopped);
  }

  private void destroyPage() {
    if (page != null) {
      ((ViewGroup) page.getParent()).removeView(page);
      page.destroy();
      page = null;
    }
  }

  private void postChange() {
    runOnUiThread(
        () -> {
          if (page != null && isContentShown()) {
            page.sendChange();
          }
        });
  }

  private void handleRequest(PageRequest request) {
    PageView origin = page;
    Consumer<Response> responder =
        response -> {
          if (origin != null && origin.equals(page)) {
            origin.sendResponse(request.id(), response);
          }
        };
    try {
      awaitResult(
          executeRequest(request), responder, failure -> responder.accept(convertFailure(failure)));
    } catch (IOException | RuntimeException e) {
      responder.accept(convertFailure(e));
    }
  }

  private CompletableFuture<Response> executeRequest(PageRequest request) throws IOException {
    if (request.method().equals("POST") && request.path().equals(AppRoutes.PREFIX + "alarm")) {
      JsonNode body = Json.getMapper().readTree(request.parametersJson());
      String key = body.path("idempotency_key").textValue();
      return new AlarmSender(app, body.path("text").asText(), key).raiseAlarm();
    }
    if (request.path().startsWith(AppRoutes.PREFIX)) {
      return appRoutes.execute(request).thenApply(body -> new Response(200, body.toString()));
    }
    return app.controller.submit(
        node -> node.handleRequest(request.method(), request.path(), request.parametersJson()));
  }

  private static Response convertFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    ApiError error =
        ApiError.convertException(
            cause instanceof Exception exception ? exception : new IOException(cause));
    return new Response(error.getStatusCode(), error.toJson().toString());
  }
}
