package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.util.encoders.Hex;
import org.driftpost.core.channel.api.Card;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.GroupRename;
import org.driftpost.core.channel.api.KeyGrants.SealedGrant;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;

/** An office's operations, for one request. */
public record StaffHandlers(Messenger messenger, Parameters parameters) {
  /** So many rows fit in a request's body, and take the node less than a second. */
  public static final int MAX_ROW_COUNT = 250;

  private static final List<String> ROW_FIELDS =
      List.of("id", "name", "village", "team", "supervisor", "lists");

  public static ObjectNode toJson(StaffEntry entry) {
    ObjectNode row =
        Json.createObject()
            .put("id", entry.id())
            .put("name", entry.name())
            .put("village", entry.village())
            .put("team", entry.team())
            .put("supervisor", entry.supervisorId());
    entry.lists().forEach(row.putArray("lists")::add);
    return row;
  }

  /** Reads what {@link #toJson(StaffEntry)} has written, and skips any other field. */
  public static StaffEntry toEntry(ObjectNode row) {
    Parameters fields = new Parameters(row);
    return new StaffEntry(
        fields.getText("id"),
        fields.getText("name"),
        fields.getText("village"),
        fields.has("team") ? fields.getText("team") : "",
        fields.has("supervisor") ? fields.getText("supervisor") : "",
        fields.has("lists") ? fields.getTexts("lists") : List.of());
  }

  public static ObjectNode toJson(GroupRename rename) {
    return Json.createObject()
        .put("is_list", rename.isList())
        .put("old_name", rename.oldName())
        .put("new_name", rename.newName());
  }

  private static GroupRename toRename(ObjectNode rename) {
    Parameters.checkNames(List.of("is_list", "old_name", "new_name"), rename);
    Parameters fields = new Parameters(rename);
    return new GroupRename(
        fields.getFlag("is_list"), fields.getText("old_name"), fields.getText("new_name"));
  }

  /** Returns the worker that the parameter {@code staff_id} selects. */
  static Contact getWorker(Messenger messenger, Parameters parameters) {
    parameters.checkExclusive("staff_id", "to");
    parameters.checkExclusive("staff_id", "contact_id");
    String staffId = parameters.getText("staff_id");
    Contact worker = messenger.getOffice().findWorker(staffId);
    if (worker == null) {
      throw new RefusedException("unknown_contact", "no worker has the id '" + staffId + "'");
    }
    return worker;
  }

  /**
   * Replaces the parameter {@code address} by {@code staff_id} or {@code to}. A departed worker's
   * ID stays an ID, so that a late reply reaches no list or contact of that name.
   */
  static Parameters resolveAddress(Messenger messenger, Parameters parameters) {
    List.of("to", "contact_id", "staff_id")
        .forEach(other -> parameters.checkExclusive("address", other));
    String address = parameters.getText("address");
    Office office = messenger.getOffice();
    String staffId = office.findStaffId(address);
    if (staffId == null) {
      if (office.getState() == Office.State.AWAITING_SYNC && !office.listStaff().isEmpty()) {
        throw new RefusedException(
            "office_inactive",
            "'"
                + address
                + "' may be the ID of a worker whom the restored backup lacks; run 'staff sync' first");
      }
    } else if (!staffId.equals(ContactNames.getKey(address))) {
      Contact named = messenger.findContact(address);
      if (named != null
          ? !staffId.equals(named.staffId())
          : office.listSplitLists().containsKey(address)) {
        throw new MalformedDataException(
            "the address '"
                + address
                + "' is ambiguous: it is a name, and a spelling of the staff ID '"
                + staffId
                + "'; use that ID, or the contact's ID");
      }
    }
    return parameters.withRenamed("address", staffId == null ? "to" : "staff_id");
  }

  JsonNode describeOffice() {
    Office office = messenger.getOffice();
    ObjectNode result =
        Json.createObject()
            .put("name", office.getName())
            .put("state", JsonViews.formatName(office.getState()))
            .put("key", Hex.toHexString(office.getPublicKey()));
    ObjectNode splitLists = result.putObject("split_lists");
    office.listSplitLists().forEach((name, parts) -> parts.forEach(splitLists.putArray(name)::add));
    return result;
  }

  JsonNode inspectCard() {
    Card card = messenger.inspectCard(parameters.getText("uri"));
    return Json.createObject()
        .put("office", card == null ? null : card.officeName())
        .put("authorized", card != null && card.isAuthorized());
  }

  JsonNode listStaff() {
    return JsonViews.toArray(
        messenger.getOffice().listStaff(),
        worker ->
            toJson(worker.entry())
                .put("contact_id", JsonViews.formatId(worker.contactId()))
                .put("contact_name", worker.contactName())
                .put("card", worker.card())
                .put("has_left_group", worker.hasLeftGroup()));
  }

  JsonNode putStaff() {
    // A refusal of the rows must not leave a group renamed.
    parameters.checkExclusive("renames", "rows");
    if (parameters.has("renames")) {
      List<GroupRename> renames = new ArrayList<>();
      parameters.getObjects("renames", MAX_ROW_COUNT).forEach(each -> renames.add(toRename(each)));
      messenger.getOffice().renameGroups(renames);
      return Json.createObject();
    }
    List<StaffEntry> entries = new ArrayList<>();
    for (ObjectNode row : parameters.getObjects("rows", MAX_ROW_COUNT)) {
      // A misspelled field would take the worker out of a group.
      Parameters.checkNames(ROW_FIELDS, row);
      entries.add(toEntry(row));
    }
    messenger.getOffice().putStaff(entries);
    return Json.createObject();
  }

  JsonNode removeStaff() {
    messenger.getOffice().removeStaff(parameters.getTexts("ids"));
    return Json.createObject();
  }

  JsonNode listDevices() {
    return JsonViews.toArray(
        messenger.getOffice().listDevices(),
        device ->
            Json.createObject()
                .put("id", device.entry().id())
                .put("name", device.entry().name())
                .put("village", device.entry().village())
                .put("device_key", Base64.getEncoder().encodeToString(device.deviceKey()))
                .put("holder", device.holderNumber() < 0 ? null : device.holderNumber())
                .put("state", JsonViews.formatName(device.state())));
  }

  JsonNode forwardGrants() {
    List<SealedGrant> grants = new ArrayList<>();
    for (ObjectNode grant : parameters.getObjects("grants", MAX_ROW_COUNT)) {
      Parameters fields = new Parameters(grant);
      grants.add(new SealedGrant(fields.getBytes("device_key"), fields.getBytes("grant")));
    }
    return Json.createObject().put("forwarded_count", messenger.getOffice().forwardGrants(grants));
  }

  JsonNode finishSync() {
    messenger.getOffice().finishSync();
    return describeOffice();
  }
}
