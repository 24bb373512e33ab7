package org.driftpost.host.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.core.Node;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** The disk of a running node refuses every write and sync. */
class ReadOnlyApiTest {
  private record DeviceHost(TestDevice device) implements ApiHost {
    @Override
    public Node getNode() {
      return device.node;
    }

    @Override
    public Node findReadOnlyCopy() {
      return new TestDevice(device, 1).node;
    }

    @Override
    public long getWallMillis() {
      return device.clock.getWallMillis();
    }

    @Override
    public boolean isStoreEncrypted() {
      return false;
    }

    @Override
    public long getUsableDiskBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean wasRestored() {
      return false;
    }
  }

  @Test
  void readsWorkAndWritesFailAfterAFailedWrite() throws IOException {
    TestDevice phone = new TestNetwork(NetworkFile.getAdHoc(), 1).addPhone(0);
    phone.node.getMessenger().createInvitation("bob");
    NodeApi api = new NodeApi(new DeviceHost(phone));
    ObjectNode message = Json.createObject().put("to", "bob").put("text", "hello");
    api.execute(Route.SEND_MESSAGE, message);
    phone.storage.failAfter(0);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> api.execute(Route.SEND_MESSAGE, message))
          .isInstanceOf(StorageException.class);
      assertThat(api.execute(Route.LIST_OUTBOX, Json.createObject())).hasSize(1);
      assertThat(api.execute(Route.GET_STATUS, Json.createObject()).has("role")).isTrue();
    }
  }
}
