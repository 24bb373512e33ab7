package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.ContactNames;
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

  ContactIndex(NodeSession node) {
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

  /** Returns whether a contact has {@code name}, and a removed, blocked one also had it. */
  boolean isNameReused(String name) {
    return findContact(name) != null && blockedKeys.contains(ContactNames.getKey(name));
  }

  String getContactId(String name) {
    JsonNode contact = findContact(name);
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
