package org.driftpost.core.channel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * What an initiator needs to reach a responder: the content of a {@code driftpost:} URI.
 *
 * @param networkId identifies the inviter's network; 0 in version 1, which does not state it
 */
public record Invitation(byte[] staticKey, byte[] secret, int zone, int firstEpoch, int networkId) {
  public static final int ENCODED_BYTES = 1 + 2 * Fields.KEY_BYTES + 2 + 2 + 4;

  /** The {@link #firstEpoch} of an invitation whose secret derives from the two static keys. */
  public static final int PERMANENT = 0xffff;

  private static final String SCHEME = "driftpost:";
  private static final int VERSION = 2;
  private static final int CHECKSUM_BYTES = 4;
  private static final Pattern IGNORED = Pattern.compile("[\\s\\p{Z}\\p{Cf}\\p{Cc}\\p{Mn}]");

  /** The Base64 that may follow the scheme. It leaves room for later versions. */
  private static final Pattern CANDIDATE =
      Pattern.compile("(?i)" + SCHEME + "(?=([a-z0-9_-]{0,256}))");

  /** The first line of a URI, unlike a word after the product's name. */
  private static final Pattern URI_START = Pattern.compile("(?i)" + SCHEME + "([a-z0-9_-]{20,})");

  private static final int MAX_CANDIDATE_COUNT = 32;

  public static int computeNetworkId(NetworkFile network) {
    return (int)
            (Fields.hash64(Kdf.derive(network.getSignerKey(), "driftpost network id"))
                >>> Integer.SIZE)
        | 1;
  }

  /** Returns the chain that carries handshake message 1. */
  public KeyChain createKeyChain() {
    return firstEpoch == PERMANENT
        ? KeyChain.createPermanent(secret, "driftpost invitation")
        : KeyChain.createRatcheted(secret, "driftpost invitation", firstEpoch);
  }

  /** Returns the chain on which the inviter reports that the invitation is used. */
  public static KeyChain createRejectionChain(byte[] secret) {
    return KeyChain.createPermanent(secret, "driftpost rejection");
  }

  /** Returns the chain on which the holder that has used the invitation states its static key. */
  public static KeyChain createHolderKeyChain(byte[] secret) {
    return KeyChain.createPermanent(secret, "driftpost holder key");
  }

  /** Returns false if {@code staticKey} has low order or a wrong length. */
  public static boolean isValidKey(byte[] staticKey) {
    try {
      X25519.agree(new byte[Fields.KEY_BYTES], staticKey);
      return true;
    } catch (MalformedDataException invalidKey) {
      return false;
    }
  }

  public void encode(ByteBuffer output) {
    output.put((byte) VERSION).put(staticKey).put(secret);
    output.putShort((short) zone).putShort((short) firstEpoch).putInt(networkId);
  }

  static Invitation decode(ByteBuffer input) {
    int version = Fields.getUnsignedByte(input);
    if (version < 1 || version > VERSION) {
      throw createRefusal(
          "the invitation has version " + version + ", but this program reads up to " + VERSION);
    }
    return new Invitation(
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        Fields.getUnsignedShort(input),
        version == 1 ? 0 : input.getInt());
  }

  public String toUri() {
    return toUri(new byte[0]);
  }

  /** An invitation with a {@code suffix} is an office's card. */
  public String toUri(byte[] suffix) {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_BYTES + suffix.length + CHECKSUM_BYTES);
    encode(output);
    output.put(suffix);
    output.putInt(computeChecksum(output.array(), output.position()));
    return SCHEME + Base64.getUrlEncoder().withoutPadding().encodeToString(output.array());
  }

  /**
   * Parses the one URI in {@code text}. People paste it with words around it, and other apps add
   * white space and invisible characters, so only its checksum tells where it ends.
   */
  public static Invitation parse(String text) {
    try {
      return decode(extractContent(text));
    } catch (BufferUnderflowException e) {
      throw createRefusal("the invitation is incomplete");
    }
  }

  /** Returns the suffix of the URI in {@code text}, which is empty unless it is a card. */
  public static byte[] parseSuffix(String text) {
    ByteBuffer content = extractContent(text);
    return Arrays.copyOfRange(
        content.array(), Math.min(ENCODED_BYTES, content.limit()), content.limit());
  }

  private static ByteBuffer extractContent(String text) {
    Matcher candidate = CANDIDATE.matcher(IGNORED.matcher(text).replaceAll(""));
    Set<String> uris = new HashSet<>();
    int candidateCount = 0;
    for (; candidate.find() && candidateCount <= MAX_CANDIDATE_COUNT; candidateCount++) {
      String uri = findValidPrefix(candidate.group(1));
      if (uri != null) {
        uris.add(uri);
      }
    }
    if (uris.isEmpty()) {
      throw createRefusal(
          candidateCount == 0
              ? "an invitation must start with '" + SCHEME + "'"
              : "the invitation is incomplete or mistyped: its checksum is wrong");
    }
    String uri = uris.iterator().next();
    boolean hasOthers = uris.size() > 1 || candidateCount > MAX_CANDIDATE_COUNT;
    // The damaged one may be the one that was meant.
    for (Matcher start = URI_START.matcher(text); start.find(); ) {
      hasOthers |= !uri.startsWith(start.group(1)) && !start.group(1).startsWith(uri);
    }
    if (hasOthers) {
      throw createRefusal("the text holds several invitations; give only one");
    }
    byte[] bytes = Base64.getUrlDecoder().decode(uri);
    return ByteBuffer.wrap(bytes, 0, bytes.length - CHECKSUM_BYTES);
  }

  /** Returns the prefix of {@code base64} that ends with its own checksum, or null. */
  private static @Nullable String findValidPrefix(String base64) {
    for (int length = 1; ; length++) {
      int letterCount = ((length + CHECKSUM_BYTES) * Byte.SIZE + 5) / 6;
      if (letterCount > base64.length()) {
        return null;
      }
      String prefix = base64.substring(0, letterCount);
      byte[] bytes = Base64.getUrlDecoder().decode(prefix);
      if (Pack.bigEndianToInt(bytes, length) == computeChecksum(bytes, length)) {
        return prefix;
      }
    }
  }

  public static RefusedException createRefusal(String message) {
    return new RefusedException("invitation_invalid", message);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return (int) (Sha256.hash64(bytes, 0, length) >>> Integer.SIZE);
  }
}
