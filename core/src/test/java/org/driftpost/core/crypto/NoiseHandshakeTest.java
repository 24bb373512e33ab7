package org.driftpost.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.southernstorm.noise.protocol.CipherStatePair;
import com.southernstorm.noise.protocol.HandshakeState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.driftpost.core.crypto.NoiseHandshake.Pattern;
import org.driftpost.core.platform.RandomSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NoiseHandshakeTest {
  private static final Path VECTORS = Path.of("../../shared/noise-vectors.json");
  private static final byte[] EMPTY = {};

  private final RandomSource random = new Random(1)::nextLong;

  /** The transcripts are from {@code scripts/create-noise-vectors}. */
  @ParameterizedTest
  @EnumSource(Pattern.class)
  void matchesTheTranscriptOfDissononce(Pattern pattern) throws IOException {
    assertMatchesVector(pattern, Path.of("src/test/resources/dissononce-vectors.json"));
  }

  /** The selection of public vectors has none for IXpsk0. */
  @ParameterizedTest
  @EnumSource(names = {"NN", "NN_PSK0", "IK", "IK_PSK1", "IK_PSK2"})
  void matchesTheCacophonyVector(Pattern pattern) throws IOException {
    assumeTrue(Files.exists(VECTORS), VECTORS + " is absent");
    assertMatchesVector(pattern, VECTORS);
  }

  private static void assertMatchesVector(Pattern pattern, Path vectorFile) throws IOException {
    JsonNode vector =
        new ObjectMapper()
            .readTree(vectorFile.toFile())
            .get("vectors")
            .valueStream()
            .filter(node -> node.get("protocol_name").asText().equals(pattern.getProtocolName()))
            .findFirst()
            .orElseThrow();
    NoiseHandshake[] sides = {
      createSide(pattern, vector, true), createSide(pattern, vector, false)
    };
    for (int i = 0; i < vector.get("messages").size(); i++) {
      byte[] payload = parseHex(vector.at("/messages/" + i + "/payload"));
      byte[] expected = parseHex(vector.at("/messages/" + i + "/ciphertext"));
      NoiseHandshake sender = sides[i % 2];
      NoiseHandshake receiver = sides[1 - i % 2];
      if (i < 2) {
        assertThat(sender.writeMessage(payload)).isEqualTo(expected);
        assertThat(receiver.readMessage(expected)).isEqualTo(payload);
      } else {
        int nonce = i / 2 - 1;
        assertThat(ChaChaPoly.seal(sender.splitKeys()[0], nonce, EMPTY, payload, payload.length))
            .isEqualTo(expected);
        assertThat(receiver.splitKeys()[1]).isEqualTo(sender.splitKeys()[0]);
      }
    }
    assertThat(sides[0].getHandshakeHash()).isEqualTo(parseHex(vector.get("handshake_hash")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completesIkWithNoiseJava(boolean initiator) throws Exception {
    byte[] localKey = random.nextBytes(32);
    byte[] peerKey = random.nextBytes(32);
    HandshakeState peer =
        new HandshakeState(
            Pattern.IK.getProtocolName(),
            initiator ? HandshakeState.RESPONDER : HandshakeState.INITIATOR);
    peer.getLocalKeyPair().setPrivateKey(peerKey, 0);
    if (!initiator) {
      peer.getRemotePublicKey().setPublicKey(X25519.generatePublicKey(localKey), 0);
    }
    peer.start();
    byte[] peerPublicKey = X25519.generatePublicKey(peerKey);
    NoiseHandshake local =
        new NoiseHandshake(
            Pattern.IK,
            initiator,
            EMPTY,
            random.nextBytes(32),
            localKey,
            initiator ? peerPublicKey : null,
            null);
    byte[] payload = random.nextBytes(20);
    byte[] buffer = new byte[200];
    for (boolean localWrites : new boolean[] {initiator, !initiator}) {
      if (localWrites) {
        byte[] message = local.writeMessage(payload);
        int length = peer.readMessage(message, 0, message.length, buffer, 0);
        assertThat(Arrays.copyOf(buffer, length)).isEqualTo(payload);
      } else {
        int length = peer.writeMessage(buffer, 0, payload, 0, payload.length);
        assertThat(local.readMessage(Arrays.copyOf(buffer, length))).isEqualTo(payload);
      }
    }
    CipherStatePair ciphers = peer.split();
    int length = ciphers.getSender().encryptWithAd(null, payload, 0, buffer, 0, payload.length);
    assertThat(ChaChaPoly.open(local.splitKeys()[1], 0, EMPTY, buffer, 0, length))
        .isEqualTo(payload);
    assertThat(local.getHandshakeHash()).isEqualTo(peer.getHandshakeHash());
    assertThat(local.getRemoteStaticKey()).isEqualTo(peerPublicKey);
  }

  @Test
  void readsTheAuthenticMessageAfterDamagedOnes() {
    byte[] responderKey = random.nextBytes(32);
    byte[] secret = random.nextBytes(32);
    byte[] message =
        new NoiseHandshake(
                Pattern.IK_PSK1,
                true,
                EMPTY,
                random.nextBytes(32),
                random.nextBytes(32),
                X25519.generatePublicKey(responderKey),
                secret)
            .writeMessage(EMPTY);
    NoiseHandshake responder =
        new NoiseHandshake(
            Pattern.IK_PSK1, false, EMPTY, random.nextBytes(32), responderKey, null, secret);
    for (int i = 0; i < message.length; i++) {
      byte[] damaged = message.clone();
      damaged[i] ^= 1;
      assertThat(responder.readMessage(damaged)).isNull();
      assertThat(responder.readMessage(Arrays.copyOf(message, i))).isNull();
    }
    assertThat(responder.readMessage(new byte[message.length])).isNull();
    assertThat(responder.readMessage(message)).isEmpty();
  }

  private static NoiseHandshake createSide(Pattern pattern, JsonNode vector, boolean initiator) {
    String prefix = initiator ? "/init_" : "/resp_";
    return new NoiseHandshake(
        pattern,
        initiator,
        parseHex(vector.at(prefix + "prologue")),
        parseHex(vector.at(prefix + "ephemeral")),
        parseHex(vector.at(prefix + "static")),
        parseHex(vector.at(prefix + "remote_static")),
        parseHex(vector.at(prefix + "psks/0")));
  }

  private static byte[] parseHex(JsonNode node) {
    return node.isMissingNode() ? null : HexFormat.of().parseHex(node.asText());
  }
}
