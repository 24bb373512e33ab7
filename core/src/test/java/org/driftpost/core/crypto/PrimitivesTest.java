package org.driftpost.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.conscrypt.Conscrypt;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrimitivesTest {
  private final RandomSource random = new Random(1)::nextLong;
  private final byte[] key = random.nextBytes(32);

  @AfterEach
  void restoreDefaultProvider() {
    Backend.useProvider(null);
  }

  @Test
  void conscryptGivesTheResultsOfBouncyCastle() {
    assumeTrue(Conscrypt.isAvailable(), "Conscrypt has no native library for this platform");
    List<byte[]> expected = checkPrimitives();
    Backend.useProvider(Conscrypt.newProvider());
    assertThat(checkPrimitives()).containsExactlyElementsOf(expected);
    assertThat(X25519.agreeWithBackend(key, key)).as("no silent fallback").isNotNull();
  }

  private List<byte[]> checkPrimitives() {
    RandomSource inputs = new Random(2)::nextLong;
    List<byte[]> results = new ArrayList<>();
    for (int length = 0; length < 300; length += 13) {
      byte[] header = inputs.nextBytes(length % 20);
      byte[] plaintext = inputs.nextBytes(length);
      byte[] sealed = Siv.seal(key, header, plaintext);
      assertThat(sealed).hasSize(length + 16).isEqualTo(Siv.seal(key, header, plaintext));
      assertThat(Siv.open(key, key, sealed)).isNull();
      assertThat(Siv.open(key, header, Arrays.copyOf(sealed, length + 15))).isNull();
      assertThat(Siv.open(key, header, sealed)).isEqualTo(plaintext);
      byte[] frame = ChaChaPoly.seal(key, length, header, plaintext, length);
      assertThat(ChaChaPoly.seal(key, length, header, plaintext, length)).isEqualTo(frame);
      assertThat(ChaChaPoly.open(key, length + 1, header, frame, 0, frame.length)).isNull();
      assertThat(ChaChaPoly.open(key, length, header, frame, 0, frame.length)).isEqualTo(plaintext);
      results.addAll(List.of(sealed, frame, X25519.agree(key, inputs.nextBytes(32))));
    }
    for (byte coordinate = 0; coordinate < 2; coordinate++) {
      byte[] lowOrderPoint = Arrays.copyOf(new byte[] {coordinate}, 32);
      assertThatThrownBy(() -> X25519.agree(key, lowOrderPoint))
          .isInstanceOf(MalformedDataException.class);
    }
    return results;
  }

  @Test
  void refusesAProviderWithoutTheAlgorithms() {
    assertThatThrownBy(() -> Backend.useProvider(Security.getProvider("SUN")))
        .hasMessageContaining("provider SUN lacks");
  }

  @Test
  void signatureCoversMessageAndKey() {
    byte[] message = random.nextBytes(50);
    byte[] signature = Ed25519.sign(key, message);
    byte[] publicKey = Ed25519.generatePublicKey(key);
    assertThat(Ed25519.verify(publicKey, message, signature)).isTrue();
    assertThat(Ed25519.verify(publicKey, key, signature)).isFalse();
    assertThat(Ed25519.verify(key, message, signature)).isFalse();
    assertThat(Ed25519.verify(publicKey, message, key)).isFalse();
  }

  @Test
  void derivationSeparatesLabelAndContextParts() {
    assertThat(
            List.of(
                    Kdf.derive(key, "ab"),
                    Kdf.derive(key, "a", new byte[] {'b'}),
                    Kdf.derive(key, "a", new byte[] {'b'}, new byte[0]),
                    Kdf.derive(key, "a", new byte[0], new byte[] {'b'}))
                .stream()
                .map(Arrays::toString))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void addressPrfIsTruncatedAesInBatchesAndSingly(boolean nativeBatches) {
    assumeTrue(!nativeBatches || Conscrypt.isAvailable());
    Provider provider = nativeBatches ? Conscrypt.newProvider() : Security.getProvider("SunJCE");
    AddressPrf.useBulkProvider(provider);
    AddressPrf.useKeyLoadingProvider(provider);
    // AES-128 maps the zero block under the zero key to 66e94bd4ef8a2c3b884cfa59ca342b2e.
    AddressPrf zeroKeyPrf = new AddressPrf(new byte[16]);
    AddressPrf prf = new AddressPrf(key);
    long[] inputs = new Random(1).longs(700).toArray();
    long[] outputs = new long[700];
    prf.apply(inputs, 3, 697, outputs, 1);
    long[] mappedOnce = Arrays.copyOfRange(inputs, 3, 700);
    prf.applyOnce(mappedOnce);
    assertThat(mappedOnce).isEqualTo(Arrays.copyOfRange(outputs, 1, 698));
    for (int i = 0; i < 697; i++) {
      assertThat(zeroKeyPrf.apply(0)).isEqualTo(Long.reverseBytes(0x66e94bd4ef8a2c3bL));
      assertThat(outputs[1 + i]).isEqualTo(prf.apply(inputs[3 + i]));
    }
  }
}
