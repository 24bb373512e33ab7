package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.host.api.MessageText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageTextsTest {
  @ParameterizedTest
  @ValueSource(strings = {"ok", "Mañana llega el camión", "पानी छैन", "明天没有水", "rain 🌧 at noon"})
  void textIsCutFromTheLinesToItsSize(String line) {
    for (int size = 1; size <= Messenger.MAX_MESSAGE_BYTES; size++) {
      byte[] text =
          MessageTexts.createText(List.of(line), size, RandomStream.TEXT.create(1, size, 0));

      assertThat(text.length).isBetween(size - 3, size).isPositive();
      assertThat((line + " ").repeat(size)).startsWith(MessageText.decode(text).stripTrailing());
    }
  }
}
