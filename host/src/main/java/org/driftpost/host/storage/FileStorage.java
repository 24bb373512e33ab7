package org.driftpost.host.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.core.platform.Storage;

/**
 * A node's files in one directory. Names that start with a dot belong to the host, and are not
 * listed. Not thread-safe; interrupting the calling thread closes the file in use.
 */
public final class FileStorage implements Storage, Closeable {
  private static final String REPLACEMENT_NAME = ".replacement";

  private final Path directory;
  private final Map<String, FileChannel> channels = new HashMap<>();

  /** Opens an existing directory, which no other process may be using. */
  public FileStorage(Path directory) throws IOException {
    this.directory = directory;
    Files.deleteIfExists(directory.resolve(REPLACEMENT_NAME));
  }

  @Override
  public boolean canRunOutOfSpace() {
    return true;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> !name.startsWith("."))
          .sorted()
          .toList();
    }
  }

  @Override
  public long getSize(String name) throws IOException {
    return getChannel(name, false).size();
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    FileChannel channel = getChannel(name, true);
    PrivateFiles.writeFully(channel, ByteBuffer.wrap(source, offset, length), channel.size());
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    FileChannel channel = getChannel(name, false);
    ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position() - offset) < 0) {
        throw new EOFException(name + " ends before byte " + (position + length));
      }
    }
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    getChannel(name, false).truncate(size);
  }

  @Override
  public void sync(String name) throws IOException {
    // fdatasync covers a change of size, and skips only the timestamps.
    getChannel(name, false).force(false);
  }

  @Override
  public void delete(String name) throws IOException {
    closeChannel(name);
    Files.delete(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    PrivateFiles.syncDirectory(directory);
  }

  @Override
  public void close() throws IOException {
    for (String name : List.copyOf(channels.keySet())) {
      closeChannel(name);
    }
  }

  boolean hasFile(String name) {
    return Files.exists(directory.resolve(name));
  }

  /** Replaces a file's content atomically and durably. */
  void replaceFile(String name, byte[] content) throws IOException {
    closeChannel(name);
    PrivateFiles.replaceFile(directory.resolve(name), REPLACEMENT_NAME, content);
  }

  private FileChannel getChannel(String name, boolean create) throws IOException {
    FileChannel channel = channels.get(name);
    if (channel == null) {
      Path file = directory.resolve(name);
      channel = create ? PrivateFiles.openOrCreate(file) : FileChannel.open(file, READ, WRITE);
      channels.put(name, channel);
    }
    return channel;
  }

  private void closeChannel(String name) throws IOException {
    FileChannel channel = channels.remove(name);
    if (channel != null) {
      channel.close();
    }
  }
}
