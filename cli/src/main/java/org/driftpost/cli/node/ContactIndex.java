package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;

/** A snapshot of a node's contacts, by name and by the name from which a numbered one derives. */
final class ContactIndex {
  /** An export numbers a repeated name as "Ram (2)", and an introduction as "Ram-2". */
  private static final Pattern NUMBERED_NAME = Pattern.compile("(.+?)( \\(\\d+\\)|-\\d+)+");

  /** An introduction shortens a name to this length before it adds the number. */
  private static final int MAX_NUMBERED_NAME_BYTES = ContactNames.MAX_CHARACTERS - 8;

  private final Map<String, JsonNode> contactsByKey = new HashMap<>();
  private final Map<String, List<String>> numberedNamesByKey = new HashMap<>();
  private final Set<String> blockedKeys = new HashSet<>();

  private final NodeSession node;
  private final byte[] ownKey;

  ContactIndex(NodeSession node) {
    this.node = node;
    ownKey = HexFormat.of().parseHex(node.execute(Route.GET_OFFICE).path("key").asText());
    for (JsonNode contact : node.execute(Route.LIST_BLOCKED_CONTACTS)) {
      blockedKeys.add(ContactNames.getKey(contact.path("name").asText()));
    }
    for (JsonNode contact : node.execute(Route.LIST_CONTACTS)) {
      String name = contact.path("name").asText();
      String key = ContactNames.getKey(name);
      contactsByKey.put(key, contact);
      Matcher matcher = NUMBERED_NAME.matcher(key);
      if (matcher.matches()) {
        numberedNamesByKey.computeIfAbsent(matcher.group(1), unused -> new ArrayList<>()).add(name);
      }
    }
  }

  @Nullable JsonNode findContact(String name) {
    return contactsByKey.get(ContactNames.getKey(name));
  }

  /** Also finds a contact by a former name, as a send does. */
  @Nullable JsonNode resolveName(String name) {
    JsonNode contact = findContact(name);
    return contact != null ? contact : requestContact("name", name);
  }

  /** Returns whether {@code contact} has the ID, or has been merged with the one that had it. */
  boolean hasId(JsonNode contact, String contactId) {
    JsonNode present =
        contact.path("contact_id").asText().equals(contactId)
            ? contact
            : requestContact("contact_id", contactId);
    return present != null && present.path("contact_id").equals(contact.path("contact_id"));
  }

  private @Nullable JsonNode requestContact(String parameter, String value) {
    try {
      return node.execute(Route.LIST_CONTACTS, createObject().put(parameter, value)).get(0);
    } catch (ApiError | RefusedException e) {
      if (!ApiError.convertException(e).getCode().equals("unknown_contact")) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Returns false if {@code uri} may be the invitation of an earlier holder of {@code name}. The
   * node forgets an invitation of its own once it is used.
   */
  boolean isInvitationOf(String uri, String name) {
    JsonNode contact = resolveName(name);
    if (contact == null) {
      return true;
    }
    if (isOtherNodesInvitation(uri)) {
      return !blockedKeys.contains(ContactNames.getKey(name));
    }
    return contact.path("state").asText().equals("invited")
        && node.execute(Route.GET_INVITATION, createObject().put("name", name))
            .path("uri")
            .asText()
            .equals(uri);
  }

  private boolean isOtherNodesInvitation(String uri) {
    try {
      return !Arrays.equals(Invitation.parse(uri).staticKey(), ownKey);
    } catch (RefusedException invalid) {
      return false;
    }
  }

  String getContactId(String name) {
    JsonNode contact = resolveName(name);
    if (contact == null) {
      throw ContactNames.createUnknownRefusal(name);
    }
    return contact.path("contact_id").asText();
  }

  /** Returns the names of the contacts that have {@code name}, with or without a number. */
  List<String> listNamesakes(String name) {
    List<String> names = new ArrayList<>();
    JsonNode contact = findContact(name);
    if (contact != null) {
      names.add(contact.path("name").asText());
    }
    Stream.of(name, ContactNames.truncate(name, MAX_NUMBERED_NAME_BYTES))
        .map(ContactNames::getKey)
        .distinct()
        .forEach(key -> names.addAll(numberedNamesByKey.getOrDefault(key, List.of())));
    return names;
  }

  /** Returns the first few of {@code names} in quotes, for an error message. */
  static String formatNames(List<String> names) {
    String quoted = "'" + String.join("', '", names.subList(0, Math.min(5, names.size()))) + "'";
    return names.size() > 5 ? quoted + " and " + (names.size() - 5) + " more" : quoted;
  }
}
