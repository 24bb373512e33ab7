package org.driftpost.replay.disk;

/** Takes a sequence of bytes, of which some are given as references to {@link SharedItems}. */
public interface ContentSink {
  void putLiteral(byte[] source, int offset, int length);

  /** {@code reference} is valid until the disk that holds it changes. */
  void putItem(int reference);
}
