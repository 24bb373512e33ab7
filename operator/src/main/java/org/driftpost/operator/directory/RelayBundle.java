package org.driftpost.operator.directory;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one relay is installed from.
 *
 * @param code holds {@code network}; null in a bundle of release 0.1.0
 */
public record RelayBundle(
    String name,
    NetworkFile network,
    @Nullable EnrollmentCode code,
    RelayCredential credential,
    String invitation) {
  private static final int VERSION = 2;

  private record Content(
      int version, String name, String enrollmentCode, byte[] credential, String invitation) {}

  private record Version1Content(
      String name, byte[] networkFile, byte[] credential, String invitation) {}

  /** Errors name {@code source}. */
  public static RelayBundle read(InputStream input, String source) throws IOException {
    JsonNode tree = JsonFiles.readTree(input, "credential", VERSION, source);
    if (tree.path("version").asInt() < VERSION) {
      Version1Content old = JsonFiles.toRecord(tree, Version1Content.class, source);
      NetworkFile network = NetworkFile.decode(old.networkFile());
      return new RelayBundle(
          old.name(), network, null, RelayCredential.decode(old.credential()), old.invitation());
    }
    Content content = JsonFiles.toRecord(tree, Content.class, source);
    EnrollmentCode code = EnrollmentCode.parse(content.enrollmentCode());
    RelayCredential credential = RelayCredential.decode(content.credential);
    return new RelayBundle(content.name, code.getNetwork(), code, credential, content.invitation);
  }

  static void write(
      Path file, String name, EnrollmentCode code, RelayCredential credential, String invitation)
      throws IOException {
    Content content = new Content(VERSION, name, code.toText(), credential.encode(), invitation);
    PrivateFiles.replaceFile(file, JsonFiles.encodeRecord(content));
  }
}
