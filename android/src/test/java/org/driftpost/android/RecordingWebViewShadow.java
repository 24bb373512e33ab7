package org.driftpost.android;

import android.webkit.ValueCallback;
import android.webkit.WebView;
import java.util.ArrayList;
import java.util.List;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowWebView;

/** Robolectric runs no JavaScript, and its own shadow keeps only the last script. */
@Implements(WebView.class)
public class RecordingWebViewShadow extends ShadowWebView {
  public final List<String> scripts = new ArrayList<>();

  @Implementation
  @Override
  protected void evaluateJavascript(String script, ValueCallback<String> callback) {
    scripts.add(script);
  }
}
