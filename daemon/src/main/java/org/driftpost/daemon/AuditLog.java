package org.driftpost.daemon;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HexFormat;
import org.driftpost.core.model.HandoffStep;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Logs envelope counts for an external checker, in the format of tools/fault-test/README.md. Writes
 * are unbuffered, so that a killed daemon has logged every change that can have reached its store.
 */
final class AuditLog implements NodeListener, Closeable {
  private final OutputStream output;
  private final NodeListener events;
  private final DaemonLog log;
  private boolean failed;

  /** Creates {@code path}, which must not exist. {@code events} still gets its notifications. */
  AuditLog(Path path, NodeListener events, DaemonLog log) throws IOException {
    PrivateFiles.createFile(path, "version 2\n".getBytes(US_ASCII));
    output = new FileOutputStream(path.toFile(), true);
    this.events = events;
    this.log = log;
  }

  @Override
  public void onStoreOpened() {
    writeLine("open");
  }

  @Override
  public void onEnvelopeCreated(long messageId, long address, int destinationZone) {
    writeLine("sealed " + Long.toHexString(address) + " " + HexFormat.of().toHexDigits(messageId));
  }

  @Override
  public void onEnvelopeLoaded(long address, int count) {
    writeLine("loaded " + Long.toHexString(address) + " " + count);
  }

  @Override
  public void onCountChanged(long address, int count) {
    writeLine("count " + Long.toHexString(address) + " " + count);
  }

  @Override
  public void onHandoffStep(
      long handoffId, long address, HandoffStep step, int givenCount, int countChange) {
    writeLine("step " + step + " " + Long.toHexString(handoffId) + " " + givenCount);
  }

  @Override
  public void onCapApplied(int labelCount) {
    writeLine("capped " + labelCount);
  }

  @Override
  public void onEnvelopeRemoved(long address, RemovalReason reason) {
    writeLine(
        "removed " + reason + " " + Long.toHexString(address) + " " + System.currentTimeMillis());
  }

  @Override
  public void onMessengerChanged() {
    events.onMessengerChanged();
  }

  @Override
  public void onCommitted() {
    writeLine("commit");
    events.onCommitted();
  }

  @Override
  public void close() throws IOException {
    writeLine("close");
    output.close();
  }

  private void writeLine(String line) {
    if (failed) {
      return;
    }
    try {
      output.write((line + "\n").getBytes(US_ASCII));
    } catch (IOException e) {
      // An exception would interrupt the node between two staged changes.
      failed = true;
      log.logWarning("the audit log ends here, because a write failed: " + e.getMessage());
    }
  }
}
