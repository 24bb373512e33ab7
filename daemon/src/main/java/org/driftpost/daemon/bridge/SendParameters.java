package org.driftpost.daemon.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.host.api.Json;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a far end's request, from its query and its body. Gateways add others, which
 * are ignored. Values stay bytes until they are read, since {@code text} has its own charset.
 */
final class SendParameters {
  private static final List<String> NAMES =
      List.of("to", "text", "id", "charset", "ttl_seconds", "validity", "urgent");

  private final Map<String, byte[]> valuesByName = new HashMap<>();

  /** A JSON string is Unicode already, so {@code charset} does not apply to it. */
  private boolean isTextFromJson;

  void addForm(byte[] form) {
    for (String pair : new String(form, ISO_8859_1).split("&", -1)) {
      String[] parts = pair.split("=", 2);
      try {
        String value = URLDecoder.decode(parts.length == 2 ? parts[1] : "", ISO_8859_1);
        putValue(parts[0], value.getBytes(ISO_8859_1));
      } catch (IllegalArgumentException e) {
        throw new MalformedDataException("a parameter has an invalid percent escape");
      }
    }
  }

  void addJson(byte[] body) {
    JsonNode object;
    try {
      object = Json.getMapper().readTree(body);
    } catch (IOException e) {
      throw new MalformedDataException("the body is not valid JSON");
    }
    for (String name : NAMES) {
      JsonNode value = object.path(name);
      if (value.isContainerNode() || !UTF_8.newEncoder().canEncode(value.asText())) {
        throw new MalformedDataException("parameter '" + name + "' must be one valid value");
      }
      putValue(name, value.asText("").getBytes(UTF_8));
    }
    isTextFromJson = !object.path("text").asText("").isEmpty();
  }

  private void putValue(String name, byte[] value) {
    if (NAMES.contains(name) && value.length > 0 && valuesByName.put(name, value) != null) {
      throw new MalformedDataException("parameter '" + name + "' is repeated");
    }
  }

  /** Returns null if the parameter is absent or empty. */
  @Nullable String findValue(String name) {
    byte[] value = valuesByName.get(name);
    if (value == null) {
      return null;
    }
    Charset charset = name.equals("text") && !isTextFromJson ? getTextCharset() : UTF_8;
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(value)).toString();
    } catch (CharacterCodingException e) {
      throw new MalformedDataException("parameter '" + name + "' is not valid " + charset);
    }
  }

  String getValue(String name) {
    String value = findValue(name);
    if (value == null) {
      throw new MalformedDataException("parameter '" + name + "' is missing");
    }
    return value;
  }

  /** Kannel's {@code validity} has the remaining minutes, rounded down. */
  @Nullable String findTtlSeconds() {
    String ttlSeconds = findValue("ttl_seconds");
    String validity = findValue("validity");
    if (ttlSeconds != null || validity == null) {
      return ttlSeconds;
    }
    if (!validity.matches("\\d{1,9}")) {
      throw new MalformedDataException("parameter 'validity' must be a number of minutes");
    }
    long seconds = TimeUnit.MINUTES.toSeconds(Math.max(1, Long.parseLong(validity)));
    return String.valueOf(Math.min(seconds, Messenger.MAX_TTL_SECONDS));
  }

  private Charset getTextCharset() {
    String name = findValue("charset");
    try {
      return name == null ? UTF_8 : Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("parameter 'charset' must be a name such as UTF-16BE");
    }
  }
}
