package org.driftpost.core.text;

import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** A table that an operator has trained, as the network file holds it. Thread-safe. */
public final class NetworkTable {
  public static final int ID_BYTES = 3;

  /** No table has this ID. */
  public static final int NO_ID = 0;

  private final byte[] encoded;
  private final boolean isInFirstFile;
  private final int id;
  private @Nullable TextTable decoded;
  private boolean isUnreadable;

  public NetworkTable(byte[] encoded, boolean isInFirstFile) {
    this.encoded = encoded.clone();
    this.isInFirstFile = isInFirstFile;
    long hash = Sha256.hash64(encoded, 0, encoded.length);
    id = Math.max(NO_ID + 1, (int) (hash >>> (Long.SIZE - ID_BYTES * Byte.SIZE)));
  }

  public byte[] getEncoded() {
    return encoded.clone();
  }

  /** Returns whether the network was created with it, so that every member has it. */
  public boolean isInFirstFile() {
    return isInFirstFile;
  }

  /** Two copies of an operator's directory can add different tables, so the content names one. */
  public int getId() {
    return id;
  }

  /** Returns null if this release cannot read it. The rest of its file remains valid. */
  public synchronized @Nullable TextTable findTable() {
    if (decoded == null && !isUnreadable) {
      try {
        decoded = TextTable.decode(encoded);
      } catch (MalformedDataException e) {
        isUnreadable = true;
      }
    }
    return decoded;
  }
}
