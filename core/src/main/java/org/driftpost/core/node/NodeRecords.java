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
  /** Releases that know only version 1 cannot read the other records, and so refuse the store. */
  private static final byte NODE_RECORD_VERSION = 2;

  private NodeRecords() {}

  public static void insert(RecordStore records, Role role, NetworkFile network) {
    byte[] nodeBody = {NODE_RECORD_VERSION, (byte) (role == Role.RELAY ? 1 : 0)};
    records.insert(RecordType.NODE, nodeBody, 0, nodeBody.length, 0);
    StoredNetwork.stage(records, network);
  }

  static Role readRole(RecordStore records) {
    return records
        .readSingle(RecordType.NODE, NodeRecords::decodeRole)
        .orElseThrow(() -> new StorageException("the store has no NODE record", null));
  }

  private static Role decodeRole(byte[] body) {
    ByteBuffer input = RecordBody.open(body, 0, body.length, NODE_RECORD_VERSION);
    return input.get() == 1 ? Role.RELAY : Role.PHONE;
  }
}
