package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.UnicodeCompressor;
import com.ibm.icu.text.UnicodeDecompressor;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.RefusedException;

/**
 * The bytes of a message's text: UTF-8, or if that is shorter, 0xFF and then SCSU (Unicode
 * Technical Standard 6), which takes about one byte per letter of one alphabet. UTF-8 never holds
 * 0xFF, so the first byte tells the two apart.
 */
public final class MessageText {
  private static final Pattern BLANK = Pattern.compile("[\\s\\p{Z}\\u200b\\ufeff]*");
  private static final byte SCSU_MARKER = (byte) 0xff;

  // The SCSU tags SDX and SQU.
  private static final int DEFINE_EXTENDED_WINDOW = 0x0b;
  private static final int QUOTE_UNICODE = 0x0e;

  private MessageText() {}

  /** Encodes a text to send, or refuses it if it is blank or does not fit. */
  static byte[] encodeForSending(String text) {
    if (isBlank(text)) {
      throw new RefusedException("text_blank", "the text is blank");
    }
    byte[] bytes = encode(text);
    if (bytes.length > Messenger.MAX_MESSAGE_BYTES) {
      String problem = "the message has " + bytes.length + " bytes; the limit is ";
      throw new RefusedException("text_too_long", problem + Messenger.MAX_MESSAGE_BYTES);
    }
    return bytes;
  }

  /** Returns whether {@code text} has only white space and invisible separators. */
  public static boolean isBlank(String text) {
    return BLANK.matcher(text).matches();
  }

  public static byte[] encode(String text) {
    byte[] plain = text.getBytes(UTF_8);
    if (plain.length == text.length()) {
      return plain;
    }
    byte[] shortest = plain;
    for (byte[] scsu : new byte[][] {UnicodeCompressor.compress(text), compressExtended(text)}) {
      byte[] compact = org.bouncycastle.util.Arrays.prepend(scsu, SCSU_MARKER);
      // The library corrupts some runs of private-use characters.
      if (compact.length < shortest.length && decode(compact).equals(text)) {
        shortest = compact;
      }
    }
    return shortest;
  }

  /** Uses SCSU's windows above U+FFFF, which the library decodes but never writes. */
  private static byte[] compressExtended(String text) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int currentWindow = -1;
    for (int codePoint : text.codePoints().toArray()) {
      if (Character.isSupplementaryCodePoint(codePoint)) {
        int window = (codePoint - Character.MIN_SUPPLEMENTARY_CODE_POINT) >> 7;
        if (window != currentWindow) {
          writeCommand(output, DEFINE_EXTENDED_WINDOW, window);
          currentWindow = window;
        }
        output.write(0x80 | (codePoint & 0x7f));
      } else if (codePoint == '\n' || (codePoint >= ' ' && codePoint < 0x80)) {
        output.write(codePoint);
      } else {
        writeCommand(output, QUOTE_UNICODE, codePoint);
      }
    }
    return output.toByteArray();
  }

  private static void writeCommand(ByteArrayOutputStream output, int tag, int argument) {
    output.write(tag);
    output.write(argument >> 8);
    output.write(argument);
  }

  /** Decodes any bytes. What is invalid becomes U+FFFD or a question mark. */
  public static String decode(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != SCSU_MARKER) {
      return new String(bytes, UTF_8);
    }
    String text = UnicodeDecompressor.decompress(Arrays.copyOfRange(bytes, 1, bytes.length));
    // SCSU can hold an unpaired surrogate, which JSON readers refuse.
    return new String(text.getBytes(UTF_8), UTF_8);
  }
}
