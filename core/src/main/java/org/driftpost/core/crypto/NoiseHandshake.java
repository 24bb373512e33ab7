package org.driftpost.core.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * One side of a two-message Noise handshake (revision 34, section 5.3) over 25519, ChaChaPoly and
 * SHA256. It is a function of its arguments, so a persisted initiator resumes by writing the same
 * message 1 again. Never write two different payloads with one ephemeral key. Not thread-safe.
 */
public final class NoiseHandshake {
  private enum Token {
    E,
    S,
    EE,
    ES,
    SE,
    SS,
    PSK
  }

  /** The supported handshake patterns. */
  public enum Pattern {
    NN("NN", "E", "E EE"),
    NN_PSK0("NNpsk0", "PSK E", "E EE"),
    IK("IK", "E ES S SS", "E EE SE"),
    IK_PSK1("IKpsk1", "E ES S SS PSK", "E EE SE"),
    IK_PSK2("IKpsk2", "E ES S SS", "E EE SE PSK");

    private final String protocolName;

    @SuppressWarnings("ImmutableEnumChecker") // Private, and never modified after construction.
    private final List<List<Token>> messages = new ArrayList<>();

    Pattern(String name, String... messagePatterns) {
      protocolName = "Noise_" + name + "_25519_ChaChaPoly_SHA256";
      for (String messagePattern : messagePatterns) {
        List<Token> tokens = new ArrayList<>();
        for (String token : messagePattern.split(" ", -1)) {
          tokens.add(Token.valueOf(token));
        }
        messages.add(tokens);
      }
    }

    public String getProtocolName() {
      return protocolName;
    }
  }

  private final Pattern pattern;
  private final boolean initiator;
  private final byte[] ephemeralPrivateKey;
  private final byte @Nullable [] staticPrivateKey;
  private final byte @Nullable [] presharedKey;
  private byte @Nullable [] remoteEphemeralKey;
  private byte @Nullable [] remoteStaticKey;
  private SymmetricState state;
  private int messageIndex;

  /**
   * Starts a handshake.
   *
   * @param staticPrivateKey for the IK patterns; otherwise null
   * @param remoteStaticKey the responder's public key, for an IK initiator; otherwise null
   * @param presharedKey 32 bytes, for the psk patterns; otherwise null
   */
  public NoiseHandshake(
      Pattern pattern,
      boolean initiator,
      byte[] prologue,
      byte[] ephemeralPrivateKey,
      byte @Nullable [] staticPrivateKey,
      byte @Nullable [] remoteStaticKey,
      byte @Nullable [] presharedKey) {
    if (pattern.protocolName.contains("psk") != (presharedKey != null)) {
      throw new IllegalArgumentException("presharedKey does not match pattern " + pattern);
    }
    this.pattern = pattern;
    this.initiator = initiator;
    this.ephemeralPrivateKey = ephemeralPrivateKey;
    this.staticPrivateKey = staticPrivateKey;
    this.remoteStaticKey = remoteStaticKey;
    this.presharedKey = presharedKey;
    state = new SymmetricState(pattern.protocolName.getBytes(US_ASCII));
    state.mixHash(prologue);
    if (pattern.messages.get(0).contains(Token.ES)) {
      state.mixHash(initiator ? getRemoteStaticKey() : generateStaticPublicKey());
    }
  }

  /**
   * Returns this side's message.
   *
   * @throws MalformedDataException if a key of the peer has low order
   */
  public byte[] writeMessage(byte[] payload) {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    for (Token token : getTokens(true)) {
      if (token == Token.E) {
        byte[] publicKey = X25519.generatePublicKey(ephemeralPrivateKey);
        mixEphemeralKey(publicKey);
        append(message, publicKey);
      } else if (token == Token.S) {
        append(message, state.encryptAndHash(generateStaticPublicKey()));
      } else {
        mixSecret(token);
      }
    }
    append(message, state.encryptAndHash(payload));
    messageIndex++;
    return message.toByteArray();
  }

  /**
   * Returns the payload of the peer's message, or null if the message is not authentic. After null
   * the handshake is unchanged, and can read another message.
   */
  public byte @Nullable [] readMessage(byte[] message) {
    SymmetricState savedState = new SymmetricState(state);
    byte[] savedStaticKey = remoteStaticKey;
    ByteBuffer input = ByteBuffer.wrap(message);
    try {
      for (Token token : getTokens(false)) {
        if (token == Token.E) {
          remoteEphemeralKey = readBytes(input, X25519.KEY_BYTES);
          mixEphemeralKey(remoteEphemeralKey);
        } else if (token == Token.S) {
          remoteStaticKey =
              state.decryptAndHash(readBytes(input, X25519.KEY_BYTES + ChaChaPoly.TAG_BYTES));
        } else {
          mixSecret(token);
        }
      }
      byte[] payload = state.decryptAndHash(readBytes(input, input.remaining()));
      messageIndex++;
      return payload;
    } catch (MalformedDataException e) {
      state = savedState;
      remoteStaticKey = savedStaticKey;
      return null;
    }
  }

  /** Returns the hash of the handshake so far. It is not a secret. */
  public byte[] getHandshakeHash() {
    return state.getHash();
  }

  public byte[] getRemoteStaticKey() {
    return requireKey("remoteStaticKey", remoteStaticKey).clone();
  }

  /**
   * Returns two transport keys: the one that this side sends with, then the one it receives with.
   */
  public byte[][] splitKeys() {
    if (messageIndex < pattern.messages.size()) {
      throw new IllegalStateException("the handshake is incomplete at message " + messageIndex);
    }
    byte[][] keys = state.splitKeys();
    return initiator ? keys : new byte[][] {keys[1], keys[0]};
  }

  private List<Token> getTokens(boolean writing) {
    if (messageIndex != (writing == initiator ? 0 : 1)) {
      throw new IllegalStateException(
          "cannot " + (writing ? "write" : "read") + " at messageIndex " + messageIndex);
    }
    return pattern.messages.get(messageIndex);
  }

  private void mixEphemeralKey(byte[] publicKey) {
    state.mixHash(publicKey);
    if (presharedKey != null) {
      state.mixKey(publicKey);
    }
  }

  private void mixSecret(Token token) {
    if (token == Token.PSK) {
      state.mixKeyAndHash(requireKey("presharedKey", presharedKey));
      return;
    }
    // The first letter of a token names the initiator's key, the second the responder's.
    boolean localIsStatic = token == Token.SS || token == (initiator ? Token.SE : Token.ES);
    boolean remoteIsStatic = token == Token.SS || token == (initiator ? Token.ES : Token.SE);
    state.mixKey(
        X25519.agree(
            requireKey("the private key", localIsStatic ? staticPrivateKey : ephemeralPrivateKey),
            requireKey("the remote key", remoteIsStatic ? remoteStaticKey : remoteEphemeralKey)));
  }

  private byte[] generateStaticPublicKey() {
    return X25519.generatePublicKey(requireKey("staticPrivateKey", staticPrivateKey));
  }

  private byte[] requireKey(String name, byte @Nullable [] key) {
    if (key == null) {
      throw new IllegalStateException(name + " is missing for pattern " + pattern);
    }
    Keys.checkLength(name, key);
    return key;
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    if (input.remaining() < length) {
      throw new MalformedDataException("the handshake message is truncated");
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private static void append(ByteArrayOutputStream output, byte[] bytes) {
    output.write(bytes, 0, bytes.length);
  }
}
