package org.driftpost.core.testing;

import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.Link;
import org.jspecify.annotations.Nullable;

/**
 * Lets a host drive a {@link Link} that has no node behind it, such as a simulated peer's, as an
 * {@link Encounter}. Not thread-safe.
 */
public abstract class LinkAdapter implements Encounter {
  private boolean closed;

  protected abstract Link getLink();

  @Override
  public void handleFrame(byte[] frame, int length) {
    getLink().handleFrame(frame, length);
  }

  @Override
  public int pollTransmit(byte[] frame) {
    return getLink().pollTransmit(frame);
  }

  @Override
  public long getDeadlineMillis() {
    return getLink().getDeadlineMillis();
  }

  @Override
  public void handleTimeout() {
    getLink().handleTimeout();
  }

  @Override
  public boolean isIdle() {
    return getLink().isIdle();
  }

  @Override
  public boolean isClosed() {
    return closed || getLink().isClosed();
  }

  @Override
  public byte @Nullable [] deriveSessionKey() {
    return getLink().deriveSessionKey();
  }

  @Override
  public void close() {
    closed = true;
  }
}
