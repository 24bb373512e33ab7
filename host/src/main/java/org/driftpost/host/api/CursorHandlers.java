package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.SEQUENCE_NUMBER_FIELD;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.channel.api.Messenger;

/** The operations on the inbox's named cursors, for one request. */
record CursorHandlers(Messenger messenger, Parameters parameters) {
  JsonNode listCursors() {
    ArrayNode cursors = Json.createArray();
    messenger.listCursors().forEach((name, number) -> cursors.add(describeCursor(name, number)));
    return cursors;
  }

  JsonNode setCursor() {
    String name = parameters.getText("name");
    long sequenceNumber = parameters.getSequenceNumber(SEQUENCE_NUMBER_FIELD);
    messenger.setCursor(name, sequenceNumber);
    return describeCursor(name, sequenceNumber);
  }

  JsonNode deleteCursor() {
    messenger.deleteCursor(parameters.getText("name"));
    return Json.createObject();
  }

  private static ObjectNode describeCursor(String name, long sequenceNumber) {
    return Json.createObject().put("name", name).put(SEQUENCE_NUMBER_FIELD, sequenceNumber);
  }
}
