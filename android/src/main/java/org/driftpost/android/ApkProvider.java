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
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Lets a share target read the installed APK, and Android's installer a verified update. */
public final class ApkProvider extends ContentProvider {
  /** Stock Android refuses an APK over Bluetooth, and accepts a ZIP file that holds one. */
  public enum Format {
    APK("driftpost.apk", "application/vnd.android.package-archive"),
    ZIP("driftpost.zip", "application/zip"),
    UPDATE("update.apk", "application/vnd.android.package-archive");

    private final String fileName;
    private final String mimeType;

    Format(String fileName, String mimeType) {
      this.fileName = fileName;
      this.mimeType = mimeType;
    }
  }

  /** An update of the app ends the process, so a ZIP file that it wrote holds the current APK. */
  private @Nullable File zipFile;

  public static Intent createShareIntent(Context context, Format format) {
    Uri uri = createUri(context, format);
    // Bluetooth does not offer itself for the APK's own MIME type.
    Intent intent =
        new Intent(Intent.ACTION_SEND)
            .setType(format == Format.APK ? "application/*" : format.mimeType)
            .putExtra(Intent.EXTRA_STREAM, uri)
            .addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION);
    return Intent.createChooser(intent, null);
  }

  /** Android's installer asks the owner, and checks the version and the signing key again. */
  public static Intent createInstallIntent(Context context) {
    return new Intent(Intent.ACTION_VIEW)
        .setDataAndType(createUri(context, Format.UPDATE), Format.UPDATE.mimeType)
        .addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION);
  }

  private static Uri createUri(Context context, Format format) {
    return Uri.parse("content://" + context.getPackageName() + ".apk/" + format.fileName);
  }

  @Override
  public boolean onCreate() {
    return true;
  }

  @Override
  public String getType(Uri uri) {
    return getFormat(uri).mimeType;
  }

  @Override
  public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
    return ParcelFileDescriptor.open(getFile(uri), ParcelFileDescriptor.MODE_READ_ONLY);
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
        .add(OpenableColumns.DISPLAY_NAME, getFormat(uri).fileName)
        .add(OpenableColumns.SIZE, getFile(uri).length());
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

  private static Format getFormat(Uri uri) {
    return Arrays.stream(Format.values())
        .filter(format -> format.fileName.equals(uri.getLastPathSegment()))
        .findFirst()
        .orElse(Format.APK);
  }

  private synchronized File getFile(Uri uri) {
    File apk = new File(getContext().getApplicationInfo().publicSourceDir);
    if (getFormat(uri) == Format.APK) {
      return apk;
    }
    if (getFormat(uri) == Format.UPDATE) {
      return AppUpdater.getUpdateFile(getContext());
    }
    if (zipFile == null || !zipFile.exists()) {
      File file = new File(getContext().getCacheDir(), Format.ZIP.fileName);
      zipFile = null;
      try (ZipOutputStream zip = new ZipOutputStream(new FileOutputStream(file))) {
        zip.putNextEntry(new ZipEntry(Format.APK.fileName));
        Files.copy(apk.toPath(), zip);
      } catch (IOException e) {
        throw new IllegalStateException("cannot write " + file, e);
      }
      zipFile = file;
    }
    return zipFile;
  }

  private static UnsupportedOperationException createReadOnlyError() {
    return new UnsupportedOperationException("the shared app is read-only");
  }
}
