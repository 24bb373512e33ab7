package org.driftpost.core.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.text.NetworkTable.NO_ID;
import static org.driftpost.core.text.TextCodec.BUILT_IN;
import static org.driftpost.core.text.TextCodec.MAX_PLAIN_BYTES;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.MalformedDataException;
import org.junit.jupiter.api.Test;

class TextCodecTest {
  private static final byte[] SENTENCE =
      "The road to the clinic is closed. Please send water and medicine by Friday!".getBytes(UTF_8);

  private final Random random = new Random(1);

  @Test
  void textsOfEveryScriptSurviveAndNeverGrow() {
    Map<Character.UnicodeScript, List<Integer>> scripts =
        IntStream.rangeClosed(0, 0x1ffff)
            .boxed()
            .collect(Collectors.groupingBy(Character.UnicodeScript::of));
    for (Character.UnicodeScript script : Character.UnicodeScript.values()) {
      List<Integer> letters = scripts.getOrDefault(script, List.of(0));
      for (int run = 0; run < 8; run++) {
        StringBuilder text = new StringBuilder();
        int alphabetSize = 1 + random.nextInt(letters.size());
        for (int count = random.nextInt(MAX_PLAIN_BYTES / 4); count > 0; count--) {
          text.appendCodePoint(count % 6 == 0 ? ' ' : letters.get(random.nextInt(alphabetSize)));
        }
        assertSurvives(BUILT_IN, text.toString().getBytes(UTF_8));
      }
    }
  }

  @Test
  void arbitraryBytesSurviveUnderEveryBuiltInTable() {
    for (int number = 0; number < BuiltInTables.NAMES.size(); number++) {
      for (int run = 0; run < 60; run++) {
        assertCodeSurvives(BuiltInTables.getTable(number), createBytes());
      }
    }
  }

  @Test
  void runsOfEachByteSurvive() {
    for (int value = 0; value < 256; value++) {
      byte[] text = new byte[MAX_PLAIN_BYTES - value % 7];
      Arrays.fill(text, (byte) value);
      text[0] = (byte) 0xff;
      assertThat(assertSurvives(BUILT_IN, text)).hasSizeLessThan(40);
    }
  }

  @Test
  void sentencesShrinkToUnderHalfWhateverTheirCase() {
    String spanish = "Necesitamos agua y comida para las personas de la escuela del pueblo";
    String english = new String(SENTENCE, UTF_8);
    for (String text : List.of(english, english.toUpperCase(Locale.ROOT), spanish)) {
      assertThat(assertSurvives(BUILT_IN, text.getBytes(UTF_8))).hasSizeLessThan(text.length() / 2);
    }
  }

  /** With another table or model, a device would show a peer's text as another text. */
  @Test
  void builtInTablesAndTheModelAreFixed() {
    List<byte[]> parts = new ArrayList<>();
    for (int number = 0; number < BuiltInTables.NAMES.size(); number++) {
      parts.add(BuiltInTables.readEncoded(BuiltInTables.NAMES.get(number)));
      parts.add(assertCodeSurvives(BuiltInTables.getTable(number), SENTENCE));
    }
    assertThat(HexFormat.of().formatHex(Sha256.hash(parts.toArray(byte[][]::new)), 0, 8))
        .isEqualTo("fe068823837f9602");
  }

