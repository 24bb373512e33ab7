package org.driftpost.replay.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class ForecastPageTest {
  private final ObjectNode report = JsonNodeFactory.instance.objectNode();

  @Test
  void figuresOutOfOrderAreCalledChanceAndRoundedToTheNearestPercent() {
    putShare("", 0.4799);
    putShare("/low", 0.996);
    putShare("/high", 0.4);

    assertThat(ForecastPage.listSentences(report).get(0))
        .contains(
            "48% (",
            "99% (", "higher only by chance; plan with the first figure", "lower only by chance");
  }

  private void putShare(String casePointer, double share) {
    report
        .withObject(casePointer + "/delivery/all")
        .put("within_ttl", share)
        .putArray("within_ttl_interval")
        .add(0)
        .add(1);
  }
}
