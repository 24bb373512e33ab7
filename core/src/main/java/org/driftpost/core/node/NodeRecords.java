package org.driftpost.core.node;

import java.nio.ByteBuffer;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.StoredNetwork;
import org.driftpost.core.store.RecordBody;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/** The records with which a node is created: its role and its network file. */
public final class NodeRecords {
  /** That of release 0.5.0, which has the same layout. */
  private static final byte FIRST_NODE_VERSION = 2;

  private NodeRecords() {}

  public static void insert(RecordStore records, Role role, NetworkFile network) {
    byte[] nodeBody = encodeRole(role);
    records.insert(RecordType.NODE, nodeBody, 0, nodeBody.length, 0);
    StoredNetwork.stage(records, network);
  }

  static Role readRole(RecordStore records) {
    return records
        .readSingle(RecordType.NODE, NodeRecords::decodeRole)
        .orElseThrow(() -> new StorageException("the store has no NODE record", null));
  }

  /** Makes the first commit raise the version, so that earlier releases refuse what it writes. */
  static void raiseVersionInNextCommit(RecordStore records, Role role) {
    records.forEach(
        RecordType.NODE,
        (id, buffer, offset, length) -> {
          if (buffer[offset] < RecordBody.NODE_VERSION) {
            records.replaceInNextCommit(id, encodeRole(role));
          }
        });
  }

  private static byte[] encodeRole(Role role) {
    return new byte[] {RecordBody.NODE_VERSION, (byte) (role == Role.RELAY ? 1 : 0)};
  }

  private static Role decodeRole(byte[] body) {
    ByteBuffer input = ByteBuffer.wrap(body);
    RecordBody.checkVersion(input.get() & 0xff, FIRST_NODE_VERSION, RecordBody.NODE_VERSION);
    return input.get() == 1 ? Role.RELAY : Role.PHONE;
  }
}
