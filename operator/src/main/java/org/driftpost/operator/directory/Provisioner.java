package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.driftpost.host.api.Json.createObject;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.plan.RelayRow;

/** Writes the secret files that the operator hands out: bundles and enrollment codes. */
public final class Provisioner {
  /** At up to 4 bytes each, this many characters fit a file name's 255 bytes. */
  private static final int MAX_STEM_CHARACTERS = 50;

  private final NetworkDirectory directory;
  private final Map<String, String> fileStems = new HashMap<>();

  /** {@code directory} must not need an upgrade. */
  public Provisioner(NetworkDirectory directory) {
    this.directory = directory;
    Set<String> usedStems = new HashSet<>();
    for (RelayEntry relay : directory.getState().relays()) {
      String base = toFileStem(relay.name());
      String stem = base;
      for (int suffix = 2; !usedStems.add(stem); suffix++) {
        stem = base + "_" + suffix;
      }
      fileStems.put(relay.name(), stem);
    }
  }

  private static String toFileStem(String name) {
    return RelayRow.toNameKey(name)
        .replaceAll("[^\\p{L}\\p{M}\\p{N}]+", "-")
        .replaceFirst("^(.{" + MAX_STEM_CHARACTERS + "}).+", "$1")
        .replaceAll("^-|-$", "")
        .replaceFirst("^$", "relay");
  }

  /** Provisions {@code relays}, and returns their bundles by relay name. */
  public Map<String, Path> writeBundles(List<RelayEntry> relays, Path outputDirectory)
      throws IOException {
    for (RelayEntry relay : relays) {
      if (relay.hasProvision()) {
        throw new RefusedException(
            relay.name() + " is already provisioned; to replace it, run 'relay revoke' first");
      }
    }
    PrivateFiles.createDirectory(outputDirectory);
    OperatorState state = directory.getState();
    Iterator<Integer> numbers = state.drawHolderNumbers();
    Map<String, RelayEntry> provisioned = new HashMap<>();
    Map<String, Path> files = new LinkedHashMap<>();
    try {
      for (RelayEntry old : relays) {
        RelayEntry relay =
            old.withProvision(new Provision(numbers.next(), Instant.now().getEpochSecond()));
        Path file = outputDirectory.resolve(fileStems.get(relay.name()) + ".bundle");
        writeBundle(relay, file);
        provisioned.put(relay.name(), relay);
        files.put(relay.name(), file);
      }
    } finally {
      // After a failure too: every bundle that exists must be revocable.
      directory.saveState(state.mapRelays(relay -> provisioned.getOrDefault(relay.name(), relay)));
    }
    return files;
  }

  private void writeBundle(RelayEntry relay, Path file) throws IOException {
    OperatorState state = directory.getState();
    int number = relay.provision().certificateNumber();
    byte[] relayKey = NetworkDirectory.generateKey();
    RelayCredential credential =
        RelayCredential.issue(state.signingKey(), number, state.getPosition(relay), relayKey);
    var request = createObject().put("name", relay.provision().toContactName());
    String uri = directory.getNode().execute(Route.CREATE_INVITATION, request).path("uri").asText();
    RelayBundle.write(file, relay.name(), state.issueRelayCode(relay), credential, uri);
  }

  /** Writes each village's code, and returns the files by village name. */
  public Map<String, Path> writeAllCodes(Path outputDirectory) throws IOException {
    OperatorState state = directory.getState();
    PrivateFiles.createDirectory(outputDirectory);
    Map<String, Path> files = new LinkedHashMap<>();
    for (RelayEntry relay : state.relays()) {
      Path file = outputDirectory.resolve(fileStems.get(relay.name()) + ".code");
      writeCode(file, state.issueVillageCode(relay));
      files.put(relay.name(), file);
    }
    return files;
  }

  /** Writes the code with which an installed relay gets the current network file. */
  public void writeRelayCode(RelayEntry relay, Path file) throws IOException {
    if (!relay.hasProvision()) {
      throw new RefusedException(relay.name() + " is not provisioned; use 'relay provision'");
    }
    writeCode(file, directory.getState().issueRelayCode(relay));
  }

  /** Writes a file that only its owner can read. It replaces nothing but another code. */
  public static void writeCode(Path file, EnrollmentCode code) throws IOException {
    if (Files.exists(file) && !(Files.isRegularFile(file) && isCodeOrEmpty(file))) {
      throw new RefusedException(file + " exists, and is not an enrollment code");
    }
    PrivateFiles.replaceFile(file, (code.toText() + "\n").getBytes(US_ASCII));
  }

  private static boolean isCodeOrEmpty(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String start = new String(input.readNBytes(EnrollmentCode.PREFIX.length()), US_ASCII);
      return start.isEmpty() || start.equals(EnrollmentCode.PREFIX);
    }
  }
}
