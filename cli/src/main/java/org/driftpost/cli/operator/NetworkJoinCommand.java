package org.driftpost.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.driftpost.cli.node.NodeCommand;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code driftpost network join}. */
@Command(
    name = "join",
    description = "Enroll an existing node. It keeps its contacts and messages.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class NetworkJoinCommand extends NodeCommand {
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
