package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.driftpost.cli.staff.GrantFiles;
import org.driftpost.cli.staff.GrantFiles.DeviceRow;
import org.driftpost.cli.staff.GrantFiles.GrantRow;
import org.driftpost.operator.directory.GrantIssuer;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "grant",
    description =
        "After 'network revoke': seal each revoked village's new key for its remaining phones.")
final class NetworkGrantCommand extends OperatorSupport implements Callable<Integer> {
  @Mixin private DirectoryOptions options;

  @Parameters(
      arity = "1..*",
      paramLabel = "DEVICES.csv",
      description = "From 'staff devices --out' at each office, after its sync.")
  private List<Path> deviceFiles;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      required = true,
      description = "The file for 'staff forward' at those offices.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    List<DeviceRow> devices = new ArrayList<>();
    deviceFiles.forEach(file -> devices.addAll(GrantFiles.readDevices(file)));
    OperatorState state;
    GrantIssuer issuer;
    try (NetworkDirectory directory = options.openDirectory(false, this::printDiagnostic)) {
      state = directory.getCurrentState();
      issuer = new GrantIssuer(state, directory.getNode().readTime());
    }
    List<GrantRow> grants = new ArrayList<>();
    Map<String, Integer> countsByVillage = new TreeMap<>();
    int lateCount = 0;
    for (DeviceRow device : devices) {
      RelayEntry village = issuer.findVillage(device.holderNumber());
      if (village != null) {
        byte[] sealed = issuer.sealGrant(village, device.holderNumber(), device.deviceKey());
        grants.add(new GrantRow(device.deviceKey(), sealed));
        countsByVillage.merge(village.name(), 1, Integer::sum);
      } else if (state.network().isRevoked(device.holderNumber())) {
        lateCount++;
      }
    }
    if (lateCount > 0) {
      printWarning(
          lateCount
              + " phones must enroll in person: the keys have switched, or their village is removed, or is one of several that release 0.4.0 has revoked");
    }
    if (grants.isEmpty()) {
      printDiagnostic(
          "none of the %s phones can get a grant; 'network revoke VILLAGE' comes first, with an overlap"
              .formatted(devices.size()));
      return ExitCode.SOFTWARE;
    }
    GrantFiles.writeGrants(outputFile, grants);
    countsByVillage.forEach((name, count) -> printFormatted("%s: %s phones", name, count));
    Instant switchTime = issuer.findSwitchTime();
    printFormatted(
        "Wrote %s. Each office runs 'staff forward' with it. A phone that has not confirmed by %s enrolls in person.",
        outputFile, switchTime == null ? "the switch" : switchTime);
    return ExitCode.OK;
  }
}
