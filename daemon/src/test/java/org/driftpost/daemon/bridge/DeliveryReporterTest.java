package org.driftpost.daemon.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.host.api.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryReporterTest {
  @ParameterizedTest
  @CsvSource({
    "delivered,0,0,delivered",
    "delivered,1,0,unconfirmed",
    "delivered,0,1,refused",
    "sent,1,1,sent"
  })
  void groupMessageIsDeliveredOnlyIfNoMemberLacksIt(
      String state, int missedCount, int refusedCount, String expectedState) {
    ObjectNode message = Json.createObject().put("state", state);
    message.put("missed_count", missedCount).put("refused_count", refusedCount);

    assertThat(DeliveryReporter.getState(message)).isEqualTo(expectedState);
  }
}
