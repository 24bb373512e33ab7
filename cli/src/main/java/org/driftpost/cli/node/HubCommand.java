package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.driftpost.cli.operator.JoinFiles;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.DirectoryWiper;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code driftpost hub}: {@code init} at the first start, and then {@code run}. */
@Command(name = "hub", description = "Run a hub, through which gateways reach each other.")
public final class HubCommand extends RunCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The code from 'network enroll --hub'. Only the first start reads it.")
  private @Nullable String codeSource;

  @Override
  void prepareDirectory(Path path) throws IOException {
    if (DirectoryWiper.hasNodeFiles(path)) {
      return;
    }
    checkUsage(codeSource != null, path + " has no hub yet; give the file of its code");
    EnrollmentCode code = JoinFiles.readCode(Objects.requireNonNull(codeSource));
    if (!code.isForHub()) {
      throw new RefusedException("the code is not a hub's; get one with 'network enroll --hub'");
    }
    HostedNode.create(
        path,
        null,
        Role.RELAY,
        InitCommand.CARRIED_BYTES,
        code.getNetwork(),
        node -> node.enroll(code));
  }

  @Override
  boolean needsListener() {
    return true;
  }
}
