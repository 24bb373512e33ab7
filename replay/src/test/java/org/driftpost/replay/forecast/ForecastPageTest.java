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

  @Test
  void villageIsNamedIfTheChangesLowerItBeyondBothIntervals() {
    putVillage("", "Camp", 0.95);
    putVillage("", "Ford", 0.9);
    putVillage("/what_if", "Camp", 0.27);
    putVillage("/what_if", "Ford", 0.85);
    putVillage("/what_if", "Bridge", 0.5);

    assertThat(ForecastPage.listSentences(report))
        .contains("With your changes, these villages clearly fall: Camp from 95% to 27%.")
        .noneMatch(sentence -> sentence.startsWith("No village"));
  }

  private void putVillage(String casePointer, String name, double share) {
    report
        .withArray(casePointer + "/delivery_by_village")
        .addObject()
        .put("village", name)
        .put("within_ttl", share)
        .putArray("within_ttl_interval")
        .add(share - 0.05)
        .add(share + 0.05);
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
