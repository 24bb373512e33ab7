package org.driftpost.cli.operator;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.util.Collections;
import java.util.Properties;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.zip.ZipException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.AppRelease;
import org.driftpost.host.api.Route;

/** An APK of the app, as {@code android/scripts/package-apk} builds it. */
record ApkFile(Path path, byte[] content) {
  private static final String VERSION_ENTRY = "assets/driftpost-version.properties";

  /** A node's API. */
  interface Target {
    JsonNode execute(Route route, ObjectNode parameters) throws IOException;
  }

  static ApkFile read(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new RefusedException(path + " is not a file");
    }
    AppRelease.checkLength(Files.size(path));
    return new ApkFile(path, Files.readAllBytes(path));
  }

  /** Checks the JAR signature, which finds a damaged file. Each phone checks Android's own. */
  AppRelease describeRelease() throws IOException {
    try (JarFile jar = new JarFile(path.toFile())) {
      JarEntry versionEntry = jar.getJarEntry(VERSION_ENTRY);
      if (versionEntry == null) {
        throw new RefusedException(path + " is not an APK of Driftpost 0.5.0 or later");
      }
      for (JarEntry entry : Collections.list(jar.entries())) {
        try (InputStream input = jar.getInputStream(entry)) {
          input.transferTo(OutputStream.nullOutputStream());
        }
      }
      Properties version = new Properties();
      version.load(jar.getInputStream(versionEntry));
      Certificate[] certificates = versionEntry.getCertificates();
      if (certificates == null) {
        throw new RefusedException(path + " has no JAR signature; see docs/android.md");
      }
      return AppRelease.create(
          content,
          Integer.parseUnsignedInt(version.getProperty("code")),
          version.getProperty("name", ""),
          certificates[0].getEncoded());
    } catch (ZipException | SecurityException | CertificateException | NumberFormatException e) {
      throw new RefusedException(path + " is damaged, or is no APK: " + e.getMessage());
    }
  }

  /** Gives the APK to a node whose network file names it, and returns the node's release. */
  JsonNode importInto(Target node) throws IOException {
    JsonNode release = createObject();
    for (int index = 0; index < AppRelease.countSegments(content.length); index++) {
      ObjectNode segment = createObject().put("index", index);
      segment.put("data", AppRelease.copySegment(content, index));
      release = node.execute(Route.IMPORT_RELEASE_SEGMENT, segment);
    }
    if (release.path("size_bytes").asInt() != content.length) {
      throw new RefusedException(path + " is only the start of the released APK");
    }
    return release;
  }
}