  @Test
  void arbitraryCodesAreDecodedOrRejected() {
    int rejectedCount = 0;
    for (int run = 0; run < 3000; run++) {
      byte[] code = new byte[1 + random.nextInt(200)];
      random.nextBytes(code);
      code[0] = (byte) (MAX_PLAIN_BYTES + 1 + random.nextInt(25));
      try {
        assertThat(BUILT_IN.decode(ByteBuffer.wrap(code))).hasSize(code[1] & 0xff);
      } catch (BufferUnderflowException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(300, 2700);
  }

  @Test
  void truncatedCodeIsRejected() {
    byte[] code = BUILT_IN.encode(SENTENCE, NO_ID);

    assertThatThrownBy(() -> BUILT_IN.decode(ByteBuffer.wrap(code, 0, code.length / 2)))
        .isInstanceOf(BufferUnderflowException.class);
  }

  @Test
  void laterTableIsUsedOnlyForARecipientThatHasStatedItOrALaterOne() {
    NetworkTable earlier = new NetworkTable(trainTable("zqx wvk "), false);
    NetworkTable later = new NetworkTable(trainTable("jjf ggh "), false);
    TextCodec codec = new TextCodec(List.of(earlier, later));
    byte[] earlierText = "zqx wvk zqx".getBytes(UTF_8);
    byte[] laterText = "jjf ggh jjf".getBytes(UTF_8);

    assertThat(codec.getStatedId()).isEqualTo(later.getId());
    assertThat(codec.encode(earlierText, NO_ID)).isEqualTo(BUILT_IN.encode(earlierText, NO_ID));
    assertThat(codec.encode(laterText, earlier.getId()))
        .isEqualTo(BUILT_IN.encode(laterText, NO_ID));
    byte[] code = codec.encode(earlierText, later.getId());
    assertThat(new TextCodec(List.of(earlier)).decode(ByteBuffer.wrap(code)))
        .isEqualTo(earlierText);
    assertThatThrownBy(() -> new TextCodec(List.of(later)).decode(ByteBuffer.wrap(code)))
        .isInstanceOf(BufferUnderflowException.class);
  }

  @Test
  void unreadableTableIsNeitherUsedNorStated() {
    byte[] truncated = Arrays.copyOf(trainTable("zqx wvk "), 20);
    NetworkTable later = new NetworkTable(new byte[] {1}, false);
    TextCodec codec = new TextCodec(List.of(new NetworkTable(truncated, true), later));

    assertThat(codec.getStatedId()).isEqualTo(NO_ID);
    assertThat(codec.encode(SENTENCE, later.getId())).isEqualTo(BUILT_IN.encode(SENTENCE, NO_ID));
  }

  @Test
  void alteredTableIsRejectedOrStillLossless() throws IOException {
    byte[] content = inflate(TextTrainer.trainTable(List.of(SENTENCE, SENTENCE), 1000));
    int rejectedCount = 0;
    for (int run = 0; run < 1000; run++) {
      byte[] altered = content.clone();
      altered[random.nextInt(altered.length)] = (byte) random.nextInt();
      try {
        assertCodeSurvives(TextTable.decode(deflate(altered)), SENTENCE);
      } catch (MalformedDataException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(100, 900);
  }

  @Test
  void oversizedTableIsRejected() throws IOException {
    for (byte[] table : List.of(new byte[TextTable.MAX_BYTES + 1], deflate(new byte[5_000_000]))) {
      assertThatThrownBy(() -> TextTable.decode(table)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void tableOmitsASequenceThatOnlyOneTextHolds() {
    List<byte[]> texts =
        List.of("common qzj qzj qzj".getBytes(UTF_8), "common".getBytes(UTF_8), new byte[0]);
    TextTable table = TextTable.decode(TextTrainer.trainTable(texts, 1000));

    assertThat(containsSequence(table, "commo")).isTrue();
    assertThat(containsSequence(table, "qzj")).isFalse();
  }

  @Test
  void tableOfRandomTextsKeepsItsNodeLimit() throws IOException {
    List<byte[]> texts = IntStream.range(0, 500).mapToObj(index -> createBytes()).toList();
    byte[] table = TextTrainer.trainTable(texts, 2000);

    assertThat(inflate(table)).hasSizeLessThanOrEqualTo(25 + 4 * 2000);
    assertSurvives(new TextCodec(List.of(new NetworkTable(table, true))), texts.get(0));
  }

  private static boolean containsSequence(TextTable table, String sequence) {
    return sequence
            .chars()
            .reduce(TextTable.ROOT, (node, next) -> node < 0 ? node : table.findChild(node, next))
        != TextTable.ABSENT;
  }

  private static byte[] trainTable(String words) {
    byte[] text = words.repeat(20).getBytes(UTF_8);
    return TextTrainer.trainTable(List.of(text, text), 1000);
  }

  /** Draws from an alphabet of random size, so that some texts repeat themselves. */
  private byte[] createBytes() {
    byte[] text = new byte[random.nextInt(MAX_PLAIN_BYTES + 1)];
    int first = random.nextInt(256);
    int alphabetSize = 1 << random.nextInt(9);
    for (int index = 0; index < text.length; index++) {
      text[index] = (byte) (first + random.nextInt(alphabetSize));
    }
    return text;
  }

  private byte[] assertSurvives(TextCodec codec, byte[] text) {
    byte[] code = codec.encode(text, NO_ID);
    ByteBuffer input = appendRandomBytes(code);
    assertThat(codec.decode(input)).isEqualTo(text);
    assertThat(input.position()).isEqualTo(code.length).isLessThanOrEqualTo(1 + text.length);
    return code;
  }

  private byte[] assertCodeSurvives(TextTable table, byte[] text) {
    RangeCoder.Encoder encoder = new RangeCoder.Encoder();
    TextModel.codeText(table, encoder, text.clone());
    byte[] code = encoder.finishCode();
    ByteBuffer input = appendRandomBytes(code);
    RangeCoder.Decoder decoder = new RangeCoder.Decoder(input);
    byte[] decoded = new byte[text.length];
    TextModel.codeText(table, decoder, decoded);
    decoder.finishCode();
    assertThat(decoded).isEqualTo(text);
    assertThat(input.position()).isEqualTo(code.length);
    return code;
  }

  private ByteBuffer appendRandomBytes(byte[] code) {
    byte[] padded = new byte[code.length + random.nextInt(8)];
    random.nextBytes(padded);
    return ByteBuffer.wrap(padded).put(code).clear();
  }

  private static byte[] inflate(byte[] encoded) throws IOException {
    return new InflaterInputStream(new ByteArrayInputStream(encoded)).readAllBytes();
  }

  private static byte[] deflate(byte[] content) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (DeflaterOutputStream deflater = new DeflaterOutputStream(output)) {
      deflater.write(content);
    }
    return output.toByteArray();
  }
}
