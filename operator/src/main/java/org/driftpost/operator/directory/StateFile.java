package org.driftpost.operator.directory;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.storage.PassphraseCipher;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.plan.RelayRow;
import org.jspecify.annotations.Nullable;

/** Reads and writes operator.json. It is written encrypted if it was created or read so. */
final class StateFile {
  static final String NAME = "operator.json";

  private static final int VERSION = 3;

  private record Content(
      int version,
      byte[] signingKey,
      byte[] networkFile,
      String office,
      List<RelayEntry> relays,
      List<Courier> couriers) {}

  private record SealedContent(int version, byte[] sealed) {}

  private record Version1Content(
      byte[] signingKey,
      byte[] networkFile,
      List<RelayRow> boxes,
      Map<String, OldProvision> provisions) {}

  private record Version2Content(
      byte[] signingKey,
      byte[] networkFile,
      String office,
      List<Version2Entry> relays,
      List<Courier> couriers) {}

  private record Version2Entry(
      RelayRow row, int villageHolder, int retiredZone, OldProvision provision) {
    RelayEntry migrateEntry() {
      return new RelayEntry(row, villageHolder, retiredZone, provision.migrateProvision(row));
    }
  }

  private record OldProvision(int certificateNumber, long issuedSeconds) {
    Provision migrateProvision(RelayRow row) {
      return certificateNumber < 0
          ? Provision.NONE
          : Provision.create(certificateNumber, issuedSeconds, row).markFinished();
    }
  }

  private final Path file;
  private byte @Nullable [] secret;
  private boolean migrated;

  StateFile(Path directory, byte @Nullable [] secret) {
    this.secret = secret;
    file = directory.resolve(NAME);
  }

  private JsonNode readTree() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return JsonFiles.readTree(input, VERSION, file.toString());
    }
  }

  boolean isEncrypted() throws IOException {
    return readTree().has("sealed");
  }

  OperatorState readState(SecretSource secretSource) throws IOException {
    String source = file.toString();
    JsonNode tree = readTree();
    if (tree.has("sealed")) {
      secret = secretSource.getSecret();
      byte[] sealed = JsonFiles.toRecord(tree, SealedContent.class, source).sealed();
      byte[] plaintext = PassphraseCipher.open(secret, sealed, source);
      tree = JsonFiles.readTree(new ByteArrayInputStream(plaintext), VERSION, source);
    }
    migrated = tree.path("version").asInt() < VERSION;
    Content content =
        switch (tree.path("version").asInt()) {
          case 1 -> migrateContent(JsonFiles.toRecord(tree, Version1Content.class, source));
          case 2 -> migrateContent(JsonFiles.toRecord(tree, Version2Content.class, source));
          default -> JsonFiles.toRecord(tree, Content.class, source);
        };
    if (content.signingKey().length != Ed25519.KEY_BYTES) {
      throw new MalformedDataException(source + ": signing_key is damaged");
    }
    NetworkFile network = NetworkFile.decode(content.networkFile);
    return new OperatorState(
        content.signingKey, network, content.office, content.relays, content.couriers);
  }

  /** The office and the villages' holder numbers are left for the first update to assign. */
  private static Content migrateContent(Version1Content old) {
    List<RelayEntry> relays = new ArrayList<>();
    for (RelayRow row : old.boxes()) {
      OldProvision provision = old.provisions().getOrDefault(row.name(), new OldProvision(-1, 0));
      relays.add(RelayEntry.create(row).withProvision(provision.migrateProvision(row)));
    }
    return new Content(VERSION, old.signingKey(), old.networkFile(), "", relays, List.of());
  }

  private static Content migrateContent(Version2Content old) {
    List<RelayEntry> relays = old.relays().stream().map(Version2Entry::migrateEntry).toList();
    return new Content(
        VERSION, old.signingKey(), old.networkFile(), old.office(), relays, old.couriers());
  }

  /** Returns whether the file that was read had the format of an earlier release. */
  boolean wasMigrated() {
    return migrated;
  }

  /** Returns the passphrase or key of the file, or null if it is not encrypted. */
  byte @Nullable [] getSecret() {
    return secret;
  }

  void writeState(OperatorState state, byte[] newSecret) throws IOException {
    new StateFile(file.resolveSibling("."), newSecret).writeState(state);
    secret = newSecret;
  }

  void writeState(OperatorState state) throws IOException {
    byte[] network = state.network().encode();
    Content content =
        new Content(
            VERSION, state.signingKey(), network, state.office(), state.relays(), state.couriers());
    byte[] bytes = JsonFiles.encodeRecord(content);
    if (secret != null) {
      bytes =
          JsonFiles.encodeRecord(new SealedContent(VERSION, PassphraseCipher.seal(secret, bytes)));
    }
    PrivateFiles.replaceFile(file, bytes);
  }
}
