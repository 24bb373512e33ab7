package org.driftpost.daemon.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.host.api.MessageText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextSplitterTest {
  @ParameterizedTest
  @ValueSource(strings = {"word ", "x", "नमस्ते ", "漢字", "🙂a", "e\u0301"})
  void partsFitAndJoinToTheText(String unit) {
    String text = unit.repeat(240).strip();

    List<String> parts = TextSplitter.splitText(text, 10);

    assertThat(String.join("", parts)).isEqualTo(text);
    assertThat(parts)
        .hasSizeGreaterThan(1)
        .allMatch(part -> MessageText.encode(part).length <= Messenger.MAX_MESSAGE_BYTES)
        .allMatch(part -> part.startsWith(unit.strip()) || unit.equals("漢字") || unit.equals("🙂a"))
        .noneMatch(part -> Character.isLowSurrogate(part.charAt(0)));
  }

  @Test
  void longWhiteSpaceGivesNoBlankPart() {
    assertThat(TextSplitter.splitText("a" + " ".repeat(900) + "b" + " ".repeat(900), 10))
        .map(String::strip)
        .containsExactly("a", "b");
  }
}
