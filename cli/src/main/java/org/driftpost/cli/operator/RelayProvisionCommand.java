package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.cli.operator.OperatorState.Provision;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost relay provision}. */
@Command(name = "provision", description = "Write the secret bundle that a box is installed from.")
final class RelayProvisionCommand extends OperatorCommand {
  /** At up to 4 bytes each, this many characters leave room within a file name's 255 bytes. */
  private static final int MAX_STEM_CHARACTERS = 50;

  @Parameters(paramLabel = "BOX", description = "The boxes' names, as in the spreadsheet.")
  private final List<String> names = new ArrayList<>();

  @Option(names = "--all", description = "Provision every box that is not yet provisioned.")
  private boolean all;

  @Mixin private final DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "The directory for the bundles. Default: bundles in the network directory.")
  private @Nullable Path outputDirectory;

  private final SecureRandomSource random = new SecureRandomSource();

  @Override
  void execute() throws IOException {
    if (all == !names.isEmpty()) {
      throw createUsageError("give either the names of boxes or --all");
    }
    try (NetworkDirectory directory = directoryOption.openDirectory()) {
      List<RelayRow> boxes = selectBoxes(directory);
      Path bundleDirectory =
          outputDirectory == null ? directory.getPath().resolve("bundles") : outputDirectory;
      PrivateFiles.createDirectory(bundleDirectory);
      Map<String, String> fileNames = chooseFileNames(directory.getBoxes());
      try {
        for (RelayRow box : boxes) {
          writeBundle(directory, box, bundleDirectory.resolve(fileNames.get(box.name())));
        }
      } finally {
        // After a failure too: every bundle that exists must be revocable.
        directory.saveState();
      }
      if (boxes.isEmpty()) {
        printLine("Every box is already provisioned.");
      }
    }
  }

  private List<RelayRow> selectBoxes(NetworkDirectory directory) {
    Map<String, Provision> provisions = directory.getProvisions();
    if (all) {
      return directory.getBoxes().stream().filter(b -> !provisions.containsKey(b.name())).toList();
    }
    List<RelayRow> boxes =
        names.stream().map(n -> OperatorState.findBox(directory.getBoxes(), n)).distinct().toList();
    for (RelayRow box : boxes) {
      if (provisions.containsKey(box.name())) {
        throw new RefusedException(
            box.name() + " is already provisioned; to replace the box, run 'relay revoke' first");
      }
    }
    return boxes;
  }

  private void writeBundle(NetworkDirectory directory, RelayRow box, Path file) throws IOException {
    NetworkFile network = directory.getNetwork();
    Provision provision =
        new Provision(drawCertificateNumber(directory), Instant.now().getEpochSecond());
    RelayCredential credential =
        RelayCredential.issue(
            directory.getSigningKey(),
            provision.certificateNumber(),
            box.project(network.getProjection()),
            random.nextBytes(Ed25519.KEY_BYTES));
    String invitation =
        directory
            .getNode()
            .execute(
                Route.CREATE_INVITATION, Json.createObject().put("name", provision.toContactName()))
            .path("uri")
            .asText();
    JsonFiles.writeRecord(
        file,
        new RelayBundle(
            RelayBundle.VERSION,
            box.name(),
            JsonFiles.encodeBase64(network.encode()),
            JsonFiles.encodeBase64(credential.encode()),
            invitation));
    directory.getProvisions().put(box.name(), provision);
    printLine(box.name() + ": " + file);
  }

  /** Numbers are random, because a counter would repeat after a restore from an old backup. */
  private int drawCertificateNumber(NetworkDirectory directory) {
    while (true) {
      int number = random.nextInt(Integer.MAX_VALUE);
      if (!directory.getNetwork().isRevoked(number)
          && directory.getProvisions().values().stream()
              .noneMatch(provision -> provision.certificateNumber() == number)) {
        return number;
      }
    }
  }

  /** Returns a distinct file name, of letters, digits and hyphens, for each box name. */
  private static Map<String, String> chooseFileNames(List<RelayRow> boxes) {
    Map<String, String> fileNames = new HashMap<>();
    Set<String> usedStems = new HashSet<>();
    for (RelayRow box : boxes) {
      String base =
          RelayRow.toNameKey(box.name())
              .replaceAll("[^\\p{L}\\p{M}\\p{N}]+", "-")
              .replaceFirst("^(.{" + MAX_STEM_CHARACTERS + "}).+", "$1")
              .replaceAll("^-|-$", "")
              .replaceFirst("^$", "box");
      String stem = base;
      for (int suffix = 2; !usedStems.add(stem); suffix++) {
        stem = base + "_" + suffix;
      }
      fileNames.put(box.name(), stem + ".bundle");
    }
    return fileNames;
  }
}
