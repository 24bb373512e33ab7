package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class FileCipherTest {
  @Test
  void keystreamEqualsThePlatformsCtrModeAtAnyPosition() throws GeneralSecurityException {
    Random random = new Random(1);
    byte[] key = new byte[32];
    random.nextBytes(key);
    FileCipher cipher = new FileCipher(key);
    byte[] nonce = cipher.generateNonce();
    Cipher reference = Cipher.getInstance("AES/CTR/NoPadding");
    reference.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(key, "AES"),
        new IvParameterSpec(Arrays.copyOf(nonce, 16)));
    byte[] expected = reference.doFinal(new byte[100_000]);

    byte[] actual = new byte[expected.length];
    for (int position = 0, length; position < actual.length; position += length) {
      length =
          Math.min(
              random.nextInt(random.nextInt(20) == 0 ? 10_000 : 100), actual.length - position);
      cipher.applyKeystream(nonce, position, actual, position, length);
    }

    assertThat(actual).isEqualTo(expected);
  }
}
