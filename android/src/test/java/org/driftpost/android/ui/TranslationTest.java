package org.driftpost.android.ui;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TranslationTest {
  private static final Pattern TRANSLATABLE_NAME = Pattern.compile("<string name=\"(\\w+)\">");

  @ParameterizedTest
  @ValueSource(strings = {"values-ne", "values-es"})
  void translationHasEveryString(String directory) throws IOException {
    assertThat(listNames(directory)).isNotEmpty().isEqualTo(listNames("values"));
  }

  private static List<String> listNames(String directory) throws IOException {
    String xml = Files.readString(Path.of("src/main/res", directory, "strings.xml"));
    return TRANSLATABLE_NAME.matcher(xml).results().map(match -> match.group(1)).toList();
  }
}
