package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.driftpost.cli.TerminalText;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.RequestBatch;
import org.driftpost.host.api.Route;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command on an existing node, which behaves the same whether or not its daemon runs. */
public abstract class NodeCommand implements Callable<Integer> {
  @Mixin protected final NodeOptions options = new NodeOptions();

  @Spec private CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object per line.")
  private boolean json;

  private int exitStatus = ExitCode.OK;

  protected abstract void execute(NodeClient client) throws IOException;

  /** Checks what picocli cannot, before the node is touched. */
  protected void checkUsage() {}

  @Override
  public final Integer call() throws IOException {
    checkUsage();
    try (NodeClient client = options.createClient()) {
      try {
        execute(client);
      } finally {
        // The owner must learn of it now, and may never run the status command.
        if (client.wasRestored()) {
          printDiagnostic(
              "warning: The data directory is a copy, or was damaged. "
                  + BackupCommand.RESTORE_ADVICE);
        }
      }
    }
    return exitStatus;
  }

  protected final CommandLine getCommandLine() {
    return spec.commandLine();
  }

  protected final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  protected final boolean isJson() {
    return json;
  }

  /** Prints {@code record} with --json, and otherwise {@code line}. */
  protected final void printRecord(JsonNode record, String line) {
    // Inside a JSON string, the terminal escapes are JSON escapes of the same characters.
    printLine(json ? record.toString() : line);
  }

  /** The same for long listings, which do not format a line that --json would discard. */
  protected final void printRecord(JsonNode record, Supplier<String> line) {
    printLine(json ? record.toString() : line.get());
  }

  protected final void printLine(String line) {
    spec.commandLine().getOut().println(TerminalText.escape(line));
  }

  /** Draws {@code text} as a QR code on standard error. */
  protected final void drawQrCode(NodeClient client, String text) throws IOException {
    JsonNode code = client.execute(Route.CREATE_QR_CODE, Json.createObject().put("text", text));
    TerminalQrCode.drawModules(code.path("rows"), spec.commandLine().getErr());
  }

  protected final void printDiagnostic(String message) {
    PrintWriter err = spec.commandLine().getErr();
    err.println("driftpost: " + TerminalText.escape(message));
  }

  /**
   * Executes one request for each of {@code names}, in order and in batches. A refusal is reported
   * and makes the exit status 1; {@code resultHandler} gets each other result once it is on disk.
   */
  protected final void executeItems(
      NodeClient client,
      Route route,
      Collection<String> names,
      Function<String, ObjectNode> requestFactory,
      BiConsumer<String, JsonNode> resultHandler)
      throws IOException {
    List<String> allNames = List.copyOf(names);
    for (int start = 0; start < allNames.size(); start += RequestBatch.MAX_REQUEST_COUNT) {
      List<String> batchNames =
          allNames.subList(
              start, Math.min(start + RequestBatch.MAX_REQUEST_COUNT, allNames.size()));
      List<ObjectNode> requests = batchNames.stream().map(requestFactory).toList();
      JsonNode results =
          tryExecute(client, Route.EXECUTE_BATCH, new RequestBatch(route, requests).toParameters());
      for (int index = 0; index < requests.size(); index++) {
        // Single requests follow a batch that is too large or met a full disk. None of them can
        // take effect twice.
        JsonNode result =
            results.isArray() ? results.get(index) : tryExecute(client, route, requests.get(index));
        if (result.has("error")) {
          printDiagnostic(batchNames.get(index) + ": " + result.path("error").asText());
          exitStatus = ExitCode.SOFTWARE;
        } else {
          resultHandler.accept(batchNames.get(index), result);
        }
      }
    }
  }

  /** Returns the result, or for a refusal an object with the field {@code error}. */
  private static JsonNode tryExecute(NodeClient client, Route route, ObjectNode parameters)
      throws IOException {
    try {
      return client.execute(route, parameters);
    } catch (RefusedException | MalformedDataException | ApiError e) {
      return Json.createObject().put("error", e.getMessage());
    }
  }
}
