package org.driftpost.android.ui;

import android.content.Context;
import android.net.Uri;
import android.os.Handler;
import android.os.Looper;
import android.util.AndroidRuntimeException;
import android.view.inputmethod.EditorInfo;
import android.view.inputmethod.InputConnection;
import android.webkit.JavascriptInterface;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebResourceRequest;
import android.webkit.WebResourceResponse;
import android.webkit.WebSettings;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import java.io.ByteArrayInputStream;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.host.api.PageBridge.Response;
import org.driftpost.host.api.WebResource;

/** The chat page. Its files come from the APK and its requests are method calls: no socket. */
final class PageView extends WebView {
  /** The reserved top-level domain can never resolve. */
  private static final String HOST = "driftpost.invalid";

  /** The factory version of Android 9. */
  private static final int MIN_CHROMIUM_VERSION = 66;

  private static final Pattern CHROMIUM_VERSION = Pattern.compile("Chrome/([0-9]{1,6})");

  /** A call of the page, which awaits {@link #sendResponse} with the same {@code id}. */
  record PageRequest(int id, String method, String path, String parametersJson) {}

  /** The object that the page knows as DriftpostBridge. */
  public final class ScriptInterface {

    @JavascriptInterface
    public void sendRequest(int id, String method, String path, String parametersJson) {
      mainThread.post(() -> handler.accept(new PageRequest(id, method, path, parametersJson)));
    }
  }

  private final Handler mainThread = new Handler(Looper.getMainLooper());
  private final Consumer<PageRequest> handler;
  private final Runnable crashListener;

  /** Both callbacks run on the main thread. After {@code crashListener}, the view is unusable. */
  PageView(Context context, Consumer<PageRequest> handler, Runnable crashListener) {
    super(context);
    this.handler = handler;
    this.crashListener = crashListener;
    WebSettings settings = getSettings();
    settings.setJavaScriptEnabled(true);
    settings.setDomStorageEnabled(true);
    settings.setAllowFileAccess(false);
    settings.setAllowContentAccess(false);
    settings.setBlockNetworkLoads(true);
    setImportantForAutofill(IMPORTANT_FOR_AUTOFILL_NO_EXCLUDE_DESCENDANTS);
    setWebViewClient(new PageClient());
    addJavascriptInterface(new ScriptInterface(), "DriftpostBridge");
  }

  /** Returns whether the phone's WebView is missing or too old for the page. */
  static boolean isOutdated(Context context) {
    try {
      Matcher matcher = CHROMIUM_VERSION.matcher(WebSettings.getDefaultUserAgent(context));
      return matcher.find() && Integer.parseInt(matcher.group(1)) < MIN_CHROMIUM_VERSION;
    } catch (AndroidRuntimeException e) {
      return true;
    }
  }

  void loadPage(String languageTag) {
    String query = languageTag.isEmpty() ? "" : "?language=" + languageTag;
    loadUrl("https://" + HOST + "/index.html" + query);
  }

  void sendResponse(int id, Response response) {
    // JSON allows these two line separators in a string, and JavaScript before 2019 does not.
    String body = response.body().replace("\u2028", "\\u2028").replace("\u2029", "\\u2029");
    evaluateJavascript(
        "driftpostHandleResponse(" + id + "," + response.statusCode() + "," + body + ")", null);
  }

  void sendChange() {
    evaluateJavascript("window.driftpostHandleChange && driftpostHandleChange()", null);
  }

  /** Asks the keyboard not to keep the words of messages in its dictionary. */
  @Override
  public InputConnection onCreateInputConnection(EditorInfo editor) {
    InputConnection connection = super.onCreateInputConnection(editor);
    editor.imeOptions |= EditorInfo.IME_FLAG_NO_PERSONALIZED_LEARNING;
    return connection;
  }

  private final class PageClient extends WebViewClient {

    @Override
    public WebResourceResponse shouldInterceptRequest(WebView view, WebResourceRequest request) {
      Uri url = request.getUrl();
      WebResource resource = isOwnUrl(url) ? WebResource.open(String.valueOf(url.getPath())) : null;
      if (resource == null) {
        return new WebResourceResponse(
            "text/plain",
            "utf-8",
            404,
            "Not Found",
            WebResource.HEADERS,
            new ByteArrayInputStream(new byte[0]));
      }
      String mimeType = resource.contentType().replaceFirst(";.*", "");
      return new WebResourceResponse(
          mimeType, "utf-8", 200, "OK", WebResource.HEADERS, resource.content());
    }

    /** Any other page would have the bridge too. */
    @Override
    public boolean shouldOverrideUrlLoading(WebView view, WebResourceRequest request) {
      return !isOwnUrl(request.getUrl());
    }

    /** Returning false would end the process, and the service with it. */
    @Override
    public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
      crashListener.run();
      return true;
    }

    private static boolean isOwnUrl(Uri url) {
      return "https".equals(url.getScheme()) && HOST.equals(url.getAuthority());
    }
  }
}
