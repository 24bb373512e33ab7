package org.driftpost.core.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Base64;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkFile;

/**
 * Everything with which a node joins a network: the network file, and the keys and home position of
 * a village, a courier or a relay. Secret and immutable.
 */
public final class EnrollmentCode {
  public static final String PREFIX = "driftpost-enrollment:";

  /** Exceeds the text of any code. */
  public static final int MAX_TEXT_LENGTH = 2 * NetworkFile.MAX_BYTES;

  private static final int CHECKSUM_BYTES = 8;

  final Enrollment enrollment;
  private final NetworkFile network;

  EnrollmentCode(Enrollment enrollment, NetworkFile network) {
    this.enrollment = enrollment;
    this.network = network;
  }

  /**
   * Parses the result of {@link #toText}. White space, and text before the prefix, are ignored.
   *
   * @throws MalformedDataException if {@code text} is another kind of text, damaged or truncated
   */
  public static EnrollmentCode parse(String text) {
    int prefixIndex = text.indexOf(PREFIX);
    if (prefixIndex < 0) {
      throw new MalformedDataException("not an enrollment code: it lacks '" + PREFIX + "'");
    }
    String payload = text.substring(prefixIndex + PREFIX.length()).replaceAll("\\s", "");
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(payload.getBytes(US_ASCII));
    } catch (IllegalArgumentException e) {
      throw createDamageError();
    }
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - CHECKSUM_BYTES));
    if (!Arrays.equals(bytes, appendChecksum(body))) {
      throw createDamageError();
    }
    FieldReader reader = new FieldReader("enrollment code", body);
    byte[] secrets = reader.readLengthPrefixed();
    return new EnrollmentCode(
        Enrollment.decode(secrets, 0, secrets.length),
        NetworkFile.decode(reader.readLengthPrefixed()));
  }

  /** Returns the code as one line of ASCII. */
  public String toText() {
    byte[] body =
        new FieldWriter()
            .writeLengthPrefixed(enrollment.encode())
            .writeLengthPrefixed(network.encode())
            .toByteArray();
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(appendChecksum(body));
  }

  public NetworkFile getNetwork() {
    return network;
  }

  public Position getHomePosition() {
    return enrollment.home();
  }

  /** Returns the role of the node that the code is for. A courier has the role of a phone. */
  public Role getRole() {
    return enrollment.kind() == KeyHolder.Kind.RELAY ? Role.RELAY : Role.PHONE;
  }

  private static byte[] appendChecksum(byte[] body) {
    return Arrays.copyOf(
        org.bouncycastle.util.Arrays.concatenate(body, Sha256.hash(body)),
        body.length + CHECKSUM_BYTES);
  }

  private static MalformedDataException createDamageError() {
    return new MalformedDataException("the enrollment code is damaged or truncated");
  }
}
