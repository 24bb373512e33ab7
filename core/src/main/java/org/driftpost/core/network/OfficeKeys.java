package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toList;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.crypto.X25519;
import org.jspecify.annotations.Nullable;

/** The offices that a network file lists. A revoked one stays listed for ever. */
public record OfficeKeys(List<OfficeEntry> offices) {
  /** The name is in each card's QR code. */
  public static final int MAX_NAME_BYTES = 64;

  /**
   * One office.
   *
   * @param publicKey the static key of its node
   * @param theftSeconds of a revoked one, the earliest time at which a thief can have had it
   */
  public record OfficeEntry(String name, byte[] publicKey, boolean isRevoked, long theftSeconds) {
    public OfficeEntry(String name, byte[] publicKey, boolean isRevoked) {
      this(name, publicKey, isRevoked, 0);
    }
  }

  public @Nullable OfficeEntry find(byte[] publicKey) {
    return offices.stream()
        .filter(office -> Arrays.equals(office.publicKey(), publicKey))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns a copy with {@code office} in place of the entry of its key. A revoked entry gives way
   * only to an earlier theft.
   */
  OfficeKeys put(OfficeEntry office) {
    OfficeEntry previous = find(office.publicKey());
    if (previous != null
        && previous.isRevoked()
        && !(office.isRevoked() && office.theftSeconds() < previous.theftSeconds())) {
      return this;
    }
    List<OfficeEntry> changed = new ArrayList<>(offices);
    changed.remove(previous);
    changed.add(office);
    return new OfficeKeys(changed);
  }

  /** Returns a copy in which each office that {@code other} revokes is revoked too. */
  OfficeKeys addRevocations(OfficeKeys other) {
    OfficeKeys merged = this;
    for (OfficeEntry office : other.offices) {
      merged = office.isRevoked() ? merged.put(office) : merged;
    }
    return merged;
  }

  List<Integer> listRevokedNumbers() {
    return offices.stream()
        .filter(OfficeEntry::isRevoked)
        .map(office -> RevocationNumbers.deriveForOffice(office.publicKey()))
        .collect(toList());
  }

  void encode(Sections sections) {
    FieldWriter writer = new FieldWriter();
    for (OfficeEntry office : offices) {
      writer.writeLengthPrefixed(office.name().getBytes(UTF_8)).writeBytes(office.publicKey());
      writer.writeUnsigned(office.isRevoked() ? 1 : 0);
    }
    sections.put(Sections.OFFICES, writer);
    FieldWriter thefts = new FieldWriter();
    for (OfficeEntry office : offices) {
      if (office.theftSeconds() != 0) {
        thefts.writeBytes(office.publicKey()).writeUnsigned(office.theftSeconds());
      }
    }
    sections.put(Sections.OFFICE_THEFTS, thefts);
  }

  static OfficeKeys decode(Sections sections) {
    Map<ByteBuffer, Long> theftSecondsByKey = new HashMap<>();
    for (FieldReader reader = sections.open(Sections.OFFICE_THEFTS); reader.hasRemaining(); ) {
      theftSecondsByKey.put(ByteBuffer.wrap(reader.readBytes(X25519.KEY_BYTES)), reader.readLong());
    }
    return new OfficeKeys(
        sections
            .open(Sections.OFFICES)
            .readAll(
                reader -> {
                  String name = new String(reader.readLengthPrefixed(), UTF_8);
                  byte[] key = reader.readBytes(X25519.KEY_BYTES);
                  return new OfficeEntry(
                      name,
                      key,
                      reader.readUnsigned("revocation flag", 1) == 1,
                      theftSecondsByKey.getOrDefault(ByteBuffer.wrap(key), 0L));
                }));
  }
}
