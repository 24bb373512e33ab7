package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.ChannelFailureException;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;

/**
 * Executes the API's operations on a node, for the HTTP server, a {@link PageBridge}, or a command
 * that runs without a daemon. Not thread-safe.
 */
public final class NodeApi {
  private final ApiHost host;
  private final Node node;
  private final StatusReport statusReport;

  public NodeApi(ApiHost host) {
    this(host, host.getNode());
  }

  private NodeApi(ApiHost host, Node node) {
    this.host = host;
    this.node = node;
    statusReport = new StatusReport(host, node);
  }

  /** Returns the result, which is on disk by then if the operation changes anything. */
  public JsonNode execute(Route route, ObjectNode values) throws IOException {
    while (true) {
      long commitCount = node.getCommitCount();
      try {
        return dispatchRequest(route, values);
      } catch (StorageException e) {
        // Reloading the node needs a sync, which a disk that has become read-only refuses.
        Node copy = route.getMethod().equals("GET") ? host.findReadOnlyCopy() : null;
        if (copy == null) {
          throw e;
        }
        return new NodeApi(host, copy).dispatchRequest(route, values);
      } catch (RuntimeException e) {
        if (ApiError.convertException(e).getStatusCode() != ApiError.INTERNAL_STATUS_CODE) {
          throw e;
        }
        node.abortChanges(e);
        if (node.getCommitCount() != commitCount) {
          throw new PartialRequestException(e);
        }
        // Nothing took effect, and a failed channel is now suspended, so the request can run again.
        if (!(e instanceof ChannelFailureException)) {
          throw e;
        }
      }
    }
  }

