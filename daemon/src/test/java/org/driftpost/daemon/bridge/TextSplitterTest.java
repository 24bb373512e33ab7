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

  @ParameterizedTest
  @ValueSource(strings = {"10-15", "2.5mg", "https://example.org/a-b", "+977-1-555"})
  void tokenAtTheLimitStaysWhole(String token) {
    for (int length = 200; length < 231; length++) {
      assertThat(TextSplitter.splitText("x".repeat(length) + " " + token + " end".repeat(9), 10))
          .anyMatch(part -> part.contains(token));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"漢", "あ", "ab-"})
  void linesThatEachFillHalfAMessageShareParts(String unit) {
    String line = unit;
    while (MessageText.encode(line).length <= Messenger.MAX_MESSAGE_BYTES / 2) {
      line += unit;
    }
    String text = (line + "\n").repeat(11);

    assertThat(String.join("", TextSplitter.splitText(text, 10))).isEqualToIgnoringNewLines(text);
  }

  @Test
  void emojiSequenceStaysWhole() {
    String nurse = "\ud83d\udc69\ud83c\udffd\u200d\u2695\ufe0f";

    assertThat(TextSplitter.splitText(nurse.repeat(60), 10))
        .allMatch(part -> part.replace(nurse, "").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00a0", "\u200b", "\ufeff"})
  void invisibleCharactersGiveNoBlankPart(String blank) {
    assertThat(TextSplitter.splitText("x".repeat(229) + "\n" + blank, 10)).hasSize(1);
    assertThat(TextSplitter.splitText("a " + blank.repeat(900) + "b", 10))
        .noneMatch(MessageText::isBlank);
  }

  @Test
  void previousPartsKeepANoBreakSpaceAtACut() {
    String first = "x".repeat(229) + "\n";
    String second = "\u00a0" + "y".repeat(150) + "\n";
    String third = "z".repeat(100);

    assertThat(TextSplitter.splitAtLineBreaks(first + second + third, 10))
        .containsExactly(first, second, third);
  }

  @Test
  void longWhiteSpaceGivesNoBlankPart() {
    assertThat(TextSplitter.splitText("a" + " ".repeat(900) + "b" + " ".repeat(900), 10))
        .map(String::strip)
        .containsExactly("a", "b");
  }
}
