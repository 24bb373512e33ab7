package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.node.NodeCommand;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.operator.directory.NetworkUpdate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code driftpost network}. */
@Command(
    name = "network",
    description = "Create, join, update and watch a network.",
    modelTransformer = NetworkCommand.ForecastLoader.class,
    subcommands = {
      NetworkCreateCommand.class,
      NetworkEnrollCommand.class,
      NetworkCommand.Invite.class,
      NetworkCommand.Join.class,
      NetworkUpdateCommand.class,
      NetworkCommand.Revoke.class,
      NetworkCommand.Install.class,
      NetworkHealthCommand.class,
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NetworkCommand {
  /** Adds {@code forecast} by class name, since the relay's package lacks the replay. */
  static final class ForecastLoader implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      try {
        Class<?> forecast = Class.forName("org.driftpost.cli.replay.NetworkForecastCommand");
        return spec.addSubcommand("forecast", new CommandLine(forecast));
      } catch (ClassNotFoundException replayNotInstalled) {
        return spec;
      }
    }
  }

  private NetworkCommand() {}

  @Command(
      name = "invite",
      description =
          "On an enrolled phone: print a one-time code that enrolls one other phone in this village."
              + " The two need an encounter within an hour.")
  static final class Invite extends NodeCommand {
    @Option(names = "--qr", description = "Also draw a QR code, on standard error.")
    private boolean qrCodeRequested;

    @Override
    protected void execute(NodeClient client) throws IOException {
      JsonNode result = client.execute(Route.CREATE_ENROLLMENT_CODE);
      printRecord(result, result.path("uri").asText());
      if (qrCodeRequested) {
        drawQrCode(client, result.path("uri").asText());
      }
    }
  }

  @Command(
      name = "join",
      description = "Enroll an existing node. It keeps its contacts and messages.")
  static final class Join extends NodeCommand {
    @Parameters(paramLabel = "FILE", description = JoinFiles.CODE_DESCRIPTION)
    private String source;

    @Override
    protected void execute(NodeClient client) throws IOException {
      EnrollmentCode code = JoinFiles.readCode(source);
      JsonNode result =
          client.execute(Route.ENROLL_NODE, Json.createObject().put("code", code.toText()));
      printRecord(result, JoinFiles.describeEnrollment(code, result.path("village").asText("")));
    }
  }

  @Command(name = "install", description = "Install a newer network file on a node by hand.")
  static final class Install extends NodeCommand {
    @Parameters(paramLabel = "FILE", description = "The operator's network.dpn.")
    private Path file;

    @Override
    protected void execute(NodeClient client) throws IOException {
      byte[] bytes = JoinFiles.readNetwork(file).encode();
      JsonNode result =
          client.execute(Route.UPDATE_NETWORK, Json.createObject().put("file", bytes));
      printRecord(result, "Installed network file " + result.path("network_serial_number") + ".");
    }
  }

  @Command(
      name = "revoke",
      description = "Revoke a village's or a courier's enrollment code, and replace the keys.")
  static final class Revoke extends SigningCommand {
    @Parameters(arity = "1..*", paramLabel = "NAME", description = "Villages or couriers.")
    private List<String> names;

    @Override
    boolean rotatesKeys() {
      return true;
    }

    @Override
    void applyChanges(NetworkUpdate update) {
      names.forEach(update::revokeCode);
    }

    @Override
    void printOutcome() {
      printLine(
          "Revoked "
              + String.join("; ", names)
              + ". Phones enrolled there need a new code from 'network enroll' before the switch.");
    }
  }
}
