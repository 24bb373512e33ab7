package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.bridge.Bridge;
import org.driftpost.daemon.bridge.BridgeSettings;
import org.driftpost.daemon.bridge.DeliveryReporter;
import org.driftpost.daemon.bridge.MessageFields;
import org.driftpost.daemon.bridge.RequestTemplate;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code driftpost bridge}. Each of its options is also a key of the configuration file. */
@Command(
    name = "bridge",
    description = "Connect the node to another system over HTTP, as an SMS gateway does.")
public final class BridgeCommand extends CommandSupport implements Callable<Integer> {
  private static final int SECRET_BYTES = 16;

  @Mixin private final NodeOptions options = new NodeOptions();

  @Option(
      names = ConfigurationFile.OPTION_NAME,
      paramLabel = "FILE",
      description =
          "Required. A TOML file of these options, such as forward_url = \"https://...\".")
  private @Nullable Path configurationFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The inbox's cursor. Default: FILE's name without its extension.")
  private @Nullable String name;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description =
          "For the IDs of rejected messages and pending reports. Default: NAME.state beside FILE.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--forward-url",
      paramLabel = "URL",
      description = "Gets each received message. Its query may have fields, such as {{text}}.")
  private @Nullable String forwardUrl;

  @Option(
      names = "--forward-body",
      paramLabel = "TEMPLATE",
      description = "A form or JSON, with fields. Default: all fields as JSON.")
  private @Nullable String forwardBody;

  @Option(
      names = "--method",
      paramLabel = "METHOD",
      defaultValue = "POST",
      description = "Of each request to the far end: GET, POST (the default) or PUT.")
  private RequestTemplate.Method method;

  @Option(
      names = "--header",
      paramLabel = "'NAME: VALUE'",
      description = "Of each request to the far end. Repeatable.")
  private final List<String> headers = new ArrayList<>();

  @Option(
      names = "--success-text",
      paramLabel = "TEXT",
      defaultValue = "",
      description = "A response of forward-url counts as an acceptance only if it has this text.")
  private String successText;

  @Option(
      names = "--same-text-delay",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description =
          "The least interval between two equal texts of one sender, and before the first message. Default: 5s.")
  private Duration sameTextDelay;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Take messages to send at /send on this address, such as 127.0.0.1:47490.")
  private @Nullable InetSocketAddress listenAddress;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "The secret that each request to /send must have. It is created if absent. Default: 'secret' in the state directory.")
  private @Nullable Path secretFile;

  @Option(
      names = "--delivered-url",
      paramLabel = "URL",
      description = "Gets the {{id}} of each sent message that was delivered.")
  private @Nullable String deliveredUrl;

  @Option(
      names = "--failed-url",
      paramLabel = "URL",
      description = "Gets the {{id}} of each sent message that ended without a receipt.")
  private @Nullable String failedUrl;

  @Option(
      names = "--allow-plain-http",
      description = "Allow unencrypted HTTP beyond loopback, as inside a VPN.")
  private boolean allowsPlainHttp;

  @Option(
      names = "--exit-with-stdin",
      description = "Stop when standard input closes, and so when the parent process dies.")
  private boolean exitWithStdin;

  @Override
  public Integer call() throws IOException {
    checkUsage(configurationFile != null, "give --config FILE");
    Path file = Objects.requireNonNull(configurationFile);
    ConfigurationFile.applyTo(getCommandLine(), file);
    DataDirectory directory = DataDirectory.find(options.getPath());
    BridgeSettings settings = createSettings(file);
    // A prompt would block the request for which the node is opened.
    SecretSource secrets = options.isSecretGiven() ? options : SecretSource.NONE;
    DaemonLog log = new DaemonLog(getCommandLine().getErr());
    try (Bridge unused = new Bridge(settings, new NodeClient(directory, secrets), log)) {
      if (exitWithStdin) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        RetryTimer.sleep(Long.MAX_VALUE);
      }
    }
    return ExitCode.OK;
  }

  private BridgeSettings createSettings(Path file) throws IOException {
    checkUsage(forwardUrl != null || listenAddress != null, "give forward_url, listen or both");
    checkUsage(
        listenAddress != null || (deliveredUrl == null && failedUrl == null),
        "delivered_url and failed_url need listen");
    String bridgeName =
        name != null ? name : String.valueOf(file.getFileName()).replaceFirst("\\.\\w+$", "");
    checkUsage(
        bridgeName.matches("[\\p{L}\\p{N}][\\p{L}\\p{N} ._-]{0,39}"),
        "name must have 1 to 40 letters, digits, spaces, '.', '_' or '-', but is '%s'"
            .formatted(bridgeName));
    Path directory =
        stateDirectory != null ? stateDirectory : file.resolveSibling(bridgeName + ".state");
    BridgeSettings.Forwarding forwarding = forwardUrl == null ? null : createForwarding(forwardUrl);
    BridgeSettings.Sending sending =
        listenAddress == null ? null : createSending(listenAddress, directory);
    return new BridgeSettings(bridgeName, directory, forwarding, sending);
  }

  private BridgeSettings.Forwarding createForwarding(String url) {
    List<String> allHeaders = new ArrayList<>(List.of("Idempotency-Key: {{id}}"));
    allHeaders.addAll(headers);
    RequestTemplate request =
        new RequestTemplate(method, url, allHeaders, forwardBody, successText);
    return new BridgeSettings.Forwarding(
        request.validate("forward_url", MessageFields.REQUEST_NAMES, allowsPlainHttp),
        sameTextDelay);
  }

  private BridgeSettings.Sending createSending(InetSocketAddress address, Path directory)
      throws IOException {
    if (!allowsPlainHttp && !address.getAddress().isLoopbackAddress()) {
      throw new RefusedException(
          "listen is not a loopback address, so the secret would travel unencrypted;"
              + " use a TLS proxy or an SSH tunnel, or set allow_plain_http = true");
    }
    RequestTemplate delivered = createReport("delivered_url", deliveredUrl);
    RequestTemplate failed = createReport("failed_url", failedUrl);
    PrivateFiles.createDirectory(directory);
    String secret = loadSecret(secretFile != null ? secretFile : directory.resolve("secret"));
    return new BridgeSettings.Sending(address, secret, delivered, failed);
  }

  private @Nullable RequestTemplate createReport(String urlKey, @Nullable String url) {
    // A header with a field of a received message has no meaning in a report.
    List<String> constantHeaders = headers.stream().filter(text -> !text.contains("{{")).toList();
    return url == null
        ? null
        : new RequestTemplate(method, url, constantHeaders, null, "")
            .validate(urlKey, DeliveryReporter.FIELD_NAMES, allowsPlainHttp);
  }

  private String loadSecret(Path file) throws IOException {
    if (!Files.exists(file)) {
      String secret = HexFormat.of().formatHex(new SecureRandomSource().nextBytes(SECRET_BYTES));
      PrivateFiles.replaceFile(file, (secret + "\n").getBytes(UTF_8));
      printDiagnostic("created " + file + "; the far end needs its content");
    }
    String secret = new String(SecretOptions.readSecretFile(file), UTF_8).strip();
    if (!secret.matches("[!-~]{" + SECRET_BYTES + ",}")) {
      throw new RefusedException(
          file + " must have one word of at least " + SECRET_BYTES + " ASCII characters");
    }
    return secret;
  }
}
