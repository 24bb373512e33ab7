package org.driftpost.daemon.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.driftpost.host.api.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageFieldsTest {
  @ParameterizedTest
  @CsvSource({
    "017,017",
    "W/8.a_b-c,W/8.a_b-c",
    "NP 17,id:0a",
    "é8,id:0a",
    "+17,id:0a",
    "id:0b,id:0a",
    ",id:0a"
  })
  void fromIsTheStaffIdOnlyIfGatewaysPassItUnchanged(String staffId, String expectedAddress) {
    JsonNode message = Json.createObject().put("contact_id", "0a").put("staff_id", staffId);

    assertThat(MessageFields.convertMessage(message).path("from").asText())
        .isEqualTo(expectedAddress);
  }
}
