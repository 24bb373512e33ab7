package org.driftpost.host.api;

import static org.driftpost.host.api.Scope.METRICS;
import static org.driftpost.host.api.Scope.OWNER;
import static org.driftpost.host.api.Scope.PAGE;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The operations of the API, with their parameters. openapi.json describes each one. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
public enum Route {
  START_SESSION(PAGE, "POST /v1/sessions", "nonce"),
  WATCH_EVENTS(PAGE, "GET /v1/events", ""),
  GET_STATUS(PAGE, "GET /v1/status", ""),
  LIST_CONTACTS(PAGE, "GET /v1/contacts", "name contact_id"),
  ACCEPT_INVITATION(PAGE, "POST /v1/contacts", "name uri"),
  REMOVE_CONTACT(
      PAGE, "DELETE /v1/contacts", "name contact_id remove_introduced delete_messages keep_name"),
  RENAME_CONTACT(PAGE, "POST /v1/contacts/rename", "name contact_id new_name"),
  CONFIRM_CONTACT(PAGE, "POST /v1/contacts/accept", "name contact_id new_name"),
  DECLINE_CONTACT(PAGE, "POST /v1/contacts/decline", "name contact_id"),
  CREATE_INVITATION(PAGE, "POST /v1/invitations", "name idempotency_key"),
  GET_INVITATION(PAGE, "GET /v1/invitations", "name contact_id"),
  REPLACE_CONTACT(PAGE, "POST /v1/replacements", "name contact_id"),
  REPORT_REPLACEMENT(
      PAGE, "POST /v1/replacement-reports", "replaced recipient replaced_id recipient_id"),
  INTRODUCE_CONTACTS(PAGE, "POST /v1/introductions", "first second first_id second_id"),
  LIST_INTRODUCED_CONTACTS(PAGE, "GET /v1/introductions", "name contact_id"),
  CREATE_GROUP(PAGE, "POST /v1/groups", "name members member_ids announce_only"),
  SET_GROUP_MEMBERS(PAGE, "PUT /v1/groups", "name contact_id members member_ids"),
  LIST_GROUP_MEMBERS(PAGE, "GET /v1/groups", "name contact_id"),
  LEAVE_GROUP(PAGE, "POST /v1/groups/leave", "name contact_id"),
  INSPECT_CARD(PAGE, "POST /v1/cards/inspect", "uri"),
  GET_OFFICE(PAGE, "GET /v1/office", ""),
  LIST_STAFF(OWNER, "GET /v1/staff", ""),
  PUT_STAFF(OWNER, "PUT /v1/staff", "rows renames"),
  REMOVE_STAFF(OWNER, "POST /v1/staff/remove", "ids"),
  FINISH_STAFF_SYNC(OWNER, "POST /v1/staff/finish-sync", ""),
  LIST_STAFF_DEVICES(OWNER, "GET /v1/staff/devices", ""),
  FORWARD_GRANTS(OWNER, "POST /v1/staff/grants", "grants"),
  GET_STAFF_STATUS(PAGE, "GET /v1/staff/status", ""),
  LIST_BLOCKED_CONTACTS(PAGE, "GET /v1/blocks", ""),
  UNBLOCK_CONTACT(PAGE, "DELETE /v1/blocks", "name contact_id"),
  LIST_RECIPIENTS(PAGE, "GET /v1/messages/recipients", "id"),
  SEND_MESSAGE(
      PAGE,
      "POST /v1/messages",
      "to contact_id staff_id address text texts previous_texts hold ttl_seconds idempotency_key urgent alarm latitude longitude"),
  ACKNOWLEDGE_ALARM(PAGE, "POST /v1/messages/acknowledge", "id"),
  LIST_ALARMS(PAGE, "GET /v1/alarms", "limit before"),
  RAISE_ALARM(
      PAGE, "POST /v1/alarms", "text latitude longitude omit_doubtful_position idempotency_key"),
  SET_ALARM_RECIPIENTS(PAGE, "PUT /v1/alarms/recipients", "names contact_ids"),
  DELETE_MESSAGE(PAGE, "DELETE /v1/messages", "id"),
  CANCEL_MESSAGE(PAGE, "POST /v1/messages/cancel", "id"),
  RESEND_MESSAGES(
      PAGE, "POST /v1/messages/resend", "id contact contact_id include_unconfirmed ttl_seconds"),
  MEASURE_TEXT(PAGE, "POST /v1/text-sizes", "text"),
  EXECUTE_BATCH(OWNER, "POST /v1/batch", "path requests"),
  RECEIVE_MESSAGES(OWNER, "POST /v1/receive", "limit include_possible_duplicates"),
  LIST_INBOX(PAGE, "GET /v1/inbox", "contact limit before after order include_possible_duplicates"),
  GET_INBOX_STATUS(PAGE, "GET /v1/inbox/status", ""),
  LIST_CURSORS(OWNER, "GET /v1/cursors", ""),
  SET_CURSOR(OWNER, "PUT /v1/cursors", "name sequence_number previous_sequence_number"),
  DELETE_CURSOR(OWNER, "DELETE /v1/cursors", "name"),
  LIST_HOLDS(OWNER, "GET /v1/holds", "name after"),
  HOLD_MESSAGE(OWNER, "PUT /v1/holds", "name sequence_number"),
  RELEASE_MESSAGE(OWNER, "DELETE /v1/holds", "name sequence_number"),
  LIST_OUTBOX(PAGE, "GET /v1/outbox", "contact limit before after id state"),
  LIST_CONVERSATIONS(PAGE, "GET /v1/conversations", "since include_departed"),
  GET_CONVERSATION(
      PAGE, "GET /v1/conversation", "contact contact_id limit before after from_unread"),
  DELETE_CONVERSATION(PAGE, "DELETE /v1/conversation", "contact contact_id"),
  MARK_READ(PAGE, "POST /v1/read-marks", "contact contact_id ids all"),
  GET_UNREAD(PAGE, "GET /v1/unread", ""),
  SET_DRAFT(PAGE, "PUT /v1/drafts", "contact contact_id text idempotency_key urgent"),
  UPDATE_SETTINGS(
      PAGE,
      "PUT /v1/settings",
      "retention_days private_travel stationary"
          + " radio_seconds_per_day wifi_seconds_per_day flash_bytes_per_day storage_bytes"),
  SET_POSITION(PAGE, "PUT /v1/position", "latitude longitude moving"),
  LIST_VILLAGES(PAGE, "GET /v1/villages", ""),
  SET_TRIP(PAGE, "PUT /v1/trip", "zone village until"),
  CLEAR_TRIP(PAGE, "DELETE /v1/trip", ""),
  SET_CLOCK(PAGE, "PUT /v1/clock", "time"),
  SET_PEERS(OWNER, "PUT /v1/peers", "peers"),
  GET_NETWORK(OWNER, "GET /v1/network", ""),
  UPDATE_NETWORK(OWNER, "PUT /v1/network", "file"),
  IMPORT_RELEASE_SEGMENT(OWNER, "PUT /v1/release", "index data"),
  ENROLL_NODE(PAGE, "PUT /v1/enrollment", "code"),
  CREATE_ENROLLMENT_CODE(PAGE, "POST /v1/enrollment-codes", ""),
  CREATE_QR_CODE(PAGE, "POST /v1/qr-codes", "text"),
  SAVE_BACKUP(PAGE, "POST /v1/backups", "passphrase"),
  CHANGE_PASSPHRASE(OWNER, "PUT /v1/passphrase", "passphrase key forgotten new_passphrase new_key"),
  WIPE_NODE(PAGE, "POST /v1/wipe", "confirm"),
  EXPORT_BACKUP(OWNER, "GET /v1/backup", ""),
  GET_METRICS(METRICS, "GET /metrics", "");

