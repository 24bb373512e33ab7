package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Binds the port of the daemon's last run, because an open chat page reconnects only there. A file
 * records each move to a later port of the directory's sequence, so that no start moves back.
 */
final class StablePort {
  private static final String FILE_NAME = "api-port-index";
  private static final int MAX_ATTEMPT_COUNT = 100;

  private StablePort() {}

  static HttpServer bindServer(Path directory, String ownerToken, DaemonLog log)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    int lastIndex = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    for (int index = lastIndex; ; index++) {
      int port = ApiCredentials.derivePort(ownerToken, index);
      try {
        HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        if (index != lastIndex) {
          log.logWarning("the API's last port is in use; run 'driftpost chat' again");
          saveIndex(file, index, log);
        }
        return server;
      } catch (BindException e) {
        if (index == lastIndex + MAX_ATTEMPT_COUNT) {
          throw new IOException("cannot serve the API on loopback: " + e.getMessage(), e);
        }
      }
    }
  }

  private static void saveIndex(Path file, int index, DaemonLog log) {
    try {
      PrivateFiles.replaceFile(file, String.valueOf(index).getBytes(ISO_8859_1));
    } catch (IOException e) {
      // A full disk must not keep the daemon from starting.
      log.logWarning("cannot write " + file + ": " + e.getMessage());
    }
  }
}
