package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.model.MalformedDataException;

/**
 * An unsent text with the idempotency key under which it will be sent, so that a page that was
 * reloaded during a send repeats that key. Stored as UTF-8: the key, a zero byte, the text.
 */
record Draft(String text, String idempotencyKey) {
  static Draft decode(byte[] bytes) {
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
