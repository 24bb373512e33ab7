package org.driftpost.cli.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Run 6 phones and 3 relays locally, and carry a message across 3 zones.")
public final class DemoCommand extends CommandSupport implements Callable<Integer> {
  // Weights and delays are partly random, so one trip does not always suffice.
  private static final int MAX_ROUND_TRIPS = 6;

  @Option(names = "--exit", description = "Stop after the delivery, rather than at Ctrl-C.")
  private boolean exitAfterDelivery;

  @Override
  public Integer call() throws IOException {
    try (DemoNetwork network = new DemoNetwork()) {
      Runtime.getRuntime().addShutdownHook(new Thread(network::close));
      try {
        runScript(new DemoScript(network, getCommandLine().getOut()));
      } catch (IOException | RefusedException e) {
        // After Ctrl-C, the daemons vanish under the script.
        if (!network.isClosed()) {
          throw e;
        }
      }
    }
    return ExitCode.OK;
  }

  private void runScript(DemoScript script) throws IOException {
    script.startNodes();
    script.sendMessage();
    for (int tripCount = 1; !script.runRoundTrip(); tripCount++) {
      if (tripCount == MAX_ROUND_TRIPS) {
        throw new RefusedException("no receipt after " + MAX_ROUND_TRIPS + " round trips");
      }
    }
    script.printChatPages();
    PrintWriter out = getCommandLine().getOut();
    if (exitAfterDelivery) {
      out.println("\nStopping the nodes. Without --exit, they stay up for you to chat.");
      return;
    }
    out.println("\nEncounters continue in turns. Chat as nurse and clinic; Ctrl-C stops.");
    script.stopNarration();
    while (!out.checkError()) {
      script.runRoundTrip();
    }
  }
}
