package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.zxing.BarcodeFormat;
import com.google.zxing.EncodeHintType;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.MalformedDataException;

/** Encodes invitations as QR codes, which each client draws in its own way. */
public final class QrCodes {
  private static final int MAX_TEXT_LENGTH = 1000;

  private QrCodes() {}

  static ObjectNode toJson(String text) {
    ObjectNode result = Json.createObject();
    encodeRows(text, false).forEach(result.putArray("rows")::add);
    return result;
  }

  /**
   * Returns the rows of modules, quiet zone included, as strings in which 1 is dark. If the text
   * {@code isRandom}, every mask is as good as another, and a fixed one takes a fifth of the time.
   */
  public static List<String> encodeRows(String text, boolean isRandom) {
    if (!text.matches("[ -~]{1," + MAX_TEXT_LENGTH + "}")) {
      throw new MalformedDataException(
          "parameter 'text' must be 1 to " + MAX_TEXT_LENGTH + " printable ASCII characters");
    }
    BitMatrix matrix;
    try {
      Map<EncodeHintType, Object> hints = new EnumMap<>(EncodeHintType.class);
      hints.put(EncodeHintType.ERROR_CORRECTION, ErrorCorrectionLevel.M);
      if (isRandom) {
        hints.put(EncodeHintType.QR_MASK_PATTERN, 0);
      }
      matrix = new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0, hints);
    } catch (WriterException e) {
      throw new IllegalStateException("a QR code holds more than MAX_TEXT_LENGTH bytes", e);
    }
    return Arrays.asList(matrix.toString("1", "0").split("\n"));
  }
}
