package org.driftpost.android;

import android.content.Context;
import android.content.pm.PackageInfo;
import android.content.pm.PackageManager;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashSet;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.io.DigestOutputStream;
import org.driftpost.android.node.PhoneNode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.release.ReleaseStore;
import org.jspecify.annotations.Nullable;

/**
 * Follows the release that the network file names. If that is the installed version, the node gets
 * the installed APK to pass on. A later one is offered once it is complete, and only with the
 * installed app's signing key, so that the operator's key alone runs no code.
 */
@SuppressWarnings("deprecation") // The replacements for versionCode and signatures need Android 9.
public final class AppUpdater {
  private final Context context;

  /** The release that needs no further work. Used only on the controller's thread. */
  private @Nullable Long examinedId;

  private volatile boolean isReady;

  AppUpdater(Context context) {
    this.context = context;
  }

  static File getUpdateFile(Context context) {
    return new File(context.getFilesDir(), "update.apk");
  }

  /** Returns whether {@link #getUpdateFile} has passed every check. Thread-safe. */
  public boolean isReady() {
    return isReady;
  }

  /** Call it on the controller's thread. Returns whether an update has just become ready. */
  public boolean examineRelease(PhoneNode node) throws IOException {
    AppRelease release = node.callReleases(ReleaseStore::getRelease);
    if (release == null || Long.valueOf(release.getId()).equals(examinedId)) {
      return false;
    }
    isReady = false;
    File file = getUpdateFile(context);
    Files.deleteIfExists(file.toPath());
    PackageInfo installed = getInstalledPackage();
    if (release.getVersionCode() == installed.versionCode) {
      importInstalledApk(node, release);
    } else if (release.getVersionCode() > installed.versionCode) {
      if (!node.callReleases(ReleaseStore::isComplete)) {
        return false;
      }
      byte[] hash = writeApk(node, release, file);
      if (hash == null) {
        return false;
      }
      if (Arrays.equals(hash, release.getHash()) && isUpdateOf(installed, file)) {
        isReady = true;
      } else {
        Files.delete(file.toPath());
      }
    }
    examinedId = release.getId();
    return isReady();
  }

  /** Returns the file's SHA-256, or null if a damaged segment must be fetched again first. */
  private static byte @Nullable [] writeApk(PhoneNode node, AppRelease release, File file)
      throws IOException {
    DigestOutputStream digest = new DigestOutputStream(new SHA256Digest());
    try (OutputStream output = Files.newOutputStream(file.toPath())) {
      for (int index = 0; index < release.getSegmentCount(); index++) {
        int segmentIndex = index;
        byte[] segment = node.callReleases(releases -> releases.readSegment(segmentIndex));
        if (segment == null) {
          return null;
        }
        output.write(segment);
        digest.write(segment);
      }
    }
    return digest.getDigest();
  }

  /** The network file's word counts for nothing here: Android parses and verifies the APK. */
  private boolean isUpdateOf(PackageInfo installed, File file) {
    PackageInfo update =
        context
            .getPackageManager()
            .getPackageArchiveInfo(file.getPath(), PackageManager.GET_SIGNATURES);
    return update != null
        && installed.packageName.equals(update.packageName)
        && update.versionCode > installed.versionCode
        && update.signatures != null
        && installed.signatures != null
        && update.signatures.length > 0
        && new HashSet<>(Arrays.asList(update.signatures))
            .equals(new HashSet<>(Arrays.asList(installed.signatures)));
  }

  private void importInstalledApk(PhoneNode node, AppRelease release) throws IOException {
    File installedApk = new File(context.getApplicationInfo().publicSourceDir);
    if (installedApk.length() != release.getLength()) {
      return;
    }
    try (RandomAccessFile input = new RandomAccessFile(installedApk, "r")) {
      for (int index = 0; index < release.getSegmentCount(); index++) {
        int segmentIndex = index;
        byte[] segment = new byte[release.getSegmentLength(index)];
        input.readFully(segment);
        node.callReleases(
            releases -> {
              releases.importSegment(segmentIndex, segment);
              return true;
            });
      }
    } catch (RefusedException otherBuildOrFullDisk) {
      // The node then fetches the release like any other.
    }
  }

  private PackageInfo getInstalledPackage() throws IOException {
    try {
      return context
          .getPackageManager()
          .getPackageInfo(context.getPackageName(), PackageManager.GET_SIGNATURES);
    } catch (PackageManager.NameNotFoundException e) {
      throw new IOException("Android does not know the app's own package", e);
    }
  }
}
