package org.driftpost.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.PageBridge;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The page's operations without a socket. The JSON in this test has single quotes for double ones.
 */
class PageBridgeTest {
  private final List<Exception> failures = new ArrayList<>();
  private HostedNode host;
  private PageBridge bridge;
  private String contact;

  @BeforeEach
  void openNode(@TempDir Path root) throws IOException {
    DataDirectory directory =
        HostedNode.create(root, null, Role.PHONE, 1_000_000, NetworkFile.getAdHoc(), node -> {});
    host = HostedNode.tryOpen(directory, SecretSource.NONE, NodeListener.NONE);
    bridge = new PageBridge(new NodeApi(host), failures::add);
    contact = "'contact_id':" + send("POST /v1/invitations", "'name':'a'").get("contact_id");
  }

  @AfterEach
  void closeNode() throws IOException {
    host.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void errorsHaveTheCodesThatThePageTranslates() throws IOException {
    checkError("GET /v1/backup", "", "forbidden");
    checkError("GET /v1/nothing", "", "unknown_path");
    checkError("POST /v1/invitations", "'name':'a'", "name_taken");
    checkError("POST /v1/invitations", "'name':''", "name_invalid");
    checkError("POST /v1/contacts", "'name':'b','uri':'hello'", "invitation_invalid");
    checkError("POST /v1/messages", contact + ",'text':' '", "text_blank");
    checkError("POST /v1/messages", contact + ",'to':'a','text':'x'", "malformed");
    checkError("DELETE /v1/messages", "'id':'0123456789abcdef'", "unknown_message");
    checkError("GET /v1/conversation", contact + ",'after':'nonsense'", "malformed");
    checkError("PUT /v1/enrollment", "'code':'hello'", "enrollment_invalid");
  }

  @Test
  void idOfARemovedContactNeverSelectsItsNamesake() throws IOException {
    send("POST /v1/messages", contact + ",'text':'x'");
    send("DELETE /v1/contacts", contact);
    send("POST /v1/invitations", "'name':'a'");

    checkError("POST /v1/messages", contact + ",'text':'y'", "unknown_contact");
    checkError("DELETE /v1/contacts", contact, "unknown_contact");
  }

  @Test
  void sendDeletesItsDraftWhicheverRequestRunsFirst() throws IOException {
    String request = contact + ",'text':'hello','idempotency_key':'k'";
    send("PUT /v1/drafts", request);
    assertThat(send("GET /v1/conversation", contact).at("/draft/idempotency_key").asText())
        .isEqualTo("k");

    send("POST /v1/messages", request);
    send("PUT /v1/drafts", request);
    send("POST /v1/messages", request);

    JsonNode conversation = send("GET /v1/conversation", contact);
    assertThat(conversation.at("/draft/text").asText()).isEmpty();
    assertThat(conversation.path("items")).hasSize(1);
  }

  @Test
  void sendDeletesItsDraftInTheSameCommit() throws IOException {
    String request = contact + ",'text':'hello','idempotency_key':'k'";
    send("PUT /v1/drafts", request);
    long commitCount = host.getNode().getCommitCount();

    send("POST /v1/messages", request);

    assertThat(host.getNode().getCommitCount()).isEqualTo(commitCount + 1);
    assertThat(send("GET /v1/conversation", contact).at("/draft/text").asText()).isEmpty();
  }

  @Test
  void keyThatAReleasedNodeStoredStillRepeatsItsMessage() throws IOException {
    host.getNode().getMessenger().send("a", "hello".getBytes(UTF_8), 3600, "a\0k\0hello");
    send("POST /v1/messages", contact + ",'text':'hello','idempotency_key':'k'");
    assertThat(send("GET /v1/outbox", "")).hasSize(1);
  }

  @Test
  void conversationListGivesOnlyTheChangesAfterARevision() throws IOException {
    send("POST /v1/invitations", "'name':'b'");
    JsonNode removedId = send("POST /v1/invitations", "'name':'c'").get("contact_id");
    send("POST /v1/messages", "'to':'c','text':'history'");
    String since = "'since':" + send("GET /v1/conversations", "").get("revision");
    send("POST /v1/messages", contact + ",'text':'hello'");
    send("DELETE /v1/contacts", "'name':'c'");

    JsonNode changes = send("GET /v1/conversations", since);

    assertThat(changes.path("complete").asBoolean()).isFalse();
    assertThat(changes.path("conversations").findValuesAsText("name")).containsExactly("a");
    assertThat(changes.path("removed_ids")).containsExactly(removedId);
    assertThat(changes.at("/conversations/0/last_message/text").asText()).isEqualTo("hello");
  }

  private void checkError(String request, String fields, String expectedCode) throws IOException {
    assertThat(Json.getMapper().readTree(trySend(request, fields).body()).path("code").asText())
        .as(request + " " + fields)
        .isEqualTo(expectedCode);
  }

  private JsonNode send(String request, String fields) throws IOException {
    PageBridge.Response response = trySend(request, fields);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.getMapper().readTree(response.body());
  }

  private PageBridge.Response trySend(String request, String fields) {
    String[] parts = request.split(" ", 2);
    return bridge.handleRequest(parts[0], parts[1], "{" + fields.replace('\'', '"') + "}");
  }
}