  private final Scope scope;
  private final String method;
  private final String path;
  private final List<String> parameterNames;

  Route(Scope scope, String methodAndPath, String parameters) {
    this.scope = scope;
    method = methodAndPath.substring(0, methodAndPath.indexOf(' '));
    path = methodAndPath.substring(method.length() + 1);
    parameterNames = parameters.isEmpty() ? List.of() : List.of(parameters.split(" "));
  }

  /** Returns the route, or throws the {@link ApiError} for an unknown path or method. */
  public static Route find(String method, String path) {
    for (Route route : values()) {
      if (route.path.equals(path) && route.method.equals(method)) {
        return route;
      }
    }
    List<String> methods = listMethods(path);
    throw methods.isEmpty()
        ? new ApiError(404, "unknown_path", "unknown path; /openapi.json lists the operations")
        : new ApiError(405, "unknown_method", path + " allows " + String.join(", ", methods));
  }

  public static List<String> listMethods(String path) {
    return Arrays.stream(values())
        .filter(route -> route.path.equals(path))
        .map(Route::getMethod)
        .collect(Collectors.toList());
  }

  /** Returns who may use this route besides the owner. */
  public Scope getScope() {
    return scope;
  }

  public String getMethod() {
    return method;
  }

  public String getPath() {
    return path;
  }

  public List<String> getParameterNames() {
    return parameterNames;
  }

  /** Returns whether the parameters travel as a JSON body, rather than in the query string. */
  public boolean hasBody() {
    return method.equals("POST") || method.equals("PUT");
  }

  /**
   * Returns whether {@code idempotency_key} identifies the request. A draft only stores its key.
   */
  public boolean isIdempotentWithKey() {
    return method.equals("POST") && parameterNames.contains("idempotency_key");
  }

  /** Returns whether the result is bytes, rather than JSON. */
  public boolean isBinary() {
    return this == EXPORT_BACKUP || this == GET_METRICS;
  }
}
