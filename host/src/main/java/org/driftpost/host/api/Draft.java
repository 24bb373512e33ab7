package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.MalformedDataException;

/**
 * An unsent text with the idempotency key under which it will be sent, so that a page that was
 * reloaded during a send repeats that key. Stored as the key, one byte that holds the urgent mark,
 * and the text, both in UTF-8.
 */
record Draft(String text, String idempotencyKey, boolean urgent) {
  private static final byte ORDINARY_MARK = 0;

  /** UTF-8 never has this byte. */
  private static final byte URGENT_MARK = (byte) 0xfe;

  /** The drafts of merged contacts become one text, which is a new message and has no key. */
  static Draft decode(byte[] bytes) {
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == Messenger.DRAFT_SEPARATOR) {
        Draft first = decode(Arrays.copyOf(bytes, index));
        Draft rest = decode(Arrays.copyOfRange(bytes, index + 1, bytes.length));
        String text = first.text.equals(rest.text) ? first.text : first.text + "\n" + rest.text;
        return new Draft(text, "", first.urgent || rest.urgent);
      }
    }
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == ORDINARY_MARK || bytes[index] == URGENT_MARK) {
        String text = new String(bytes, index + 1, bytes.length - index - 1, UTF_8);
        return new Draft(text, new String(bytes, 0, index, UTF_8), bytes[index] == URGENT_MARK);
      }
    }
    return new Draft("", "", false);
  }

  byte[] encode() {
    if (idempotencyKey.indexOf(0) >= 0) {
      throw new MalformedDataException("parameter 'idempotency_key' must not hold U+0000");
    }
    if (text.isEmpty()) {
      return new byte[0];
    }
    byte[] bytes = (idempotencyKey + "\0" + text).getBytes(UTF_8);
    bytes[idempotencyKey.getBytes(UTF_8).length] = urgent ? URGENT_MARK : ORDINARY_MARK;
    return bytes;
  }

  ObjectNode toJson() {
    return Json.createObject()
        .put("text", text)
        .put("idempotency_key", idempotencyKey.isEmpty() ? null : idempotencyKey)
        .put("urgent", urgent);
  }
}
