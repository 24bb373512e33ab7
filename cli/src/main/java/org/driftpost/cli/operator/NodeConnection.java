package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.core.model.Role;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorNode;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import org.jspecify.annotations.Nullable;

/** The node in an operator's directory, through its daemon if one runs. */
final class NodeConnection implements OperatorNode {
  /** Half of it, the inbox's share, holds 30 days of reports from 10,000 relays. */
  private static final long STORAGE_BYTES = 256_000_000;

  private final NodeClient client;

  NodeConnection(Path directory, SecretSource secrets) throws IOException {
    this(directory, secrets, false);
  }

  /** A node that {@code isReadOnly} is not even converted to this release's format. */
  NodeConnection(Path directory, SecretSource secrets, boolean isReadOnly) throws IOException {
    DataDirectory data = DataDirectory.find(getNodePath(directory));
    client = new NodeClient(isReadOnly ? data.toReadOnly() : data, secrets);
  }

  static Path getNodePath(Path directory) {
    return directory.resolve(NetworkDirectory.NODE_NAME);
  }

  static boolean existsIn(Path directory) {
    return DataDirectory.findPrivate(getNodePath(directory)) != null;
  }

  /** Creates the node, enrolled and positioned at the office if {@code state} has one. */
  static void createNode(Path directory, OperatorState state, byte @Nullable [] secret)
      throws IOException {
    HostedNode.create(
        getNodePath(directory),
        secret,
        Role.PHONE,
        STORAGE_BYTES,
        state.network(),
        node -> {
          if (!state.needsUpgrade()) {
            RelayEntry office = state.getRelay(state.office());
            node.enroll(state.issueVillageCode(office));
            StatedPosition.setPosition(node, office.row().latitude(), office.row().longitude());
          }
        });
  }

  @Override
  public JsonNode execute(Route route, ObjectNode parameters) throws IOException {
    return client.execute(route, parameters);
  }

  @Override
  public void releaseNode() throws IOException {
    client.releaseNode();
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
