package org.driftpost.cli.node;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.driftpost.cli.TerminalText;
import org.driftpost.core.Node;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.StatedPosition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code driftpost init}. */
@Command(name = "init", description = "Create a node with a new identity in a data directory.")
public final class InitCommand implements Callable<Integer> {
  public static final long PHONE_STORAGE_BYTES = 32_000_000;
  public static final long RELAY_STORAGE_BYTES = 8_000_000;

  @Spec private CommandSpec spec;

  @Mixin private final NodeOptions options = new NodeOptions();

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description =
          "The operator's network file. Without it the node joins the ad hoc network, which"
              + " encrypts messages but does not hide who writes to whom.")
  private @Nullable Path networkFile;

  @Option(
      names = "--role",
      paramLabel = "phone|relay",
      defaultValue = "phone",
      description = "The kind of device. Default: phone.")
  private Role role;

  @Option(
      names = "--storage-bytes",
      paramLabel = "N",
      description = "The store's hard cap. Default: 32000000 for a phone, 8000000 for a relay.")
  private @Nullable Long storageBytes;

  @Option(
      names = "--position",
      paramLabel = "LAT,LON",
      converter = Converters.CoordinatesConverter.class,
      description = "Where the owner lives or the box stands, which gives the first home zone.")
  private Converters.@Nullable Coordinates position;

  @Option(
      names = "--encrypt",
      description = "Encrypt the store. Implied when a passphrase or key is given.")
  private boolean encrypt;

  @Override
  public Integer call() throws IOException {
    NetworkFile network = networkFile == null ? NetworkFile.getAdHoc() : readNetwork(networkFile);
    long defaultBytes = role == Role.RELAY ? RELAY_STORAGE_BYTES : PHONE_STORAGE_BYTES;
    byte[] secret = encrypt || options.isSecretGiven() ? options.loadSecret(true) : null;
    HostedNode.create(
        options.getPath(),
        secret,
        role,
        storageBytes == null ? defaultBytes : storageBytes,
        network,
        this::setPosition);
    String summary =
        (secret == null ? "Created a " : "Created an encrypted ")
            + role.name().toLowerCase(Locale.ROOT)
            + " in "
            + options.getPath()
            + (network.isAdHoc() ? ", on the ad hoc network." : ".");
    spec.commandLine().getOut().println(TerminalText.escape(summary));
    return ExitCode.OK;
  }

  private void setPosition(Node node) {
    if (position != null) {
      StatedPosition.setPosition(node, position.latitude(), position.longitude());
    }
  }

  public static NetworkFile readNetwork(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new MalformedDataException(file + " is a directory; name the network.dpn in it");
    }
    try (InputStream input = Files.newInputStream(file)) {
      return NetworkFile.decode(input.readNBytes(NetworkFile.MAX_BYTES + 1));
    } catch (MalformedDataException e) {
      throw new MalformedDataException(file + ": " + e.getMessage());
    }
  }
}
