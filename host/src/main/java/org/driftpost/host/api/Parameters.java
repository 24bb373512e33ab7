package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.storage.PassphraseCipher;
import org.jspecify.annotations.Nullable;

/** A request's parameters. A missing, unknown or mistyped one is an error that names it. */
public final class Parameters {
  private static final int MAX_YEAR = 2099;
  // The largest integer that a JavaScript number holds exactly.
  private static final long MAX_SEQUENCE_NUMBER = (1L << 53) - 1;

  static final String POSSIBLE_DUPLICATES_FLAG = "include_possible_duplicates";

  private static final Pattern ID = Pattern.compile("\\p{XDigit}{16}");

  private enum InboxOrder {
    DELIVERY,
    WRITING
  }

  private final ObjectNode values;

  public Parameters(Route route, ObjectNode values) {
    this(values);
    checkNames(route.getParameterNames(), values);
  }

  /** Takes the fields of a nested object, whatever their names. */
  Parameters(ObjectNode values) {
    this.values = values;
  }

  static void checkNames(List<String> names, ObjectNode values) {
    for (var property : values.properties()) {
      if (!names.contains(property.getKey())) {
        throw new MalformedDataException(
            "unknown parameter '" + property.getKey() + "'; expected " + names);
      }
    }
  }

  boolean has(String name) {
    return values.hasNonNull(name);
  }

  void checkExclusive(String first, String second) {
    if (has(first) && has(second)) {
      throw new MalformedDataException(
          "parameters '" + first + "' and '" + second + "' exclude each other");
    }
  }

  public String getText(String name) {
    JsonNode value = values.path(name);
    // An unpaired surrogate would silently turn into a question mark.
    if (!value.isTextual() || !UTF_8.newEncoder().canEncode(value.textValue())) {
      throw createError(name, "a string of valid Unicode");
    }
    return value.textValue();
  }

  @Nullable String getOptionalText(String name) {
    return has(name) ? getText(name) : null;
  }

  @Nullable String getIdempotencyKey() {
    String key = getOptionalText("idempotency_key");
    if ("".equals(key)) {
      // An unset shell variable would make each repeat of a text vanish.
      throw new MalformedDataException("parameter 'idempotency_key' must not be empty");
    }
    return key;
  }

  public List<String> getTexts(String name) {
    List<String> texts = new ArrayList<>();
    values.path(name).forEach(element -> texts.add(element.textValue()));
    if (!values.path(name).isArray() || texts.stream().anyMatch(Objects::isNull)) {
      throw createError(name, "an array of strings");
    }
    return texts;
  }

  List<ObjectNode> getObjects(String name, int maxCount) {
    JsonNode array = values.path(name);
    if (!array.isArray()
        || array.size() > maxCount
        || !array.valueStream().allMatch(JsonNode::isObject)) {
      throw createError(name, "an array of at most " + maxCount + " objects");
    }
    return array.valueStream().map(ObjectNode.class::cast).collect(Collectors.toList());
  }

  /** Returns the selection of {@link Route#LIST_INBOX} or {@link Route#LIST_OUTBOX}. */
  MessageQuery getMessageQuery() {
    String contactName = getOptionalText("contact");
    int limit = getCount("limit", Integer.MAX_VALUE, Integer.MAX_VALUE);
    checkExclusive("before", "after");
    if (has("after")) {
      MessageQuery query = MessageQuery.selectAfter(contactName, getSequenceNumber("after"), limit);
      return includesPossibleDuplicates() ? query.withPossibleDuplicates() : query;
    }
    return has("before")
        ? MessageQuery.selectBefore(contactName, getSequenceNumber("before"), limit)
        : MessageQuery.selectNewest(contactName, limit);
  }

  boolean includesPossibleDuplicates() {
    return getFlag(POSSIBLE_DUPLICATES_FLAG);
  }

  long getSequenceNumber(String name) {
    return getLong(name, 0, MAX_SEQUENCE_NUMBER);
  }

  /**
   * A client that pages takes its next cursor from the first or last message, so it needs the order
   * of delivery.
   */
  boolean isWritingOrder() {
    return has("order")
        ? getEnum("order", InboxOrder.values()) == InboxOrder.WRITING
        : !has("limit") && !hasCursor();
  }

  boolean hasCursor() {
    return has("before") || has("after");
  }

