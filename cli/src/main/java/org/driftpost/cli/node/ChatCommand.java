package org.driftpost.cli.node;

import java.io.IOException;
import java.net.URI;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.ApiCredentials;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import picocli.CommandLine.Command;

/** {@code driftpost chat}. */
@Command(
    name = "chat",
    description = "Print the address of the running daemon's chat page. It holds the page's key.")
public final class ChatCommand extends NodeCommand {
  /** The key is in the fragment, which a browser neither sends nor puts in a Referer. */
  public static String formatPageUrl(DataDirectory directory) throws IOException {
    String address = String.valueOf(directory.readApiAddress());
    int port = URI.create(address).getPort();
    return address + "/#" + ApiCredentials.derivePageKey(directory.loadApiToken(), port);
  }

  @Override
  protected void execute(NodeClient client) throws IOException {
    if (!client.execute(Route.GET_STATUS).path("daemon_running").asBoolean()) {
      throw new RefusedException("the daemon is not running; start it with 'driftpost run'");
    }
    String url = formatPageUrl(client.getDirectory());
    printRecord(Json.createObject().put("url", url), url);
  }
}
