package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.cli.node.Converters;
import org.driftpost.cli.operator.OperatorState.Provision;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost network update}. */
@Command(
    name = "update",
    description = "Sign the next network file. It spreads from your node through encounters.")
final class NetworkUpdateCommand extends OperatorCommand {
  private static final Duration DEFAULT_OVERLAP = Duration.ofDays(14);
  private static final int MAX_LISTED_NAMES = 10;

  @Parameters(
      arity = "0..1",
      paramLabel = "RELAYS.csv",
      description = "The whole spreadsheet, with its changes. Default: the boxes stay as they are.")
  private @Nullable Path spreadsheet;

  @Mixin private final DirectoryOption directoryOption = new DirectoryOption();

  @Mixin private final SettingOptions settings = new SettingOptions();

  @Option(
      names = "--remove-missing",
      description = "Remove and revoke the boxes that the spreadsheet no longer lists.")
  private boolean removeMissing;

  @Option(names = "--rotate-key", description = "Replace the network key, after an overlap.")
  private boolean rotateKey;

  @Option(
      names = "--overlap",
      paramLabel = "DURATION",
      converter = Converters.DurationConverter.class,
      description = "How long the update has to reach every node before the switch. Default: 14d.")
  private @Nullable Duration overlap;

  @Override
  void execute() throws IOException {
    if (overlap != null && !rotateKey) {
      throw createUsageError("--overlap needs --rotate-key");
    }
    if (spreadsheet == null && settings.isEmpty() && !rotateKey) {
      throw createUsageError("nothing to change: give RELAYS.csv, --set, --design or --rotate-key");
    }
    try (NetworkDirectory directory = directoryOption.openDirectory()) {
      updateNetwork(directory);
    }
  }

  private void updateNetwork(NetworkDirectory directory) throws IOException {
    List<RelayRow> boxes =
        spreadsheet == null ? directory.getBoxes() : RelaySpreadsheet.readRows(spreadsheet);
    BoxMatcher matcher = new BoxMatcher(directory.getBoxes(), boxes);
    checkMissingBoxes(matcher.getMissingNames());
    NetworkBuilder builder = directory.startUpdate();
    NetworkFile previous = directory.getNetwork();
    settings.applyTo(builder);
    if (rotateKey) {
      startRotation(builder, previous);
    }
    RelayLayout.addSites(builder, previous.getProjection(), boxes, matcher.getPreviousRows());
    Collection<Provision> removed = renameProvisions(directory.getProvisions(), matcher);
    removed.forEach(provision -> builder.revokeCertificate(provision.certificateNumber()));
    NetworkFile update = builder.build();
    directory.publishUpdate(update, boxes);
    for (Provision provision : removed) {
      directory.removeChannel(provision);
    }

    printSummary(directory.getPath(), update, boxes);
    printBoxChanges(directory, matcher);
    if (rotateKey) {
      printLine("Nodes switch keys at " + Instant.ofEpochSecond(update.getKeySwitchSeconds()));
    }
    if (update.get(Setting.MIN_ZONE_POPULATION) < previous.get(Setting.MIN_ZONE_POPULATION)) {
      printWarning("an update never splits a zone; the lower minimum applies to new boxes only");
    }
  }

  /** A spreadsheet with only the new rows is a likely mistake, and would revoke every box. */
  private void checkMissingBoxes(List<String> missingNames) {
    if (!missingNames.isEmpty() && !removeMissing) {
      throw new RefusedException(
          String.format(
              "%s lacks %s of the network's boxes (%s%s); list all boxes, or give --remove-missing",
              spreadsheet,
              missingNames.size(),
              String.join("; ", missingNames.stream().limit(MAX_LISTED_NAMES).toList()),
              missingNames.size() > MAX_LISTED_NAMES ? "; ..." : ""));
    }
  }

  private void startRotation(NetworkBuilder builder, NetworkFile previous) {
    Instant now = Instant.now();
    // A file holds two keys, so a second rotation would drop one that nodes still use.
    if (previous.getNetworkKeys(now.getEpochSecond()).size() > 1) {
      throw new RefusedException(
          "the last key rotation lasts until a day after "
              + Instant.ofEpochSecond(previous.getKeySwitchSeconds()));
    }
    builder.rotateKey(
        new SecureRandomSource().nextBytes(NetworkBuilder.NETWORK_KEY_BYTES),
        now.plus(overlap == null ? DEFAULT_OVERLAP : overlap).getEpochSecond());
  }

  /** Keys {@code provisions} by the new names, and returns those of the removed boxes. */
  private static Collection<Provision> renameProvisions(
      Map<String, Provision> provisions, BoxMatcher matcher) {
    Map<String, Provision> remaining = new HashMap<>(provisions);
    provisions.clear();
    matcher
        .getPreviousRows()
        .forEach(
            (name, previous) -> {
              Provision provision = remaining.remove(previous.name());
              if (provision != null) {
                provisions.put(name, provision);
              }
            });
    return remaining.values();
  }

  private void printBoxChanges(NetworkDirectory directory, BoxMatcher matcher) {
    ZoneMap map = directory.getNetwork().getZoneMap();
    Projection projection = directory.getNetwork().getProjection();
    for (RelayRow box : directory.getBoxes()) {
      RelayRow previous = matcher.getPreviousRows().get(box.name());
      int zone = map.findZone(box.project(projection));
      if (previous == null) {
        printLine("Added " + box.name() + " in zone " + zone + ".");
      } else if (directory.getProvisions().containsKey(box.name())
          && map.findZone(previous.project(projection)) != zone) {
        printWarning(
            box.name() + " is certified for a position in another zone; revoke and provision it");
      }
    }
    matcher.getMissingNames().forEach(name -> printLine("Removed " + name + "."));
  }
}