  /** Returns the current contact that one of the two parameters selects. */
  Contact getContact(Messenger messenger, String nameParameter, String idParameter) {
    checkExclusive(nameParameter, idParameter);
    return has(idParameter)
        ? findContactById(messenger, getId(idParameter))
        : findContactByName(messenger, getText(nameParameter));
  }

  static Contact findContactById(Messenger messenger, long id) {
    Contact contact = messenger.findContact(id);
    // A removed contact's name may belong to another person by now.
    if (contact == null || contact.state() == Contact.State.REMOVED) {
      throw new RefusedException(
          "unknown_contact", "there is no contact with the ID " + JsonViews.formatId(id));
    }
    return contact;
  }

  static Contact findContactByName(Messenger messenger, String name) {
    Contact contact = messenger.findContact(name);
    if (contact == null) {
      throw ContactNames.createUnknownRefusal(name);
    }
    return contact;
  }

  /** Returns a copy in which {@code newName} has the value of {@code name}. */
  Parameters withRenamed(String name, String newName) {
    ObjectNode copy = values.deepCopy();
    return new Parameters(copy.set(newName, copy.remove(name)));
  }

  long getId(String name) {
    return parseId(name, getText(name));
  }

  long[] getIds(String name) {
    return getTexts(name).stream().mapToLong(text -> parseId(name, text)).toArray();
  }

  private static long parseId(String name, String text) {
    if (!ID.matcher(text).matches()) {
      throw createError(name, "16 hexadecimal digits");
    }
    return Long.parseUnsignedLong(text, 16);
  }

  <T extends Enum<T>> T getEnum(String name, T[] choices) {
    for (T choice : choices) {
      if (choice.name().equalsIgnoreCase(getText(name))) {
        return choice;
      }
    }
    Stream<String> names = Arrays.stream(choices).map(JsonViews::formatName);
    throw createError(name, "one of " + names.collect(Collectors.joining(", ")));
  }

  /** Returns a value from 1 to {@code maximum}, or {@code defaultCount} if there is none. */
  long getCount(String name, long maximum, long defaultCount) {
    return has(name) ? getLong(name, 1, maximum) : defaultCount;
  }

  int getCount(String name, int maximum, int defaultCount) {
    return has(name) ? (int) getLong(name, 1, maximum) : defaultCount;
  }

  long getLong(String name, long minimum, long maximum) {
    // A query string carries numbers as text.
    String digits = values.path(name).asText();
    long value = digits.matches("-?\\d{1,18}") ? Long.parseLong(digits) : Long.MIN_VALUE;
    if (value < minimum || value > maximum) {
      throw createError(name, "an integer from " + minimum + " to " + maximum);
    }
    return value;
  }

  /** Returns false if the parameter is absent. */
  public boolean getFlag(String name) {
    // A query string carries booleans as text.
    String text = has(name) ? values.path(name).asText() : "false";
    if (!text.equals("true") && !text.equals("false")) {
      throw createError(name, "true or false");
    }
    return text.equals("true");
  }

  double getDouble(String name) {
    if (!values.path(name).isNumber()) {
      throw createError(name, "a number");
    }
    return values.path(name).doubleValue();
  }

  Instant getTime(String name) {
    String expected = "a time such as 2030-01-31T18:00:00Z, in the years 1970 to " + MAX_YEAR;
    OffsetDateTime time;
    try {
      time = OffsetDateTime.parse(getText(name));
    } catch (DateTimeException e) {
      throw createError(name, expected);
    }
    if (time.toEpochSecond() < 0 || time.getYear() > MAX_YEAR) {
      throw createError(name, expected);
    }
    return time.toInstant();
  }

  /** Returns the passphrase or the Base64 key that one of the two parameters gives. */
  public byte[] getSecret(String passphraseName, String keyName) {
    checkExclusive(passphraseName, keyName);
    byte[] secret =
        has(keyName)
            ? getBytes(keyName)
            : PassphraseCipher.encodePassphrase(getText(passphraseName));
    if (secret.length == 0) {
      throw createError(has(keyName) ? keyName : passphraseName, "a string that is not empty");
    }
    return secret;
  }

  byte[] getBytes(String name) {
    byte[] bytes;
    try {
      bytes = values.path(name).binaryValue();
    } catch (IOException e) {
      throw createError(name, "a Base64 string");
    }
    if (bytes == null) {
      throw createError(name, "a Base64 string");
    }
    return bytes;
  }

  private static MalformedDataException createError(String name, String expected) {
    return new MalformedDataException("parameter '" + name + "' must be " + expected);
  }
}
