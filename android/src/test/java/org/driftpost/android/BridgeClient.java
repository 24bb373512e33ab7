package org.driftpost.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.webkit.WebView;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.util.List;
import org.driftpost.android.ui.ChatActivity;
import org.driftpost.host.api.Json;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.util.ReflectionHelpers;
import org.robolectric.util.ReflectionHelpers.ClassParameter;

/** Makes the calls of the chat page's script, through the WebView's bridge. */
public final class BridgeClient {
  public record Reply(int statusCode, JsonNode body) {}

  public final ActivityController<ChatActivity> controller;
  private final InstalledApp phone;
  private int lastId;

  BridgeClient(InstalledApp phone, ActivityController<ChatActivity> controller) {
    this.phone = phone;
    this.controller = controller;
  }

  public WebView getWebView() {
    return Screens.listViews(controller.get(), WebView.class).get(0);
  }

  public List<String> getScripts() {
    return Shadow.<RecordingWebViewShadow>extract(getWebView()).scripts;
  }

  /** Returns the body of a request that must succeed. Parameters alternate name and value. */
  public JsonNode call(String method, String path, String... parameters) {
    Reply reply = getReply(sendRequest(method, path, parameters));
    assertThat(reply.statusCode()).as(reply.body().toString()).isEqualTo(200);
    return reply.body();
  }

  /** Returns the request's ID. */
  public int sendRequest(String method, String path, String... parameters) {
    ObjectNode object = Json.createObject();
    for (int i = 0; i < parameters.length; i += 2) {
      object.put(parameters[i], parameters[i + 1]);
    }
    ReflectionHelpers.callInstanceMethod(
        shadowOf(getWebView()).getJavascriptInterface("DriftpostBridge"),
        "sendRequest",
        ClassParameter.from(int.class, ++lastId),
        ClassParameter.from(String.class, method),
        ClassParameter.from(String.class, path),
        ClassParameter.from(String.class, object.toString()));
    phone.awaitIdle();
    return lastId;
  }

  public Reply getReply(int id) {
    phone.awaitIdle();
    String prefix = "driftpostHandleResponse(" + id + ",";
    String script =
        getScripts().stream().filter(text -> text.startsWith(prefix)).findAny().orElseThrow();
    String arguments = script.substring(prefix.length(), script.length() - 1);
    try {
      JsonNode array = Json.getMapper().readTree("[" + arguments + "]");
      return new Reply(array.get(0).asInt(), array.get(1));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
