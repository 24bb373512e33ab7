package org.driftpost.host.api;

import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file of the chat page, or openapi.json. None holds anything private. */
public record WebResource(String contentType, InputStream content) {
  /** The headers of every response: the page loads nothing from elsewhere, and is never framed. */
  public static final Map<String, String> HEADERS =
      Map.of(
          "Cache-Control", "no-store",
          "X-Content-Type-Options", "nosniff",
          "Content-Security-Policy",
              "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none';"
                  + " frame-ancestors 'none'");

  private static final Pattern PATH = Pattern.compile("(?:/[\\w-]{1,64}){1,4}\\.([a-z]+)");
  private static final Map<String, String> TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "json", "application/json",
          "svg", "image/svg+xml");

  /** Opens the file at the URL path {@code path}, or returns null. The caller closes it. */
  public static @Nullable WebResource open(String path) {
    Matcher matcher = PATH.matcher(path.equals("/") ? "/index.html" : path);
    String type = matcher.matches() ? TYPES_BY_EXTENSION.get(matcher.group(1)) : null;
    if (type == null) {
      return null;
    }
    InputStream content =
        WebResource.class.getResourceAsStream("/org/driftpost/host/web" + matcher.group());
    return content == null ? null : new WebResource(type, content);
  }
}
