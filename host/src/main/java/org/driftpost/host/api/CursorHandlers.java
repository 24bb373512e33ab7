package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.SEQUENCE_NUMBER_FIELD;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Objects;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.RefusedException;

/** The operations on named cursors and holds, for one request. */
record CursorHandlers(Messenger messenger, Parameters parameters) {
  private static final int MAX_LISTED_COUNT = 1000;
  private static final String PREVIOUS_NUMBER_FIELD = "previous_sequence_number";

  JsonNode listCursors() {
    ArrayNode cursors = Json.createArray();
    messenger.listCursors().forEach((name, number) -> cursors.add(describeCursor(name, number)));
    return cursors;
  }

  JsonNode setCursor() {
    String name = parameters.getText("name");
    long sequenceNumber = parameters.getSequenceNumber(SEQUENCE_NUMBER_FIELD);
    if (parameters.has(PREVIOUS_NUMBER_FIELD)) {
      long expectedNumber = parameters.getSequenceNumber(PREVIOUS_NUMBER_FIELD);
      if (messenger.listCursors().getOrDefault(name, -1L) != expectedNumber) {
        throw new RefusedException(
            "cursor_moved", "the cursor '" + name + "' is not at " + expectedNumber);
      }
    }
    messenger.setCursor(name, sequenceNumber);
    return describeCursor(name, Objects.requireNonNull(messenger.listCursors().get(name)));
  }

  JsonNode listHolds() {
    long afterNumber = parameters.has("after") ? parameters.getSequenceNumber("after") : 0;
    ArrayNode numbers = Json.createArray();
    messenger
        .listHolds(parameters.getText("name"), afterNumber, MAX_LISTED_COUNT)
        .forEach(numbers::add);
    return numbers;
  }

  JsonNode holdMessage() {
    messenger.holdMessage(
        parameters.getText("name"), parameters.getSequenceNumber(SEQUENCE_NUMBER_FIELD));
    return Json.createObject();
  }

  JsonNode releaseMessage() {
    messenger.releaseMessage(
        parameters.getText("name"), parameters.getSequenceNumber(SEQUENCE_NUMBER_FIELD));
    return Json.createObject();
  }

  JsonNode deleteCursor() {
    messenger.deleteCursor(parameters.getText("name"));
    return Json.createObject();
  }

  private static ObjectNode describeCursor(String name, long sequenceNumber) {
    return Json.createObject().put("name", name).put(SEQUENCE_NUMBER_FIELD, sequenceNumber);
  }
}
