package org.driftpost.android.ui;

import android.content.Context;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.DocumentsContract;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.driftpost.host.storage.Backup;

/** The document that the owner has picked for a backup: new and empty, or an earlier backup. */
record BackupDocument(Context context, Uri uri) {

  /** Replaces the content. A provider has no atomic replacement, so a failure is undone. */
  void replaceContent(byte[] content) throws IOException {
    byte[] previous;
    try (InputStream input = PickedFiles.openFile(context, uri)) {
      previous = Backup.readArchive(input);
    }
    try {
      // Not every provider can truncate, and from Android 10 the mode "w" does not.
      writeContent(content, previous.length == 0 ? "w" : "rwt");
    } catch (IOException e) {
      if (previous.length == 0) {
        deleteDocument();
      } else {
        writeContent(previous, "rwt");
      }
      throw e;
    }
  }

  /** Deletes a document that the picker has just created, since it would pass for a backup. */
  void deleteIfEmpty() {
    try {
      boolean empty;
      try (InputStream input = PickedFiles.openFile(context, uri)) {
        empty = input.read() < 0;
      }
      if (empty) {
        deleteDocument();
      }
    } catch (IOException | RuntimeException ignored) {
      // The caller reports that nothing was saved.
    }
  }

  private void deleteDocument() throws IOException {
    DocumentsContract.deleteDocument(context.getContentResolver(), uri);
  }

  private void writeContent(byte[] content, String mode) throws IOException {
    ParcelFileDescriptor descriptor = context.getContentResolver().openFileDescriptor(uri, mode);
    if (descriptor == null) {
      throw new FileNotFoundException("the file's provider is unavailable");
    }
    try (OutputStream output = new ParcelFileDescriptor.AutoCloseOutputStream(descriptor)) {
      output.write(content);
      // A provider may return a pipe, which has no size and cannot be synced.
      if (descriptor.getStatSize() >= 0) {
        descriptor.getFileDescriptor().sync();
      }
    }
  }
}
