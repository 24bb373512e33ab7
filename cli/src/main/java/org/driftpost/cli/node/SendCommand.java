package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "send",
    customSynopsis = {
      "driftpost send [OPTIONS] NAME TEXT",
      "   or: driftpost send [OPTIONS] (--to NAME | --to-file NAMES.csv)... TEXT"
    },
    description =
        "Store a message of at most 230 bytes (about 225 letters of one alphabet), and print its ID.")
public final class SendCommand implements Callable<Integer> {
  @Mixin private NodeSession node;

  @Parameters(
      paramLabel = "NAME TEXT",
      hideParamSyntax = true,
      description = "The contact and the text. Put -- before a text that starts with a hyphen.")
  private final List<String> operands = new ArrayList<>();

  @Option(names = "--to", paramLabel = "NAME", description = "One of several recipients.")
  private final List<String> recipients = new ArrayList<>();

  @Option(
      names = "--to-file",
      paramLabel = "NAMES.csv",
      description = "A CSV file whose column name lists recipients.")
  private final List<Path> recipientFiles = new ArrayList<>();

  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      defaultValue = "72h",
      description = "The time until expiry, such as 30m or 2d. Default and maximum: 72h.")
  private Duration timeToLive;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Makes a repeat of this command print the first ID and send nothing new.")
  private @Nullable String idempotencyKey;

  @Option(
      names = "--urgent",
      description = "Also flood the message. At most 3 in 24 hours, each to one contact.")
  private boolean urgent;

  @Override
  public Integer call() {
    boolean batch = !recipients.isEmpty() || !recipientFiles.isEmpty();
    node.checkUsage(
        operands.size() == (batch ? 1 : 2),
        "expected %s, but got %s arguments; put the text in quotes"
            .formatted(batch ? "TEXT" : "NAME and TEXT", operands.size()));
    if (timeToLive.toSeconds() < 1 || timeToLive.toSeconds() > Envelope.MAX_TTL_SECONDS) {
      throw new RefusedException(
          "--ttl must be from 1s to 72h, but is " + timeToLive.toSeconds() + "s");
    }
    // With a key, the client can safely repeat a request whose answer was lost.
    String key = idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey;
    if (!batch) {
      ObjectNode request = createRequest(operands.get(0), key);
      node.printFields(node.execute(Route.SEND_MESSAGE, request), "%s", "id");
      return ExitCode.OK;
    }
    Set<String> names = new LinkedHashSet<>(recipients);
    recipientFiles.forEach(file -> names.addAll(ContactTables.readNames(file)));
    return node.executeItems(
        Route.SEND_MESSAGE,
        names,
        name -> createRequest(name, key),
        (name, message) -> node.printRecord(message, message.path("id").asText() + "  " + name));
  }

  private ObjectNode createRequest(String name, String key) {
    ObjectNode request =
        createObject()
            .put("to", name)
            .put("text", operands.get(operands.size() - 1))
            .put("ttl_seconds", timeToLive.toSeconds())
            .put("idempotency_key", key);
    // A daemon of an earlier release refuses the field.
    return urgent ? request.put("urgent", true) : request;
  }
}
