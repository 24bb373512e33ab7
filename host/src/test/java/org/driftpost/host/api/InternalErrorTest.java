package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** What the API does about a bug, which the listener injects where an envelope is sealed. */
class InternalErrorTest implements NodeListener, ApiHost {
  private boolean sealingFails;
  private boolean failsAfterCommit;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice alice = network.addDevice(Role.PHONE, 0, 48_000, this);
  private final TestDevice bob = network.addPhone(0);
  private final NodeApi api = new NodeApi(this);

  @Test
  void requestThatMeetsABugIsNeverCommitted() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    alice.node.getMessenger().createGroup("list", List.of("bob"), true);
    sealingFails = true;
    ObjectNode request = Json.createObject().put("to", "list").put("text", "text");

    assertThatThrownBy(() -> api.execute(Route.SEND_MESSAGE, request))
        .hasMessageContaining("an internal error has suspended it");
    sealingFails = false;
    alice.node.runDueTasks();
    assertThat(alice.node.getMessenger().listOutbox(null, 9)).isEmpty();
  }

  @Test
  void failingGroupFailsNoOtherRequestAndShowsInTheStatus() throws IOException {
    network.connect(alice, "alice", bob, "bob");
    network.connect(alice, "alice", network.addPhone(0), "carol");
    alice.node.getMessenger().createGroup("list", List.of("bob", "carol"), true);
    alice.send("list", "text");
    sealingFails = true;

    // The removal replaces the list's key, so the scan of the groups seals the message again.
    api.execute(Route.REMOVE_CONTACT, Json.createObject().put("name", "carol"));

    assertThat(alice.node.getMessenger().findContact("carol")).isNull();
    assertThat(api.execute(Route.GET_STATUS, Json.createObject()).path("warnings").toString())
        .contains("contact_suspended", "suspended list");
  }

  @Test
  void batchThatHasCommittedAPrefixSaysSoAndIsNotRepeated() {
    network.connect(alice, "alice", bob, "bob");
    ObjectNode batch = Json.createObject().put("path", "/v1/messages");
    ArrayNode requests = batch.putArray("requests");
    for (int index = 0; index < 50; index++) {
      requests.addObject().put("to", "bob").put("text", "text " + index);
    }
    failsAfterCommit = true;

    assertThatThrownBy(() -> api.execute(Route.EXECUTE_BATCH, batch))
        .isInstanceOfSatisfying(
            RuntimeException.class,
            error ->
                assertThat(ApiError.convertException(error).toJson().toString())
                    .contains("internal_partial"));
    assertThat(alice.node.getMessenger().listOutbox(null, 999))
        .extracting(message -> new String(message.text(), UTF_8))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Override
  public void onCommitted() {
    sealingFails |= failsAfterCommit;
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    if (sealingFails) {
      throw new IllegalStateException("injected for messageId " + messageId);
    }
  }

  @Override
  public Node getNode() {
    return alice.node;
  }

  @Override
  public long getWallMillis() {
    return network.clock.getWallMillis();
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
