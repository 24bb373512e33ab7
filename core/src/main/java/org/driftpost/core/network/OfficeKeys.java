package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.crypto.X25519;
import org.jspecify.annotations.Nullable;

/** The offices that a network file lists. A revoked one stays listed for ever. */
public record OfficeKeys(List<OfficeEntry> offices) {
  /** The name is in each card's QR code. */
  public static final int MAX_NAME_BYTES = 64;

  /** {@code publicKey} is the static key of the office's node. */
  public record OfficeEntry(String name, byte[] publicKey, boolean isRevoked) {}

  public @Nullable OfficeEntry find(byte[] publicKey) {
    return offices.stream()
        .filter(office -> Arrays.equals(office.publicKey(), publicKey))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns a copy with {@code office} in place of the entry of its key, unless that is revoked.
   */
  OfficeKeys put(OfficeEntry office) {
    OfficeEntry previous = find(office.publicKey());
    if (previous != null && previous.isRevoked()) {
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
  }

  static OfficeKeys decode(Sections sections) {
    return new OfficeKeys(
        sections
            .open(Sections.OFFICES)
            .readAll(
                reader ->
                    new OfficeEntry(
                        new String(reader.readLengthPrefixed(), UTF_8),
                        reader.readBytes(X25519.KEY_BYTES),
                        reader.readUnsigned("revocation flag", 1) == 1)));
  }
}
