package org.driftpost.core.node;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.network.StoredNetwork;
import org.driftpost.core.store.RecordBody;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.store.SingleRecords;
import org.jspecify.annotations.Nullable;

/** The records of which a store has at most one, such as the node's role and network file. */
public final class NodeRecords {
  private static final byte NODE_RECORD_VERSION = 1;

  private NodeRecords() {}

  public static void insert(RecordStore records, Role role, NetworkFile network) {
    byte[] nodeBody = {NODE_RECORD_VERSION, (byte) (role == Role.RELAY ? 1 : 0)};
    records.insert(RecordType.NODE, nodeBody, 0, nodeBody.length, 0);
    StoredNetwork.stage(records, network);
  }

  static Role readRole(RecordStore records) {
    return decodeRecord(records, RecordType.NODE, NodeRecords::decodeRole);
  }

  static NetworkFile readNetwork(RecordStore records) {
    return StoredNetwork.read(records);
  }

  /** Returns the position in a relay's credential, or null if it has none. */
  static @Nullable Position readRelayPosition(RecordStore records) {
    return SingleRecords.findId(records, RecordType.RELAY_CREDENTIAL) < 0
        ? null
        : decodeRecord(records, RecordType.RELAY_CREDENTIAL, body -> RelayCredential.decode(body))
            .position();
  }

  private static Role decodeRole(byte[] body) {
    ByteBuffer input = RecordBody.open(body, 0, body.length, NODE_RECORD_VERSION);
    return input.get() == 1 ? Role.RELAY : Role.PHONE;
  }

  private static <T> T decodeRecord(
      RecordStore records, RecordType type, Function<byte[], T> decoder) {
    List<T> values = new ArrayList<>();
    records.forEach(
        type,
        (id, buffer, offset, length) ->
            values.add(decoder.apply(Arrays.copyOfRange(buffer, offset, offset + length))));
    if (values.isEmpty()) {
      throw new StorageException("the store has no " + type + " record", null);
    }
    return values.get(0);
  }
}
