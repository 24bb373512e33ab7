package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.formatId;
import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.RefusedException;

/** The operations on contacts, invitations, introductions and groups, for one request. */
record ContactHandlers(Messenger messenger, Parameters parameters) {
  JsonNode createInvitation() {
    String name = parameters.getText("name");
    String uri = messenger.createInvitation(name, parameters.getIdempotencyKey());
    return describeInvitation(Parameters.findContactByName(messenger, name), uri);
  }

  List<Contact> listContacts() {
    return parameters.has("name") || parameters.has("contact_id")
        ? List.of(findContact())
        : messenger.listContacts();
  }

  JsonNode getInvitation() {
    Contact contact = findContact();
    String uri = messenger.findInvitation(contact.id());
    if (uri == null) {
      throw new RefusedException(
          "nothing_pending", "'" + contact.name() + "' has no unanswered invitation");
    }
    return describeInvitation(contact, uri);
  }

  JsonNode acceptInvitation() {
    String uri = parameters.getText("uri");
    boolean takesCardName = !parameters.has("name") && messenger.inspectCard(uri) != null;
    return describeContact(
        messenger.acceptInvitation(takesCardName ? "" : parameters.getText("name"), uri));
  }

  JsonNode renameContact() {
    long id = findContact().id();
    messenger.renameContact(id, parameters.getText("new_name"));
    return describeContact(id);
  }

  JsonNode confirmContact() {
    Contact contact = findContact();
    if (parameters.has("new_name")) {
      if (contact.state() != Contact.State.INTRODUCED) {
        throw new RefusedException(
            "nothing_pending", "'" + contact.name() + "' is not a pending introduction");
      }
      messenger.renameContact(contact.id(), parameters.getText("new_name"));
    }
    try {
      messenger.confirmContact(contact.id());
    } catch (RefusedException refusal) {
      // A refusal must change nothing.
      if (parameters.has("new_name")) {
        messenger.renameContact(contact.id(), contact.name());
      }
      throw refusal;
    }
    return describeContact(contact.id());
  }

  JsonNode declineContact() {
    messenger.declineContact(findContact().id());
    return Json.createObject();
  }

  JsonNode listIntroducedContacts() {
    return toArray(messenger.listIntroducedContacts(findContact().id()), JsonViews::toJson);
  }

  JsonNode removeContact() {
    Contact contact = findContact();
    boolean deleteMessages = parameters.getFlag("delete_messages");
    List<Contact> removed = new ArrayList<>();
    if (parameters.getFlag("remove_introduced")) {
      removed.addAll(messenger.listIntroducedContacts(contact.id()));
    }
    // The introducer goes last, so that a repeat after a crash still finds the others.
    removed.add(contact);
    for (Contact each : removed) {
      // The second deletion erases the name from the block, and the first survives a crash.
      deleteIf(deleteMessages, each);
      // Removing an introducer declines its pending introductions.
      if (messenger.findContact(each.name()) != null) {
        messenger.removeContact(each.name());
      }
      deleteIf(deleteMessages && !parameters.getFlag("keep_name"), each);
    }
    ObjectNode result = Json.createObject();
    ArrayNode names = result.putArray("removed");
    removed.forEach(each -> names.add(each.name()));
    return result;
  }

  JsonNode unblockContact() {
    parameters.checkExclusive("name", "contact_id");
    long id = parameters.has("contact_id") ? parameters.getId("contact_id") : findBlocked().id();
    messenger.unblockContact(id);
    return describeContact(id);
  }

  JsonNode replaceContact() {
    Contact contact = findContact();
    return describeInvitation(contact, messenger.replaceContact(contact.name()));
  }

  JsonNode reportReplacement() {
    messenger.reportReplacement(
        parameters.getContact(messenger, "replaced", "replaced_id").id(),
        parameters.getContact(messenger, "recipient", "recipient_id").id());
    return Json.createObject();
  }

  JsonNode introduceContacts() {
    messenger.introduceContacts(
        parameters.getContact(messenger, "first", "first_id").name(),
        parameters.getContact(messenger, "second", "second_id").name());
    return Json.createObject();
  }

  JsonNode createGroup() {
    return describeContact(
        messenger.createGroup(
            parameters.getText("name"), listMemberNames(), parameters.getFlag("announce_only")));
  }

  JsonNode setGroupMembers() {
    long id = findContact().id();
    messenger.setGroupMembers(id, listMemberNames());
    return describeContact(id);
  }

  JsonNode leaveGroup() {
    long id = findContact().id();
    messenger.leaveGroup(id);
    return describeContact(id);
  }

  JsonNode listGroupMembers() {
    Contact contact = findContact();
    Contact.Group group = contact.group();
    if (group == null) {
      throw new RefusedException("unknown_contact", "'" + contact.name() + "' is not a group");
    }
    List<Contact> members = new ArrayList<>();
    for (long id : group.memberIds()) {
      Contact member = messenger.findContact(id);
      if (member != null && member.state() != Contact.State.REMOVED) {
        members.add(member);
      }
    }
    return toArray(members, JsonViews::toJson);
  }

  private List<String> listMemberNames() {
    parameters.checkExclusive("members", "member_ids");
    return parameters.has("member_ids")
        ? Arrays.stream(parameters.getIds("member_ids"))
            .mapToObj(id -> Parameters.findContactById(messenger, id).name())
            .collect(Collectors.toList())
        : parameters.getTexts("members");
  }

  private Contact findContact() {
    return parameters.getContact(messenger, "name", "contact_id");
  }

  private Contact findBlocked() {
    String name = parameters.getText("name");
    List<Contact> matches = new ArrayList<>(messenger.listBlockedContacts());
    matches.removeIf(
        contact -> !ContactNames.getKey(contact.name()).equals(ContactNames.getKey(name)));
    if (matches.size() != 1) {
      throw new RefusedException(
          "unknown_contact",
          matches.isEmpty()
              ? "there is no blocked contact named '" + name + "'"
              : matches.size() + " blocked contacts are named '" + name + "'; give the contact_id");
    }
    return matches.get(0);
  }

  private void deleteIf(boolean deleteMessages, Contact contact) {
    if (deleteMessages && messenger.findContact(contact.id()) != null) {
      messenger.deleteConversation(contact.id());
    }
  }

  private JsonNode describeContact(long id) {
    return JsonViews.toJson(Objects.requireNonNull(messenger.findContact(id)));
  }

  private static JsonNode describeInvitation(Contact contact, String uri) {
    return Json.createObject()
        .put("contact_id", formatId(contact.id()))
        .put("name", contact.name())
        .put("uri", uri);
  }
}
