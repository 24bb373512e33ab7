package org.driftpost.replay.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.gateway.Gateway;
import org.driftpost.core.gateway.GatewayConnection;
import org.driftpost.core.platform.Storage;

/**
 * A connection between a gateway and a hub, on a simulated link that loses and reorders nothing.
 */
public final class GatewayEncounter implements Encounter {
  private final Gateway gateway;
  private final GatewayConnection connection;
  private final boolean frozen;
  private ByteBuffer output = ByteBuffer.allocate(0);
  private long deadlineMillis;
  private boolean drained;

  /** The clock of a {@code frozen} hub does not advance, so it has no timeouts. */
  public GatewayEncounter(Gateway gateway, boolean dialer, boolean frozen) {
    this.gateway = gateway;
    this.frozen = frozen;
    connection = dialer ? gateway.dialHub() : gateway.acceptConnection();
    handleTimeout();
  }

  /** Makes {@code gateway} a hub, on a simulated disk. */
  public static void startHub(Gateway gateway, Storage storage, long capacityBytes) {
    try {
      gateway.startHub(storage, capacityBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    connection.handleBytes(frame, 0, length);
    drained = false;
  }

  @Override
  public int pollTransmit(byte[] frame) {
    handleTimeout();
    ByteBuffer target = ByteBuffer.wrap(frame);
    drained = false;
    while (target.hasRemaining() && !drained) {
      if (output.hasRemaining()) {
        int count = Math.min(target.remaining(), output.remaining());
        target.put(output.array(), output.position(), count);
        output.position(output.position() + count);
      } else {
        byte[] bytes = connection.pollTransmit();
        drained = bytes == null;
        output = bytes == null ? output : ByteBuffer.wrap(bytes);
      }
    }
    return target.position();
  }

  @Override
  public long getDeadlineMillis() {
    return deadlineMillis;
  }

  @Override
  public void handleTimeout() {
    deadlineMillis = frozen ? Long.MAX_VALUE : gateway.poll();
  }

  @Override
  public boolean isIdle() {
    return isClosed() || (drained && connection.isIdle() && gateway.isIdle());
  }

  @Override
  public boolean isClosed() {
    return connection.isClosed() && !output.hasRemaining();
  }

  @Override
  public void close() {
    connection.close();
  }
}
