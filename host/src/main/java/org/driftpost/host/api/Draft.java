package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.MalformedDataException;

/**
 * An unsent text with the idempotency key under which it will be sent, so that a page that was
 * reloaded during a send repeats that key. Stored as UTF-8: the key, a zero byte, the text.
 */
record Draft(String text, String idempotencyKey) {
  /** The drafts of merged contacts become one text, which is a new message and has no key. */
  static Draft decode(byte[] bytes) {
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == Messenger.DRAFT_SEPARATOR) {
        String first = decode(Arrays.copyOf(bytes, index)).text;
        String rest = decode(Arrays.copyOfRange(bytes, index + 1, bytes.length)).text;
        return new Draft(first.equals(rest) ? first : first + "\n" + rest, "");
      }
    }
    String[] fields = new String(bytes, UTF_8).split("\0", 2);
    return fields.length == 2 ? new Draft(fields[1], fields[0]) : new Draft("", "");
  }

  byte[] encode() {
    if (idempotencyKey.indexOf(0) >= 0) {
      throw new MalformedDataException("parameter 'idempotency_key' must not hold U+0000");
    }
    return text.isEmpty() ? new byte[0] : (idempotencyKey + "\0" + text).getBytes(UTF_8);
  }

  ObjectNode toJson() {
    return Json.createObject()
        .put("text", text)
        .put("idempotency_key", idempotencyKey.isEmpty() ? null : idempotencyKey);
  }
}
