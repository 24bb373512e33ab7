package org.driftpost.android.ui;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import org.bouncycastle.util.io.Streams;
import org.driftpost.core.keys.EnrollmentCode;

/** Files that the owner chooses in Android's file picker, which needs no permission. */
final class PickedFiles {
  private PickedFiles() {}

  static Intent createOpenIntent() {
    return new Intent(Intent.ACTION_OPEN_DOCUMENT)
        .addCategory(Intent.CATEGORY_OPENABLE)
        .setType("*/*");
  }

  static Intent createSaveIntent(String fileName) {
    return new Intent(Intent.ACTION_CREATE_DOCUMENT)
        .addCategory(Intent.CATEGORY_OPENABLE)
        .setType("application/octet-stream")
        .putExtra(Intent.EXTRA_TITLE, fileName);
  }

  static InputStream openFile(Context context, Uri file) throws IOException {
    InputStream input = context.getContentResolver().openInputStream(file);
    if (input == null) {
      throw new FileNotFoundException("the file's provider is unavailable");
    }
    return input;
  }

  /** Reads no more than the longest code, so that a wrong file of any size is refused at once. */
  static String readEnrollmentCode(Context context, Uri file) throws IOException {
    try (InputStream input = openFile(context, file)) {
      byte[] bytes = new byte[EnrollmentCode.MAX_TEXT_LENGTH];
      return new String(bytes, 0, Streams.readFully(input, bytes), UTF_8);
    }
  }
}