  private JsonNode dispatchRequest(Route route, ObjectNode values) throws IOException {
    Parameters parameters = new Parameters(route, values);
    DeviceHandlers device = new DeviceHandlers(host, node, parameters);
    if (route == Route.WIPE_NODE) {
      // This must work even if the store cannot be read.
      return device.wipeNode();
    }
    if (route == Route.RAISE_ALARM
        || (route == Route.SEND_MESSAGE && parameters.getFlag("alarm"))) {
      // Always, since under a quota the reported free space does not show whether a write fits.
      host.releaseAlarmReserve();
    }
    Messenger messenger = node.getMessenger();
    ContactHandlers contacts = new ContactHandlers(messenger, parameters);
    MessageHandlers messages = new MessageHandlers(messenger, parameters);
    AlarmHandlers alarms = new AlarmHandlers(messenger, parameters);
    ConversationHandlers conversations = new ConversationHandlers(messenger, parameters);
    CursorHandlers cursors = new CursorHandlers(messenger, parameters);
    StaffHandlers staff = new StaffHandlers(messenger, parameters);
    return switch (route) {
      case GET_STATUS -> statusReport.createReport();
      case LIST_CONTACTS -> toArray(contacts.listContacts(), JsonViews::toJson);
      case ACCEPT_INVITATION -> contacts.acceptInvitation();
      case REMOVE_CONTACT -> contacts.removeContact();
      case RENAME_CONTACT -> contacts.renameContact();
      case CONFIRM_CONTACT -> contacts.confirmContact();
      case DECLINE_CONTACT -> contacts.declineContact();
      case CREATE_INVITATION -> contacts.createInvitation();
      case GET_INVITATION -> contacts.getInvitation();
      case REPLACE_CONTACT -> contacts.replaceContact();
      case REPORT_REPLACEMENT -> contacts.reportReplacement();
      case INTRODUCE_CONTACTS -> contacts.introduceContacts();
      case LIST_INTRODUCED_CONTACTS -> contacts.listIntroducedContacts();
      case CREATE_GROUP -> contacts.createGroup();
      case SET_GROUP_MEMBERS -> contacts.setGroupMembers();
      case LEAVE_GROUP -> contacts.leaveGroup();
      case LIST_BLOCKED_CONTACTS -> toArray(messenger.listBlockedContacts(), JsonViews::toJson);
      case UNBLOCK_CONTACT -> contacts.unblockContact();
      case LIST_RECIPIENTS ->
          toArray(messenger.listRecipients(parameters.getId("id")), JsonViews::toJson);
      case LIST_GROUP_MEMBERS -> contacts.listGroupMembers();
      case INSPECT_CARD -> staff.inspectCard();
      case GET_OFFICE -> staff.describeOffice();
      case LIST_STAFF -> staff.listStaff();
      case PUT_STAFF -> staff.putStaff();
      case REMOVE_STAFF -> staff.removeStaff();
      case FINISH_STAFF_SYNC -> staff.finishSync();
      case LIST_STAFF_DEVICES -> staff.listDevices();
      case FORWARD_GRANTS -> staff.forwardGrants();
      case GET_STAFF_STATUS -> new StaffReport(messenger, host.getWallMillis() / 1000).toJson();
      case SEND_MESSAGE -> messages.sendMessage();
      case ACKNOWLEDGE_ALARM -> alarms.acknowledgeAlarm();
      case LIST_ALARMS -> alarms.listAlarms();
      case RAISE_ALARM -> alarms.raiseAlarm(node.getNetwork());
      case SET_ALARM_RECIPIENTS -> alarms.setRecipients();
      case DELETE_MESSAGE -> messages.deleteMessage();
      case CANCEL_MESSAGE -> messages.cancelMessage();
      case RESEND_MESSAGES -> messages.resendMessages();
      case MEASURE_TEXT -> messages.measureText();
      case EXECUTE_BATCH -> executeBatch(messenger, RequestBatch.parse(parameters));
      case RECEIVE_MESSAGES -> messages.receiveMessages();
      case LIST_INBOX -> messages.listInbox();
      case GET_INBOX_STATUS -> new InboxReport(messenger.getInboxStatus()).toJsonWithWarnings();
      case LIST_CURSORS -> cursors.listCursors();
      case SET_CURSOR -> cursors.setCursor();
      case DELETE_CURSOR -> cursors.deleteCursor();
      case LIST_HOLDS -> cursors.listHolds();
      case HOLD_MESSAGE -> cursors.holdMessage();
      case RELEASE_MESSAGE -> cursors.releaseMessage();
      case LIST_OUTBOX -> messages.listOutbox();
      case LIST_CONVERSATIONS -> conversations.listConversations();
      case GET_CONVERSATION -> conversations.getConversation();
      case DELETE_CONVERSATION -> conversations.deleteConversation();
      case MARK_READ -> conversations.markRead();
      case GET_UNREAD -> conversations.getUnread();
      case SET_DRAFT -> conversations.setDraft();
      case UPDATE_SETTINGS -> device.updateSettings();
      case SET_POSITION -> device.setPosition();
      case LIST_VILLAGES -> device.listVillages();
      case SET_TRIP -> device.setTrip();
      case CLEAR_TRIP -> device.clearTrip();
      case SET_CLOCK -> device.setClock();
      case GET_NETWORK -> device.getNetwork();
      case UPDATE_NETWORK -> device.updateNetwork();
      case IMPORT_RELEASE_SEGMENT -> device.importReleaseSegment();
      case ENROLL_NODE -> device.enrollNode();
      case CREATE_ENROLLMENT_CODE -> device.createEnrollmentCode();
      case CREATE_QR_CODE -> QrCodes.toJson(parameters.getText("text"));
      default -> host.executeHostRoute(route, parameters);
    };
  }

  /** A storage failure fails the whole batch, because its earlier requests may not be on disk. */
  private JsonNode executeBatch(Messenger messenger, RequestBatch batch) {
    ArrayNode results = Json.createArray();
    messenger.runBatch(
        () -> batch.requests().forEach(request -> results.add(tryExecute(batch.route(), request))));
    return results;
  }

  private JsonNode tryExecute(Route route, ObjectNode request) {
    try {
      return dispatchRequest(route, request);
    } catch (RefusedException | MalformedDataException e) {
      return ApiError.convertException(e).toJson();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
