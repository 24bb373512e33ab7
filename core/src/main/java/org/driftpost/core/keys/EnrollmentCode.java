package org.driftpost.core.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * Everything with which a node joins a network: the network file, and the keys and home position of
 * a village, a courier or a relay. A one-time code instead holds a {@link Ticket} for these. Secret
 * and immutable.
 */
public final class EnrollmentCode {
  public static final String PREFIX = "driftpost-enrollment:";

  /** Exceeds the text of any code. */
  public static final int MAX_TEXT_LENGTH = 2 * NetworkFile.MAX_BYTES;

  private static final int CHECKSUM_BYTES = 8;

  private static final int FULL_CODE = 0;
  private static final int ONE_TIME_CODE = 1;

  /** Exactly one of {@code enrollment} and {@code ticket} is null. */
  final @Nullable Enrollment enrollment;

  final @Nullable Ticket ticket;
  private final NetworkFile network;

  EnrollmentCode(Enrollment enrollment, NetworkFile network) {
    this.enrollment = enrollment;
    this.network = network;
    ticket = null;
  }

  EnrollmentCode(Ticket ticket) {
    this.ticket = ticket;
    network = NetworkFile.getPlaceholder();
    enrollment = null;
  }

  /**
   * Parses the result of {@link #toText}. White space, invisible characters and text before the
   * prefix, are ignored.
   *
   * @throws MalformedDataException if {@code text} is another kind of text, damaged or truncated
   */
  public static EnrollmentCode parse(String text) {
    String compact = text.replaceAll("[\\s\\p{Z}\\p{Cf}]", "");
    int prefixIndex = compact.indexOf(PREFIX);
    if (prefixIndex < 0) {
      throw new MalformedDataException(
          "enrollment_invalid", "not an enrollment code: it lacks '" + PREFIX + "'");
    }
    String payload = compact.substring(prefixIndex + PREFIX.length());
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
    return decode(body);
  }

  /** Returns the code as one line of ASCII. */
  public String toText() {
    return PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(appendChecksum(encode()));
  }

  static EnrollmentCode decode(byte[] bytes) {
    FieldReader reader = new FieldReader("enrollment code", bytes);
    if (reader.readUnsigned("code type", ONE_TIME_CODE) == ONE_TIME_CODE) {
      return new EnrollmentCode(Ticket.decode(reader));
    }
    Enrollment enrollment = Enrollment.decode(reader.readLengthPrefixed());
    return new EnrollmentCode(enrollment, NetworkFile.decode(reader.readLengthPrefixed()));
  }

  byte[] encode() {
    FieldWriter writer = new FieldWriter();
    if (ticket != null) {
      ticket.encode(writer.writeUnsigned(ONE_TIME_CODE));
    } else if (enrollment != null) {
      writer.writeUnsigned(FULL_CODE).writeLengthPrefixed(enrollment.encode());
      writer.writeLengthPrefixed(network.encode());
    }
    return writer.toByteArray();
  }

  /** Returns whether the keys and the network file follow in an encounter with the issuer. */
  public boolean isOneTime() {
    return ticket != null;
  }

  /** Returns a one-time code's key in {@link EnrollmentStatus#issuedCodes}. */
  public long deriveOneTimeId() {
    return Objects.requireNonNull(ticket, "the code is not a one-time code").deriveId();
  }

  /** Returns the file with which to create a node: for a one-time code, the placeholder. */
  public NetworkFile getNetwork() {
    return network;
  }

  /** Returns the role of the node that the code is for. A courier has the role of a phone. */
  public boolean isForCourier() {
    return enrollment != null && enrollment.kind() == KeyHolder.Kind.COURIER;
  }

  public boolean isForHub() {
    return enrollment != null && enrollment.isHubIn(getNetwork());
  }

  public Role getRole() {
    return enrollment != null && enrollment.kind() == KeyHolder.Kind.RELAY
        ? Role.RELAY
        : Role.PHONE;
  }

  private static byte[] appendChecksum(byte[] body) {
    return Arrays.copyOf(
        org.bouncycastle.util.Arrays.concatenate(body, Sha256.hash(body)),
        body.length + CHECKSUM_BYTES);
  }

  private static MalformedDataException createDamageError() {
    return new MalformedDataException(
        "enrollment_invalid",
        "the enrollment code is damaged or truncated; copy or scan all of it again");
  }
}
