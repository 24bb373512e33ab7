package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Scope;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of one run of a daemon. All derive from the owner's token, so they need no state and
 * end with it. The page never sends its key: it sends a session token that ends with the run, and
 * only to a server that has proved that it knows the key. Thread-safe.
 */
public final class ApiCredentials {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int NONCE_BYTES = 32;
  // Below the ports that Linux gives to outgoing connections.
  private static final int FIRST_PORT = 20_000;
  private static final int PORT_COUNT = 12_000;

  private final String pageKey;
  private final String runNonce;
  private final Map<Scope, String> tokensByScope;

  ApiCredentials(String ownerToken, int port) {
    runNonce = HexFormat.of().formatHex(new SecureRandomSource().nextBytes(NONCE_BYTES));
    pageKey = derivePageKey(ownerToken, port);
    tokensByScope =
        Map.of(
            Scope.OWNER, ownerToken,
            Scope.PAGE, computeMac(pageKey, "driftpost session " + runNonce),
            Scope.METRICS, deriveMetricsToken(ownerToken));
  }

  /** The key depends on the port, so a process on an earlier port cannot forward a challenge. */
  public static String derivePageKey(String ownerToken, int port) {
    return computeMac(ownerToken, "driftpost page " + port);
  }

  public static String deriveMetricsToken(String ownerToken) {
    return computeMac(ownerToken, "driftpost metrics");
  }

  /** Returns the port at {@code index} of this data directory's sequence. */
  static int derivePort(String ownerToken, int index) {
    String mac = computeMac(ownerToken, "driftpost port " + index);
    return FIRST_PORT + HexFormat.fromHexDigits(mac, 0, 7) % PORT_COUNT;
  }

  /** Returns what {@code token} allows, or null if it is wrong. */
  @Nullable Scope findScope(String token) {
    for (var entry : tokensByScope.entrySet()) {
      if (MessageDigest.isEqual(entry.getValue().getBytes(UTF_8), token.getBytes(UTF_8))) {
        return entry.getKey();
      }
    }
    return null;
  }

  ObjectNode answerChallenge(String clientNonce) {
    if (!clientNonce.matches("[0-9a-f]{32,64}")) {
      throw new MalformedDataException("parameter 'nonce' must be 32 to 64 hexadecimal digits");
    }
    return Json.createObject()
        .put("run_nonce", runNonce)
        .put("proof", computeMac(pageKey, "driftpost server " + clientNonce + " " + runNonce));
  }

  private static String computeMac(String key, String message) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.getBytes(UTF_8), ALGORITHM));
      return HexFormat.of().formatHex(mac.doFinal(message.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform has " + ALGORITHM, e);
    }
  }
}
