package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.driftpost.core.channel.api.Messenger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageTextTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "भोलि बिहान स्वास्थ्य चौकीमा खोप आउँछ। ",
        "আগামীকাল সকালে টিকা আসবে। সব শিশুকে নিয়ে আসুন। ",
        "Завтра утром привезут вакцину, приводите детей. ",
        "غدا صباحا يصل اللقاح إلى العيادة، أحضروا الأطفال. ",
        "พรุ่งนี้เช้าวัคซีนจะมาถึงคลินิก ",
        "Mañana llegará la vacuna, ¿cuántos niños hay? "
      })
  void twoHundredCharactersOfOneAlphabetFit(String sentence) {
    String text = sentence.repeat(10).substring(0, 200);
    byte[] bytes = MessageText.encode(text);

    assertThat(bytes.length).isLessThanOrEqualTo(Messenger.MAX_MESSAGE_BYTES);
    assertThat(MessageText.decode(bytes)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(ints = {0x1E922, 0x1140E, 0x10D00, 0x11107})
  void twoHundredLettersOfASupplementaryAlphabetFit(int firstLetter) {
    StringBuilder text = new StringBuilder("\u061f\t");
    for (int index = 0; index < 200; index++) {
      text.appendCodePoint(index % 6 == 5 ? ' ' : firstLetter + index % 25);
    }
    assertThat(MessageText.decode(MessageText.encodeForSending(text.toString())))
        .isEqualTo(text.toString());
  }

  @Example
  void privateUseCharactersThatTheLibraryCorruptsStayIntact() {
    String text = "\ue052\ue015\ufe92";
    assertThat(MessageText.decode(MessageText.encode(text))).isEqualTo(text);
  }

  @Property
  void anyTextSurvivesAndNeverGrows(@ForAll @Size(max = 80) List<Character> characters) {
    StringBuilder builder = new StringBuilder();
    characters.forEach(builder::append);
    byte[] plain = builder.toString().getBytes(UTF_8);
    String text = new String(plain, UTF_8);

    assertThat(MessageText.decode(MessageText.encode(text))).isEqualTo(text);
    assertThat(MessageText.encode(text).length).isLessThanOrEqualTo(plain.length);
    assertThat(MessageText.decode(plain)).as("a message stored as UTF-8").isEqualTo(text);
  }

  @Property
  void anyBytesDecodeToValidUnicode(@ForAll @Size(min = 1, max = 230) byte[] bytes) {
    bytes[0] = (byte) 0xff;
    assertThat(UTF_8.newEncoder().canEncode(MessageText.decode(bytes))).isTrue();
  }
}
