package org.driftpost.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.Setting;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost network create}. */
@Command(name = "create", description = "Create a network from a spreadsheet of relay boxes.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NetworkCreateCommand extends OperatorCommand {
  @Parameters(
      paramLabel = "RELAYS.csv",
      description = "Columns: name, latitude, longitude, workers, and optionally adjoining.")
  private Path spreadsheet;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the signing key, the network file and the map.")
  private Path outputDirectory;

  @Option(
      names = "--office",
      paramLabel = "BOX",
      description = "The box nearest to you, where health reports go. Default: the first row.")
  private @Nullable String officeName;

  @Mixin private final SettingOptions settings = new SettingOptions();

  @Override
  void execute() throws IOException {
    List<RelayRow> boxes = RelaySpreadsheet.readRows(spreadsheet);
    RelayRow office = officeName == null ? boxes.get(0) : OperatorState.findBox(boxes, officeName);
    SecureRandomSource random = new SecureRandomSource();
    byte[] signingKey = random.nextBytes(Ed25519.KEY_BYTES);
    Projection projection = RelayLayout.chooseProjection(boxes);
    NetworkBuilder builder =
        new NetworkBuilder(signingKey, random.nextBytes(NetworkBuilder.NETWORK_KEY_BYTES))
            .setProjection(projection)
            .set(Setting.NIGHT_HOUR_UTC, RelayLayout.getNightHourUtc(projection));
    settings.applyTo(builder);
    RelayLayout.addSites(builder, projection, boxes, Map.of());
    NetworkFile network = builder.build();
    NetworkDirectory.create(outputDirectory, signingKey, network, boxes, office);
    printSummary(outputDirectory, network, boxes);
    printLine(
        String.format(
            "Your node:       %s (at %s)",
            outputDirectory.resolve(NetworkDirectory.NODE_NAME), office.name()));
  }
}
