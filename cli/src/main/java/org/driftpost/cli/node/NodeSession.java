package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.RequestBatch;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/**
 * The mixin of a command on an existing node, which behaves the same whether or not its daemon
 * runs. The first request opens the node, and {@code Main} closes it after the command.
 */
public class NodeSession extends CommandSupport implements Closeable {
  @Mixin final NodeOptions options = new NodeOptions();

  @Option(names = "--json", description = "Print one JSON object per line.")
  boolean json;

  private @Nullable NodeClient client;

  public static @Nullable NodeSession findIn(CommandLine command) {
    for (CommandSpec mixin : command.getCommandSpec().mixins().values()) {
      if (mixin.userObject() instanceof NodeSession session) {
        return session;
      }
    }
    return null;
  }

  public boolean isJson() {
    return json;
  }

  NodeClient getClient() throws IOException {
    if (client == null) {
      client = new NodeClient(DataDirectory.find(options.getPath()), options);
    }
    return client;
  }

  public JsonNode execute(Route route) {
    return execute(route, createObject());
  }

  public JsonNode execute(Route route, ObjectNode parameters) {
    try {
      return getClient().execute(route, parameters);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Executes a request, and prints its result with --json, and otherwise {@code line}. */
  void executeAndPrint(Route route, ObjectNode parameters, String line) {
    printRecord(execute(route, parameters), line);
  }

  /** Prints {@code record} with --json, and otherwise {@code line}. */
  public void printRecord(JsonNode record, String line) {
    // Inside a JSON string, the terminal escapes are JSON escapes of the same characters.
    printLine(json ? record.toString() : line);
  }

  /** Prints a line for a person, and with --json nothing. */
  public void printText(String line) {
    if (!json) {
      printLine(line);
    }
  }

  /** Lets another process open the node, before a wait or long work. */
  public void releaseNode() throws IOException {
    getClient().releaseNode();
  }

  /** The same, where the line is {@code format} with the record's fields {@code names}. */
  public void printFields(JsonNode record, String format, String... names) {
    printRecord(record, OutputLines.formatFields(record, format, names));
  }

  /** Unlocks the node first, since a reader of the output may block for any time. */
  void printList(Iterable<JsonNode> records, Function<JsonNode, String> formatter)
      throws IOException {
    releaseNode();
    records.forEach(record -> printLine(json ? record.toString() : formatter.apply(record)));
  }

  /**
   * Executes one request for each of {@code names}, in order and in batches. A refusal is reported
   * and makes the returned exit status 1; {@code resultHandler} gets each other result once it is
   * on disk.
   */
  int executeItems(
      Route route,
      Collection<String> names,
      Function<String, ObjectNode> requestFactory,
      BiConsumer<String, JsonNode> resultHandler) {
    int exitStatus = ExitCode.OK;
    for (List<String> batchNames : splitIntoBatches(names)) {
      List<ObjectNode> requests = batchNames.stream().map(requestFactory).toList();
      JsonNode results =
          tryExecute(Route.EXECUTE_BATCH, new RequestBatch(route, requests).toParameters());
      for (int i = 0; i < requests.size(); i++) {
        // Single requests follow a batch that is too large or met a full disk. None of them can
        // take effect twice.
        JsonNode result = results.isArray() ? results.get(i) : tryExecute(route, requests.get(i));
        if (result.has("error")) {
          printDiagnostic(batchNames.get(i) + ": " + result.path("error").asText());
          exitStatus = ExitCode.SOFTWARE;
        } else {
          resultHandler.accept(batchNames.get(i), result);
        }
      }
    }
    return exitStatus;
  }

  public static <T> List<List<T>> splitIntoBatches(Collection<T> items) {
    List<T> allItems = List.copyOf(items);
    List<List<T>> batches = new ArrayList<>();
    for (int start = 0; start < allItems.size(); start += RequestBatch.MAX_REQUEST_COUNT) {
      int end = Math.min(start + RequestBatch.MAX_REQUEST_COUNT, allItems.size());
      batches.add(allItems.subList(start, end));
    }
    return batches;
  }

  /** Returns the result, or for a refusal an object with the field {@code error}. */
  JsonNode tryExecute(Route route, ObjectNode parameters) {
    try {
      return execute(route, parameters);
    } catch (RefusedException | MalformedDataException | ApiError e) {
      return createObject().put("error", e.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    try (NodeClient opened = client) {
      // The owner must learn of it now, and may never run the status command.
      if (opened != null && opened.wasRestored()) {
        printDiagnostic(
            "warning: The data directory is a copy, or was damaged. "
                + BackupCommand.RESTORE_ADVICE);
      }
    }
  }
}
