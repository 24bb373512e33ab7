package org.driftpost.cli.node;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.cli.CommandSupport;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.DaemonSettings;
import org.driftpost.daemon.GpsdSource;
import org.driftpost.daemon.Version;
import org.driftpost.daemon.ble.BluezRadio;
import org.driftpost.daemon.health.HealthReporter;
import org.driftpost.daemon.host.WipeWatcher;
import org.driftpost.daemon.serial.RadioSettings;
import org.driftpost.daemon.serial.SerialTransport;
import org.driftpost.host.gateway.GatewaySettings;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.udp.UdpTransport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code driftpost run}. Each of its options is also a key of the configuration file. */
@Command(
    name = "run",
    description = "Run the node's daemon, which meets peers and serves the API and the chat page.")
public class RunCommand extends CommandSupport implements Callable<Integer> {
  private static final int MAX_PORT = 65535;

  @Mixin private final NodeOptions options = new NodeOptions();

  @Option(
      names = ConfigurationFile.OPTION_NAME,
      paramLabel = "FILE",
      description = "A TOML file of these options, such as listen = \"10.0.0.1:47481\".")
  private @Nullable Path configurationFile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:0",
      description =
          "The UDP address for encounters. Beacons go out only on the interface of HOST, and not"
              + " on loopback or 0.0.0.0. If that interface gets another address, the daemon"
              + " follows it. Default: a free loopback port.")
  private InetSocketAddress listenAddress;

  @Option(
      names = "--interface",
      paramLabel = "NAME",
      description =
          "Discover peers on this interface, such as wlan0, whatever its address. Repeatable.")
  private final List<String> interfaceNames = new ArrayList<>();

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      converter = Converters.RemoteAddress.class,
      description = "A node to meet whenever it is reachable. Repeatable; one side is enough.")
  private final List<InetSocketAddress> peers = new ArrayList<>();

  @Option(
      names = "--discovery-port",
      paramLabel = "PORT",
      description = "The destination port of beacons, or 0 for none. Default: ${DEFAULT-VALUE}.")
  private int discoveryPort = UdpTransport.DEFAULT_DISCOVERY_PORT;

  @Option(
      names = "--api",
      paramLabel = "HOST:PORT",
      description =
          "The loopback address of the API and the chat page. Default: a port of this data directory, the same at each start.")
  private @Nullable InetSocketAddress apiAddress;

  @Option(
      names = "--gpsd",
      paramLabel = "HOST:PORT",
      converter = Converters.RemoteAddress.class,
      description = "Take positions from gpsd, which usually listens on 127.0.0.1:2947.")
  private @Nullable InetSocketAddress gpsdAddress;

  @Option(
      names = "--ble",
      paramLabel = "ADAPTER",
      description =
          "Meet phones over Bluetooth LE on ADAPTER, such as hci0. Its permanent address goes on"
              + " air, so use it only on relays and couriers.")
  private @Nullable String bleAdapterName;

  @Mixin private final RadioOptions radioOptions = new RadioOptions();

  @Mixin private final GatewayOptions gatewayOptions = new GatewayOptions();

  // Off by default, because the log shows which envelopes the node wrote and carried.
  @Option(
      names = "--audit-log",
      paramLabel = "FILE",
      description = "For tests: log envelope counts and handoffs to the new FILE. It is sensitive.")
  private @Nullable Path auditLog;

  @Option(
      names = "--exit-with-stdin",
      description = "Stop when standard input closes, and so when the parent process dies.")
  private boolean exitWithStdin;

  @Override
  public Integer call() throws IOException {
    if (configurationFile != null) {
      ConfigurationFile.applyTo(getCommandLine(), configurationFile);
    }
    checkUsage(
        discoveryPort >= 0 && discoveryPort <= MAX_PORT,
        "--discovery-port must be from 0 to " + MAX_PORT + ", but is " + discoveryPort);
    InetAddress listenHost = listenAddress.getAddress();
    boolean unbound = listenHost.isLoopbackAddress() || listenHost.isAnyLocalAddress();
    checkUsage(
        interfaceNames.isEmpty() || (discoveryPort > 0 && unbound),
        "--interface needs a --discovery-port above 0, and --listen on loopback or 0.0.0.0");
    DaemonLog log = new DaemonLog(getCommandLine().getErr());
    DaemonSettings settings =
        new DaemonSettings(listenAddress, peers, discoveryPort, apiAddress, auditLog);
    Daemon.Extension extension = createExtension();
    prepareDirectory(options.getPath());
    DataDirectory directory = DataDirectory.find(options.getPath());

    try (Daemon daemon = new Daemon(directory, options, settings, List.of(extension), log);
        WipeWatcher unused = new WipeWatcher(directory.getPath(), daemon::close)) {
      Runtime.getRuntime().addShutdownHook(new Thread(daemon::close));
      NativeCryptoLoader.startLoading(log);
      if (exitWithStdin) {
        Thread watcher = new Thread(() -> closeAtEndOfInput(daemon, log));
        watcher.setDaemon(true);
        watcher.start();
      }
      return daemon.awaitTermination() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** Runs before the data directory at {@code path} is opened. */
  void prepareDirectory(Path path) throws IOException {}

  /** Returns whether the daemon must not start unless it listens for gateways. */
  boolean needsListener() {
    return false;
  }

  /** Validates the options now, before the node is opened. */
  private Daemon.Extension createExtension() throws IOException {
    RadioSettings radio = radioOptions.createSettings();
    GatewaySettings gateway = gatewayOptions.createSettings();
    return loop -> {
      HealthReporter.attachTo(loop, Version.NUMBER);
      if (!interfaceNames.isEmpty()) {
        loop.getLog().logInfo("discovering peers on " + String.join(", ", interfaceNames));
        loop.addTransport(UdpTransport.followInterfaces(loop, interfaceNames, discoveryPort));
      }
      if (gpsdAddress != null) {
        loop.addTransport(new GpsdSource(loop, gpsdAddress));
      }
      if (bleAdapterName != null) {
        BluezRadio.attachTo(loop, bleAdapterName);
      }
      if (radio != null) {
        loop.addTransport(new SerialTransport(loop, radio, options.getPath()));
      }
      gatewayOptions.attachTransport(loop, gateway, options.getPath(), needsListener());
    };
  }

  private static void closeAtEndOfInput(Daemon daemon, DaemonLog log) {
    try (daemon) {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      log.logWarning("stopped, because standard input failed: " + e.getMessage());
    }
  }
}
