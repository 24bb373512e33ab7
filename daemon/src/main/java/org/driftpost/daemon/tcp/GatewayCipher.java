package org.driftpost.daemon.tcp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.util.Arrays;

/**
 * AES-256-GCM for one direction of one connection. It proves the gateway key; forward secrecy comes
 * from the link protocol inside.
 */
final class GatewayCipher {
  static final int TAG_BYTES = 16;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private long counter;

  GatewayCipher(byte[] gatewayKey, byte[] senderNonce, byte[] receiverNonce, boolean senderDialed) {
    String label = "driftpost/1/gateway/" + (senderDialed ? "dialer" : "listener");
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(
        new HKDFParameters(
            gatewayKey, Arrays.concatenate(senderNonce, receiverNonce), label.getBytes(US_ASCII)));
    byte[] keyBytes = new byte[KEY_BYTES];
    generator.generateBytes(keyBytes, 0, KEY_BYTES);
    key = new SecretKeySpec(keyBytes, "AES");
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM lacks AES/GCM", e);
    }
  }

  byte[] encrypt(byte[] frame, int length) throws IOException {
    return applyCipher(Cipher.ENCRYPT_MODE, frame, length);
  }

  /** Throws unless {@code sealed} is the peer's next frame. */
  byte[] decrypt(byte[] sealed) throws IOException {
    return applyCipher(Cipher.DECRYPT_MODE, sealed, sealed.length);
  }

  private byte[] applyCipher(int mode, byte[] input, int length) throws IOException {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(0).putLong(counter++).array();
    try {
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      return cipher.doFinal(input, 0, length);
    } catch (GeneralSecurityException e) {
      throw new GatewayConnection.AuthenticationException();
    }
  }
}
