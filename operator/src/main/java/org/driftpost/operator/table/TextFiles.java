package org.driftpost.operator.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.model.MalformedDataException;

/** Opens UTF-8 text, and names the other formats in which spreadsheets are saved. */
public final class TextFiles {
  private static final int SIGNATURE_BYTES = 4;
  private static final String SPREADSHEET_FORMAT = "CSV UTF-8";

  private TextFiles() {}

  public static BufferedReader openText(Path file) throws IOException {
    return openText(file, SPREADSHEET_FORMAT);
  }

  /** An error asks to save the file as {@code expectedFormat}. */
  static BufferedReader openText(Path file, String expectedFormat) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new MalformedDataException(file + ": no such file");
    }
    return openText(Files.newInputStream(file), file.toString(), expectedFormat);
  }

  /** Skips a byte order mark. An error starts with {@code source}, and closes {@code stream}. */
  public static BufferedReader openText(InputStream stream, String source) throws IOException {
    return openText(stream, source, SPREADSHEET_FORMAT);
  }

  private static BufferedReader openText(InputStream stream, String source, String expectedFormat)
      throws IOException {
    InputStream input = new BufferedInputStream(stream);
    input.mark(SIGNATURE_BYTES);
    String signature = new String(input.readNBytes(SIGNATURE_BYTES), ISO_8859_1);
    input.reset();
    String format = identifyFormat(signature);
    if (!format.isEmpty()) {
      input.close();
      throw new MalformedDataException(source + " is " + format + "; save it as " + expectedFormat);
    }
    if (signature.startsWith("\u00ef\u00bb\u00bf")) {
      input.skipNBytes(3);
    }
    return new BufferedReader(new InputStreamReader(input, UTF_8), 1 << 16);
  }

  private static String identifyFormat(String signature) {
    if (signature.startsWith("PK\3\4")) {
      return "an .xlsx or .ods workbook, or another ZIP file";
    }
    if (signature.startsWith("\u00d0\u00cf\21\u00e0")) {
      return "an .xls workbook";
    }
    return signature.matches("(?s)(\u00ff\u00fe|\u00fe\u00ff|.?\0).*") ? "UTF-16 text" : "";
  }
}
