package org.driftpost.android;

import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Context;
import android.content.Intent;
import android.database.Cursor;
import android.database.MatrixCursor;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.OpenableColumns;
import java.io.File;
import java.io.FileNotFoundException;
import org.jspecify.annotations.Nullable;

/** Lets the share target that the owner picks read the installed APK, and nothing else. */
public final class ApkProvider extends ContentProvider {
  private static final String FILE_NAME = "driftpost.apk";
  private static final String MIME_TYPE = "application/vnd.android.package-archive";

  public static Intent createShareIntent(Context context) {
    Uri uri = Uri.parse("content://" + context.getPackageName() + ".apk/" + FILE_NAME);
    // Bluetooth does not offer itself for the APK's own MIME type.
    Intent intent =
        new Intent(Intent.ACTION_SEND)
            .setType("application/*")
            .putExtra(Intent.EXTRA_STREAM, uri)
            .addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION);
    return Intent.createChooser(intent, null);
  }

  @Override
  public boolean onCreate() {
    return true;
  }

  @Override
  public String getType(Uri uri) {
    return MIME_TYPE;
  }

  @Override
  public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
    return ParcelFileDescriptor.open(getApkFile(), ParcelFileDescriptor.MODE_READ_ONLY);
  }

  @Override
  public Cursor query(
      Uri uri,
      String @Nullable [] projection,
      @Nullable String selection,
      String @Nullable [] selectionArguments,
      @Nullable String sortOrder) {
    MatrixCursor cursor =
        new MatrixCursor(
            projection == null
                ? new String[] {OpenableColumns.DISPLAY_NAME, OpenableColumns.SIZE}
                : projection);
    cursor
        .newRow()
        .add(OpenableColumns.DISPLAY_NAME, FILE_NAME)
        .add(OpenableColumns.SIZE, getApkFile().length());
    return cursor;
  }

  @Override
  public Uri insert(Uri uri, ContentValues values) {
    throw createReadOnlyError();
  }

  @Override
  public int update(Uri uri, ContentValues values, String selection, String[] selectionArguments) {
    throw createReadOnlyError();
  }

  @Override
  public int delete(Uri uri, String selection, String[] selectionArguments) {
    throw createReadOnlyError();
  }

  private File getApkFile() {
    return new File(getContext().getApplicationInfo().publicSourceDir);
  }

  private static UnsupportedOperationException createReadOnlyError() {
    return new UnsupportedOperationException(FILE_NAME + " is read-only");
  }
}
