package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import java.io.IOException;
import java.net.URI;
import java.util.concurrent.Callable;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.ApiCredentials;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "chat",
    description = "Print the address of the running daemon's chat page. It holds the page's key.")
public final class ChatCommand implements Callable<Integer> {
  @Mixin private NodeSession node;

  /** The key is in the fragment, which a browser neither sends nor puts in a Referer. */
  public static String formatPageUrl(DataDirectory directory) throws IOException {
    String address = String.valueOf(directory.readApiAddress());
    int port = URI.create(address).getPort();
    return address + "/#" + ApiCredentials.derivePageKey(directory.loadApiToken(), port);
  }

  @Override
  public Integer call() throws IOException {
    if (!node.execute(Route.GET_STATUS).path("daemon_running").asBoolean()) {
      throw new RefusedException("the daemon is not running; start it with 'driftpost run'");
    }
    String url = formatPageUrl(node.getClient().getDirectory());
    node.printRecord(createObject().put("url", url), url);
    return ExitCode.OK;
  }
}
