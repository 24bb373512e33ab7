package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.NodeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TranslationsTest {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\w+}");

  @ParameterizedTest
  @ValueSource(strings = {"ne", "es"})
  void translationHasTheEnglishKeysAndPlaceholdersAndStatesItsOrigin(String language)
      throws IOException {
    JsonNode translation = readLocale(language);
    assertThat(listPlaceholders(translation)).isEqualTo(listPlaceholders(readLocale("en")));
    assertThat(translation.path("meta.credit").asText()).startsWith("Model-translated");
  }

  @Test
  void englishHasNoTechnicalTerms() throws IOException {
    for (JsonNode text : readLocale("en")) {
      assertThat(text.toString())
          .doesNotContainPattern("(?i)\\b(daemon|node|checksum|token|bytes?|envelope|peer|API)\\b");
    }
  }

  @Test
  void everyProblemAndQueuedReasonHasItsText() throws IOException {
    assertThat(listPlaceholders(readLocale("en")))
        .containsKeys(listKeys("notice.", Contact.Problem.values()))
        .containsKeys(listKeys("contact.", Contact.Problem.values()))
        .containsKeys(listKeys("queued.", SentMessage.QueuedReason.values()));
  }

  private static String[] listKeys(String prefix, Enum<?>[] values) {
    return Arrays.stream(values)
        .map(value -> prefix + value.name().toLowerCase(Locale.ROOT))
        .toArray(String[]::new);
  }

  private static Map<String, List<String>> listPlaceholders(JsonNode locale) {
    Map<String, List<String>> placeholdersByKey = new TreeMap<>();
    for (Map.Entry<String, JsonNode> entry : locale.properties()) {
      String text = entry.getValue().toString();
      placeholdersByKey.put(
          entry.getKey(),
          PLACEHOLDER.matcher(text).results().map(MatchResult::group).distinct().sorted().toList());
    }
    return placeholdersByKey;
  }

  private static JsonNode readLocale(String language) throws IOException {
    try (InputStream input =
        NodeApi.class.getResourceAsStream(
            "/org/driftpost/host/web/locales/" + language + ".json")) {
      return Json.getMapper().readTree(input);
    }
  }
}
