package org.driftpost.android.ui;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.PlanarYUVLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import org.jspecify.annotations.Nullable;

/** Finds a QR code in a camera frame. */
final class QrDecoder {
  private QrDecoder() {}

  /** Returns null if the frame, which starts with its luminance plane, shows no readable code. */
  static @Nullable String tryDecode(byte[] frame, int width, int height) {
    PlanarYUVLuminanceSource source =
        new PlanarYUVLuminanceSource(frame, width, height, 0, 0, width, height, false);
    try {
      return new QRCodeReader().decode(new BinaryBitmap(new HybridBinarizer(source))).getText();
    } catch (ReaderException e) {
      return null;
    }
  }
}
