package org.driftpost.android.ui;

import android.content.Context;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.DocumentsContract;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.driftpost.core.model.RefusedException;

/** The document that the owner has picked for a backup: new and empty, or an earlier backup. */
record BackupDocument(Context context, Uri uri) {

  /**
   * Fills an empty document. A provider has no atomic replacement, so a kill while overwriting an
   * earlier backup would lose both.
   */
  void saveContent(byte[] content) throws IOException {
    if (!isEmpty()) {
      throw new RefusedException("backup_exists", "the backup file already exists; use a new name");
    }
    try {
      writeContent(content);
    } catch (IOException e) {
      deleteDocument();
      throw e;
    }
  }

  /** Deletes a document that the picker has just created, since it would pass for a backup. */
  void deleteIfEmpty() {
    try {
      if (isEmpty()) {
        deleteDocument();
      }
    } catch (IOException | RuntimeException ignored) {
      // The caller reports that nothing was saved.
    }
  }

  private boolean isEmpty() throws IOException {
    try (InputStream input = PickedFiles.openFile(context, uri)) {
      return input.read() < 0;
    }
  }

  private void deleteDocument() throws IOException {
    DocumentsContract.deleteDocument(context.getContentResolver(), uri);
  }

  private void writeContent(byte[] content) throws IOException {
    ParcelFileDescriptor descriptor = context.getContentResolver().openFileDescriptor(uri, "w");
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
