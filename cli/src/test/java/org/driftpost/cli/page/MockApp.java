package org.driftpost.cli.page;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.host.api.ApiHost;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.PageBridge;
import org.junit.jupiter.api.Assertions;

/**
 * The Android app's side of the bridge. Requests under {@code /v1} go to a real {@link PageBridge},
 * and those under {@code /app} get the responses that a test has set.
 */
final class MockApp implements AutoCloseable {
  private static final String BRIDGE_SCRIPT =
      """
      window.bridgeRequests = [];
      window.DriftpostBridge = { sendRequest: (...request) => bridgeRequests.push(request) };
      """;

  private final TestPage page;
  private final TestPhone phone;
  private final Object scriptId;
  private final Map<String, String> responsesByPath =
      new HashMap<>(Map.of("/app/status", "{\"warnings\":[]}"));
  private final Map<String, String> parametersByPath = new HashMap<>();

  private record Host(Node node) implements ApiHost {
    @Override
    public Node getNode() {
      return node;
    }

    @Override
    public long getWallMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public boolean isStoreEncrypted() {
      return true;
    }

    @Override
    public long getUsableDiskBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean wasRestored() {
      return false;
    }
  }

  MockApp(TestPage page, TestPhone phone) {
    this.page = page;
    this.phone = phone;
    scriptId =
        page.getBrowser()
            .executeCdpCommand(
                "Page.addScriptToEvaluateOnNewDocument", Map.of("source", BRIDGE_SCRIPT))
            .get("identifier");
    page.setPollAction(this::answerRequests);
  }

  /** Loads the page's files from the daemon, without its login key. */
  void open(String queryAndFragment) {
    page.getBrowser()
        .get(phone.getCommands().run("chat").replaceAll("#.*", "index.html") + queryAndFragment);
  }

  void setResponse(String path, String json) {
    responsesByPath.put(path, json);
  }

  /** Waits for a request under {@code /app}, and returns its parameters as JSON. */
  String waitForRequest(String path) throws Exception {
    page.waitUntil("a request to " + path, () -> parametersByPath.containsKey(path));
    return parametersByPath.remove(path);
  }

  void publishChange() {
    page.runScript("driftpostHandleChange()");
  }

  private void answerRequests() throws IOException {
    for (Object element : (List<?>) page.runScript("return bridgeRequests.splice(0)")) {
      List<?> request = (List<?>) element;
      PageBridge.Response response =
          answerRequest((String) request.get(1), (String) request.get(2), (String) request.get(3));
      page.runScript(
          "driftpostHandleResponse(%s,%d,%s)"
              .formatted(request.get(0), response.statusCode(), response.body()));
    }
  }

  private PageBridge.Response answerRequest(String method, String path, String parameters)
      throws IOException {
    if (path.startsWith("/app/")) {
      parametersByPath.put(path, parameters);
      return new PageBridge.Response(200, responsesByPath.getOrDefault(path, "{}"));
    }
    return phone.call(
        node ->
            new PageBridge(new NodeApi(new Host(node)), Assertions::fail)
                .handleRequest(method, path, parameters));
  }

  @Override
  public void close() {
    page.setPollAction(() -> {});
    page.getBrowser()
        .executeCdpCommand(
            "Page.removeScriptToEvaluateOnNewDocument", Map.of("identifier", scriptId));
  }
}
