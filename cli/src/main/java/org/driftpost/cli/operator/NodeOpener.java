package org.driftpost.cli.operator;

import static org.driftpost.host.api.Json.createObject;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.driftpost.core.model.MixedStoreException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.ChangeTimeMarker;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.OperatorNode;
import org.driftpost.operator.directory.OperatorState;
import org.jspecify.annotations.Nullable;

/** Opens or creates the node of the operator's directory at {@code path}. */
record NodeOpener(Path path, SecretSource secrets, boolean dryRun, Consumer<String> noticeListener)
    implements OperatorNode.Opener {
  @Override
  public OperatorNode openNode(OperatorState state, byte @Nullable [] secret) throws IOException {
    if (!NodeConnection.existsIn(path)) {
      if (dryRun) {
        return new MissingNode(state.network());
      }
      ChangeTimeMarker marker = new ChangeTimeMarker(path);
      if (!marker.isPresent()) {
        marker.markCopy();
      }
      NodeConnection.createNode(path, state, secret);
      noticeListener.accept(
          "created the missing node in %s; it has neither later updates nor the keys of earlier relays' reports: see Restore in operator-directory.md"
              .formatted(NodeConnection.getNodePath(path)));
    }
    NodeConnection node = new NodeConnection(path, secrets, dryRun);
    try {
      node.execute(Route.GET_STATUS);
    } catch (MixedStoreException e) {
      node.close();
      throw new RefusedException(
          e.getMessage() + ", with --data-dir " + NodeConnection.getNodePath(path));
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  @Override
  public void changeSecret(byte[] oldSecret, byte[] newSecret) throws IOException {
    if (NodeConnection.existsIn(path)) {
      try {
        setSecret(oldSecret, newSecret);
      } catch (RefusedException e) {
        // An interrupted run has already changed it.
        setSecret(newSecret, newSecret);
      }
    }
  }

  private void setSecret(byte[] currentSecret, byte[] newSecret) throws IOException {
    try (OperatorNode node = new NodeConnection(path, () -> currentSecret)) {
      if (node.execute(Route.GET_STATUS).path("encrypted").asBoolean()) {
        node.execute(
            Route.CHANGE_PASSPHRASE,
            createObject().put("forgotten", true).put("new_key", newSecret));
      }
    }
  }
}
