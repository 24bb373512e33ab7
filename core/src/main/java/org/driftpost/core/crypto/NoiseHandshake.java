package org.driftpost.core.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.List;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * One side of a two-message Noise handshake (revision 34, section 5.3) over 25519, ChaChaPoly and
 * SHA256. It is a function of its arguments, so a persisted initiator resumes by writing the same
 * message 1 again. Never write two different payloads with one ephemeral key. Not thread-safe.
 */
public final class NoiseHandshake {

  /** The supported handshake patterns, with the tokens of their two messages. */
  public enum Pattern {
    NN("NN", "e", "e ee"),
    NN_PSK0("NNpsk0", "psk e", "e ee"),
    IX_PSK0("IXpsk0", "psk e s", "e ee se s es"),
    IK("IK", "e es s ss", "e ee se"),
    IK_PSK1("IKpsk1", "e es s ss psk", "e ee se"),
    IK_PSK2("IKpsk2", "e es s ss", "e ee se psk");

    private final String protocolName;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<List<String>> messages;

    Pattern(String name, String first, String second) {
      protocolName = "Noise_" + name + "_25519_ChaChaPoly_SHA256";
      messages = List.of(List.of(first.split(" ")), List.of(second.split(" ")));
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
   * @param staticPrivateKey for the IK and IX patterns; otherwise null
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
    if (pattern.messages.get(0).contains("es")) {
      state.mixHash(initiator ? getRemoteStaticKey() : generateStaticPublicKey());
    }
  }

  /**
   * Returns this side's message.
   *
   * @throws MalformedDataException if a key of the peer has low order
   */
  public byte[] writeMessage(byte[] payload) {
    byte[] message = {};
    for (String token : getTokens(true)) {
      if (token.equals("e")) {
        byte[] publicKey = X25519.generatePublicKey(ephemeralPrivateKey);
        mixEphemeralKey(publicKey);
        message = Arrays.concatenate(message, publicKey);
      } else if (token.equals("s")) {
        message = Arrays.concatenate(message, state.encryptAndHash(generateStaticPublicKey()));
      } else {
        mixSecret(token);
      }
    }
    message = Arrays.concatenate(message, state.encryptAndHash(payload));
    messageIndex++;
    return message;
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
      for (String token : getTokens(false)) {
        if (token.equals("e")) {
          remoteEphemeralKey = readBytes(input, X25519.KEY_BYTES);
          mixEphemeralKey(remoteEphemeralKey);
        } else if (token.equals("s")) {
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

  /** Returns the two transport keys of this side: for sending, then for receiving. */
  public byte[][] splitKeys() {
    if (messageIndex < pattern.messages.size()) {
      throw new IllegalStateException("the handshake is incomplete at message " + messageIndex);
    }
    byte[][] keys = state.splitKeys();
    return initiator ? keys : new byte[][] {keys[1], keys[0]};
  }

  private List<String> getTokens(boolean writing) {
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

  private void mixSecret(String token) {
    if (token.equals("psk")) {
      state.mixKeyAndHash(requireKey("presharedKey", presharedKey));
      return;
    }
    // The first letter of a token names the initiator's key, the second the responder's.
    boolean localIsStatic = token.charAt(initiator ? 0 : 1) == 's';
    boolean remoteIsStatic = token.charAt(initiator ? 1 : 0) == 's';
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
}
