package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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

  /** To write a file, {@code directory} must not need an upgrade. */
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
      if (relay.provision().finished()) {
        throw new RefusedException(
            relay.name() + " is already provisioned; to replace it, run 'relay revoke' first");
      }
    }
    PrivateFiles.createDirectory(outputDirectory);
    List<RelayEntry> started = startProvisions(relays);
    // First, since every bundle that exists must be revocable.
    saveRelays(started);
    Map<String, Boolean> hasInvitationByContact = new HashMap<>();
    for (JsonNode contact : directory.getNode().execute(Route.LIST_CONTACTS)) {
      hasInvitationByContact.put(
          contact.path("name").asText(), contact.path("has_invitation").asBoolean());
    }
    Map<String, Path> files = new LinkedHashMap<>();
    for (RelayEntry relay : started) {
      Boolean hasInvitation = hasInvitationByContact.get(relay.provision().toContactName());
      // A used invitation shows that the bundle of an interrupted command is installed.
      if (hasInvitation == null || hasInvitation) {
        Path file = outputDirectory.resolve(fileStems.get(relay.name()) + ".bundle");
        writeBundle(
            relay, hasInvitation == null ? Route.CREATE_INVITATION : Route.GET_INVITATION, file);
        files.put(relay.name(), file);
      }
    }
    finishProvisions(started);
    new RelayContacts(directory).recordIds();
    return files;
  }

  /** Records the relays that were provisioned after a backup, whose contacts the node has. */
  void recoverProvisions() throws IOException {
    Set<String> contactNames = directory.getNode().listContactNames();
    List<RelayEntry> unprovisioned =
        directory.getState().relays().stream().filter(relay -> !relay.hasProvision()).toList();
    finishProvisions(
        startProvisions(unprovisioned).stream()
            .filter(relay -> contactNames.contains(relay.provision().toContactName()))
            .toList());
  }

  /** Returns {@code relays}, each with a provision. */
  private List<RelayEntry> startProvisions(List<RelayEntry> relays) throws IOException {
    OperatorState state = directory.getState();
    Set<Integer> usedNumbers = state.collectHolderNumbers();
    List<Revocation> revocations = state.readRevocations();
    long nowSeconds = directory.getNode().readTime().getEpochSecond();
    List<RelayEntry> started = new ArrayList<>();
    for (RelayEntry relay : relays) {
      started.add(
          relay.hasProvision()
              ? relay
              : relay.withProvision(
                  Provision.create(
                      state.deriveCertificateNumber(relay, revocations, usedNumbers),
                      nowSeconds,
                      relay.row())));
    }
    return started;
  }

  private void finishProvisions(List<RelayEntry> relays) throws IOException {
    saveRelays(
        relays.stream()
            .map(relay -> relay.withProvision(relay.provision().markFinished()))
            .toList());
  }

  private void saveRelays(List<RelayEntry> relays) throws IOException {
    if (!relays.isEmpty()) {
      Map<String, RelayEntry> changed = new HashMap<>();
      relays.forEach(relay -> changed.put(relay.name(), relay));
      directory.saveState(
          directory.getState().mapRelays(old -> changed.getOrDefault(old.name(), old)));
    }
  }

  private void writeBundle(RelayEntry relay, Route invitationRoute, Path file) throws IOException {
    OperatorState state = directory.getState();
    Provision provision = relay.provision();
    RelayCredential credential =
        RelayCredential.issue(
            state.signingKey(),
            provision.certificateNumber(),
            provision.project(state.network().getProjection()),
            NetworkDirectory.generateKey());
    var request = createObject().put("name", provision.toContactName());
    String uri = directory.getNode().execute(invitationRoute, request).path("uri").asText();
    RelayBundle.write(file, relay.name(), state.issueRelayCode(relay), credential, uri);
  }

  /** Writes each village's code, and returns the files by village name. */
  public Map<String, Path> writeAllCodes(Path outputDirectory) throws IOException {
    OperatorState state = directory.getCurrentState();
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
    checkCodeFile(file);
    PrivateFiles.replaceFile(file, (code.toText() + "\n").getBytes(US_ASCII));
  }

  /** Refuses a {@code file} that {@link #writeCode} would refuse or could not create. */
  public static void checkCodeFile(Path file) throws IOException {
    if (Files.exists(file) && !(Files.isRegularFile(file) && isCodeOrEmpty(file))) {
      throw new RefusedException(file + " exists, and is not an enrollment code");
    }
    Path parent = file.toAbsolutePath().resolveSibling(".");
    if (!Files.isDirectory(parent) || !Files.isWritable(parent)) {
      throw new RefusedException("the directory of " + file + " is missing or not writable");
    }
  }

  private static boolean isCodeOrEmpty(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String start = new String(input.readNBytes(EnrollmentCode.PREFIX.length()), US_ASCII);
      return start.isEmpty() || start.equals(EnrollmentCode.PREFIX);
    }
  }
}
