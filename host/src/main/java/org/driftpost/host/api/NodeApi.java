package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.formatId;
import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.driftpost.core.Node;
import org.driftpost.core.channel.MessageQuery;
import org.driftpost.core.channel.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;

/**
 * Executes the API's operations on a node, for the HTTP server, a {@link PageBridge}, or a command
 * that runs without a daemon. Not thread-safe.
 */
public final class NodeApi {
  private static final int DEFAULT_RECEIVE_LIMIT = 1000;

  private final ApiHost host;
  private final Node node;
  private final DeviceHandlers device;

  public NodeApi(ApiHost host) {
    this.host = host;
    this.node = host.getNode();
    device = new DeviceHandlers(host, node);
  }

  /** Returns the result, which is on disk by then if the operation changes anything. */
  public JsonNode execute(Route route, ObjectNode values) throws IOException {
    Parameters parameters = new Parameters(route, values);
    return switch (route) {
      case GET_STATUS -> StatusReport.create(host);
      case LIST_CONTACTS -> toArray(node.getMessenger().listContacts(), JsonViews::toJson);
      case ACCEPT_INVITATION -> acceptInvitation(parameters);
      case REMOVE_CONTACT -> removeContact(parameters);
      case CREATE_INVITATION, REPLACE_CONTACT -> createInvitation(route, parameters);
      case INTRODUCE_CONTACTS -> introduceContacts(parameters);
      case SEND_MESSAGE -> sendMessage(parameters);
      case MEASURE_TEXT ->
          Json.createObject()
              .put("size_bytes", MessageText.encode(parameters.getText("text")).length)
              .put("max_bytes", Messenger.MAX_MESSAGE_BYTES);
      case EXECUTE_BATCH -> executeBatch(Batch.parse(parameters));
      case RECEIVE_MESSAGES ->
          toArray(
              node.getMessenger().receive(parameters.getLimit(DEFAULT_RECEIVE_LIMIT)),
              JsonViews::toJson);
      case LIST_INBOX, LIST_OUTBOX -> listMessages(route, parameters);
      case SET_POSITION -> device.setPosition(parameters);
      case SET_TRIP -> device.setTrip(parameters);
      case CLEAR_TRIP -> device.clearTrip();
      case SET_CLOCK -> device.setClock(parameters);
      case GET_NETWORK -> Json.createObject().put("file", node.getNetwork().encode());
      case UPDATE_NETWORK -> device.updateNetwork(parameters);
      case LIST_VILLAGES -> device.listVillages();
      case ENROLL_NODE -> device.enrollNode(parameters);
      case CREATE_ENROLLMENT_CODE -> device.createEnrollmentCode();
      case CREATE_QR_CODE -> QrCodes.toJson(parameters.getText("text"));
      case WIPE_NODE -> device.wipeNode(parameters);
      case START_SESSION, WATCH_EVENTS, SET_PEERS, SAVE_BACKUP, EXPORT_BACKUP, GET_METRICS ->
          host.executeHostRoute(route, parameters);
    };
  }

  private JsonNode acceptInvitation(Parameters parameters) {
    String name = parameters.getText("name");
    node.getMessenger().acceptInvitation(name, parameters.getText("uri").trim());
    return Json.createObject().put("name", name);
  }

  private JsonNode removeContact(Parameters parameters) {
    node.getMessenger().removeContact(parameters.getText("name"));
    return Json.createObject();
  }

  private JsonNode createInvitation(Route route, Parameters parameters) {
    String name = parameters.getText("name");
    Messenger messenger = node.getMessenger();
    String uri =
        route == Route.REPLACE_CONTACT
            ? messenger.replaceContact(name)
            : messenger.createInvitation(name);
    return Json.createObject().put("name", name).put("uri", uri);
  }

  private JsonNode introduceContacts(Parameters parameters) {
    node.getMessenger()
        .introduceContacts(parameters.getText("first"), parameters.getText("second"));
    return Json.createObject();
  }

  private JsonNode sendMessage(Parameters parameters) {
    String name = parameters.getText("to");
    String text = parameters.getText("text");
    int ttlSeconds =
        parameters.has("ttl_seconds")
            ? parameters.getInt("ttl_seconds", 1, Envelope.MAX_TTL_SECONDS)
            : Envelope.MAX_TTL_SECONDS;
    byte[] bytes = MessageText.encodeForSending(text);
    String key = parameters.getOptionalText("idempotency_key");
    if ("".equals(key)) {
      // An unset shell variable would make each repeat of a text vanish.
      throw new MalformedDataException("parameter 'idempotency_key' must not be empty");
    }
    // A key that is reused for another message must not make that message vanish.
    String scopedKey = key == null ? null : String.join("\0", name, key, text);
    long id = node.getMessenger().send(name, bytes, ttlSeconds, scopedKey);
    return Json.createObject().put("id", formatId(id)).put("to", name);
  }

  /** A storage failure fails the whole batch, because its earlier requests may not be on disk. */
  private JsonNode executeBatch(Batch batch) {
    ArrayNode results = JsonNodeFactory.instance.arrayNode();
    node.getMessenger()
        .runBatch(
            () ->
                batch
                    .requests()
                    .forEach(request -> results.add(tryExecute(batch.route(), request))));
    return results;
  }

  private JsonNode tryExecute(Route route, ObjectNode request) {
    try {
      return execute(route, request);
    } catch (RefusedException | MalformedDataException e) {
      return ApiError.convertException(e).toJson();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode listMessages(Route route, Parameters parameters) {
    MessageQuery query = parameters.getMessageQuery();
    return route == Route.LIST_INBOX
        ? toArray(node.getMessenger().listInbox(query), JsonViews::toJson)
        : toArray(node.getMessenger().listOutbox(query), JsonViews::toJson);
  }
}
