package org.driftpost.host.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Durable operations on files that only their owner can read. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> FILE_MODE =
      PosixFilePermissions.fromString("rw-------");
  private static final Set<PosixFilePermission> DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");

  /** Writes the content of a new file. It may close {@code output}. */
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private PrivateFiles() {}

  /** Creates the directory and its missing parents. An existing one is made private if empty. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (Files.isDirectory(directory)) {
      if (listFiles(directory, "*").isEmpty()) {
        Files.setPosixFilePermissions(directory, DIRECTORY_MODE);
      }
    } else if (parent != null) {
      if (!Files.isDirectory(parent)) {
        createDirectory(parent);
      }
      Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_MODE));
      syncDirectory(parent);
    }
  }

  /** Writes and syncs a new file. An existing file is an error, and stays unchanged. */
  public static void createFile(Path file, byte[] content) throws IOException {
    writeNewFile(file, output -> output.write(content));
    syncParent(file);
  }

  /**
   * As {@link #createFile}, through a sibling, so that a kill leaves no part under that name. A
   * later call deletes the sibling, so the earlier of two concurrent calls fails.
   */
  static void createWholeFile(Path file, ContentWriter writer) throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    String partPattern = Pattern.quote(file.getFileName() + ".") + "[0-9a-f]{16}\\.part";
    for (Path sibling : listFiles(file.toAbsolutePath().resolveSibling("."), "*.part")) {
      if (String.valueOf(sibling.getFileName()).matches(partPattern)) {
        Files.deleteIfExists(sibling);
      }
    }
    // The name is unique, so that no call renames the incomplete file of another.
    Path temporary =
        file.resolveSibling(
            String.format(
                "%s.%016x.part", file.getFileName(), new SecureRandomSource().nextLong()));
    try {
      writeNewFile(temporary, writer);
      if (!Files.exists(temporary)) {
        throw new IOException("another process has started to write " + file);
      }
      Files.move(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncParent(file);
  }

  /** Returns what identifies the file at {@code path} across renames, or null without one. */
  public static @Nullable Object findFileKey(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException missing) {
      return null;
    }
  }

  private static void writeNewFile(Path file, ContentWriter writer) throws IOException {
    FileChannel channel = openChannel(file, CREATE_NEW, WRITE);
    try (channel) {
      OutputStream output =
          new BufferedOutputStream(Channels.newOutputStream(channel)) {
            @Override
            public void close() {
              // The channel is needed for the sync.
            }
          };
      writer.writeContent(output);
      output.flush();
      channel.force(true);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** Replaces a file atomically and durably, through a sibling with the suffix ".new". */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    commitReplacement(writeReplacement(file, file.getFileName() + ".new", content), file);
  }

  /** Writes {@code content} to a sibling of {@code file}, and returns its path. */
  static Path writeReplacement(Path file, String temporaryName, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(temporaryName);
    Files.deleteIfExists(temporary);
    writeNewFile(temporary, output -> output.write(content));
    return temporary;
  }

  static void commitReplacement(Path temporary, Path file) throws IOException {
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncParent(file);
  }

  /** Deletes a directory and all below it, if it exists. Does not follow symbolic links. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toArray(Path[]::new)) {
          Files.delete(path);
        }
      }
    }
  }

  /** Returns the entries of {@code directory} whose names match {@code glob}. */
  static List<Path> listFiles(Path directory, String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      entries.forEach(files::add);
    }
    return files;
  }

  /**
   * Returns the content of a small file, or no bytes if it does not exist or has a bad sector. Any
   * other failure to open it is an error.
   */
  public static byte[] readIfIntact(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return new byte[0];
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }

  /** Returns whether {@code file} exists, and has another name, as in a {@code cp -al} snapshot. */
  static boolean hasOtherLink(Path file) throws IOException {
    try {
      return (Integer) Files.getAttribute(file, "unix:nlink") > 1;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Opens a file for reading and writing, and creates it if it is absent. */
  public static FileChannel openOrCreate(Path file) throws IOException {
    return openChannel(file, CREATE, READ, WRITE);
  }

  public static void writeFully(FileChannel channel, ByteBuffer source, long position)
      throws IOException {
    for (long next = position; source.hasRemaining(); ) {
      next += channel.write(source, next);
    }
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private static void syncParent(Path file) throws IOException {
    syncDirectory(file.toAbsolutePath().resolveSibling("."));
  }

  private static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), PosixFilePermissions.asFileAttribute(FILE_MODE));
  }
}
