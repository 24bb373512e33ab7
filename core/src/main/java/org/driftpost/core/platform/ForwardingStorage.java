package org.driftpost.core.platform;

import java.io.IOException;
import java.util.List;

/** The base of a storage decorator. */
public abstract class ForwardingStorage implements Storage {
  protected final Storage delegate;

  protected ForwardingStorage(Storage delegate) {
    this.delegate = delegate;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public long getSize(String name) throws IOException {
    return delegate.getSize(name);
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    delegate.append(name, source, offset, length);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    delegate.read(name, position, target, offset, length);
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    delegate.truncate(name, size);
  }

  @Override
  public void sync(String name) throws IOException {
    delegate.sync(name);
  }

  @Override
  public void delete(String name) throws IOException {
    delegate.delete(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delegate.syncDirectory();
  }

  @Override
  public boolean canRunOutOfSpace() {
    return delegate.canRunOutOfSpace();
  }

  @Override
  public AlarmSpace getAlarmSpace() {
    return delegate.getAlarmSpace();
  }

  @Override
  public <T> T runRecovery(RecoveryTask<T> task) throws IOException {
    return delegate.runRecovery(task);
  }

  @Override
  public Watermark readWatermark() {
    return delegate.readWatermark();
  }

  @Override
  public void writeWatermark(Watermark watermark) {
    delegate.writeWatermark(watermark);
  }

  @Override
  public void rotateKey() throws IOException {
    delegate.rotateKey();
  }
}
