package org.driftpost.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.text.Normalizer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.ApiHost;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Parameters;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DirectoryWiper;
import org.driftpost.host.storage.StoreSnapshot;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;

/** A node in a data directory, as the handlers see it: in a daemon, or opened by a command. */
public final class DaemonHost implements ApiHost {
  /** The links of a running daemon. */
  public interface Links {
    Map<String, Long> getGauges();

    InetSocketAddress getListenAddress();

    void setStaticPeers(List<InetSocketAddress> peers) throws IOException;
  }

  private final Path directory;
  private final HostedNode host;
  private final @Nullable Links links;

  /** {@code links} is null if no daemon runs. */
  public DaemonHost(Path directory, HostedNode host, @Nullable Links links) {
    this.directory = directory.toAbsolutePath().normalize();
    this.host = host;
    this.links = links;
  }

  @Override
  public Node getNode() {
    return host.getNode();
  }

  @Override
  public long getWallMillis() {
    return host.getClock().getWallMillis();
  }

  @Override
  public boolean isStoreEncrypted() {
    return host.getStore().isEncrypted();
  }

  @Override
  public long getUsableDiskBytes() {
    return host.getStore().getUsableDiskBytes();
  }

  @Override
  public boolean wasRestored() {
    return host.wasRestored();
  }

  @Override
  public void setClockOverride(@Nullable Instant time) throws IOException {
    if (time == null) {
      host.getClock().clearOverride();
    } else {
      host.getClock().setOverride(time.toEpochMilli());
    }
  }

  @Override
  public void describeLinks(ObjectNode status) {
    status.put("daemon_running", links != null);
    if (links != null) {
      status.put("listen_address", SocketAddresses.format(links.getListenAddress()));
      links.getGauges().forEach(status.putObject("links")::put);
    }
  }

  @Override
  public JsonNode executeHostRoute(Route route, Parameters parameters) throws IOException {
    return switch (route) {
      case SET_PEERS -> setPeers(parameters);
      case SAVE_BACKUP -> saveBackup(parameters.getText("passphrase"));
      case WIPE_NODE -> wipeNode();
      case EXPORT_BACKUP -> new BinaryNode(Backup.createArchive(host.getStore()));
      case GET_METRICS ->
          new BinaryNode(Metrics.format(getNode(), links == null ? Map.of() : links.getGauges()));
      default -> ApiHost.super.executeHostRoute(route, parameters);
    };
  }

  Path getDirectory() {
    return directory;
  }

  /** Starts {@link Route#EXPORT_BACKUP} for a caller that streams the archive on its own thread. */
  StoreSnapshot openSnapshot() throws IOException {
    return host.getStore().openSnapshot();
  }

  /** Saves the file beside the data directory, where a wipe or a lost store leaves it. */
  private JsonNode saveBackup(String passphrase) throws IOException {
    if (passphrase.isEmpty()) {
      throw new MalformedDataException("parameter 'passphrase' must not be empty");
    }
    String time = Instant.ofEpochSecond(getWallMillis() / 1000).toString().replace(":", "");
    Path file = Path.of(directory + "-" + time + ".backup");
    byte[] secret = Normalizer.normalize(passphrase, Normalizer.Form.NFC).getBytes(UTF_8);
    new Backup(Backup.createArchive(host.getStore())).writeFile(file, secret);
    return Json.createObject().put("file", file.toString());
  }

  /** The daemon sees its store disappear, and exits. */
  private JsonNode wipeNode() throws IOException {
    DirectoryWiper.wipe(directory);
    return Json.createObject();
  }

  private JsonNode setPeers(Parameters parameters) throws IOException {
    if (links == null) {
      throw new RefusedException("peers can be set only while the daemon runs");
    }
    links.setStaticPeers(
        parameters.getTexts("peers").stream().map(SocketAddresses::parse).toList());
    return Json.createObject();
  }
}
