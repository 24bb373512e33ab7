package org.driftpost.cli.operator;

import java.io.IOException;
import org.driftpost.operator.directory.NetworkDirectory;
import picocli.CommandLine.Mixin;

/** A command that runs while the operator's directory is locked. */
abstract class DirectoryCommand extends OperatorCommand {
  @Mixin private final DirectoryOptions directoryOptions = new DirectoryOptions();

  /** Checks what picocli cannot, before the directory is touched. */
  void checkUsage() {}

  abstract void execute(NetworkDirectory directory) throws IOException;

  @Override
  final void execute() throws IOException {
    checkUsage();
    directoryOptions.runLocked(this::execute);
  }

  final void upgradeNetwork(NetworkDirectory directory) throws IOException {
    if (directory.upgradeIfNeeded()) {
      int serialNumber = directory.getState().network().getSerialNumber();
      printLine("Signed network file " + serialNumber + ", which adds the zones' keys.");
    }
  }
}
