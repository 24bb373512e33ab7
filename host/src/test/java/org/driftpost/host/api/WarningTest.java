package org.driftpost.host.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WarningTest {
  /** The page shows the excluded warnings in the alarm banner or in their conversations. */
  @ParameterizedTest
  @EnumSource(
      value = Warning.class,
      mode = EnumSource.Mode.EXCLUDE,
      names = {"ALARMS_OPEN", "CONTACT_NEEDS_DECISION", "MESSAGES_REFUSED"})
  void warningHasATitleAndATextOnThePage(Warning warning) throws IOException {
    String key = "warning." + JsonViews.formatName(warning);
    try (InputStream input =
        NodeApi.class.getResourceAsStream("/org/driftpost/host/web/locales/en.json")) {
      JsonNode locale = Json.getMapper().readTree(input);
      assertThat(locale.fieldNames()).toIterable().contains(key, key + ".text");
    }
  }
}
