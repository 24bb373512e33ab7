package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;

/** The wrapped keys of a store, kept twice because one damaged byte would cost the whole store. */
final class KeyFile {
  private final Path primary;
  private final Path mirror;
  private final KeyWrapper wrapper;

  KeyFile(Path directory, KeyWrapper wrapper) {
    primary = getPaths(directory).get(0);
    mirror = getPaths(directory).get(1);
    this.wrapper = wrapper;
  }

  /** Returns the primary file and its mirror. */
  static List<Path> getPaths(Path directory) {
    return List.of(directory.resolve(".encryption-key"), directory.resolve(".encryption-key.copy"));
  }

  static boolean exists(Path directory) {
    return getPaths(directory).stream().anyMatch(Files::exists);
  }

  /** Reads the keys, and repairs the copy that differs if the disk has free space. */
  StoreKeys read() throws IOException {
    byte[] mirrored = PrivateFiles.readIfIntact(mirror);
    byte[] wrapped = PrivateFiles.readIfIntact(primary);
    if (wrapped.length == 0) {
      // If neither copy is readable, this reports the disk's error.
      wrapped = mirrored.length > 0 ? mirrored : Files.readAllBytes(primary);
    }
    StoreKeys keys;
    try {
      keys = StoreKeys.decode(wrapper.unwrap(wrapped));
    } catch (IOException | MalformedDataException | RefusedException e) {
      if (mirrored.length == 0 || Arrays.equals(wrapped, mirrored)) {
        throw e;
      }
      wrapped = mirrored;
      keys = StoreKeys.decode(wrapper.unwrap(wrapped));
    }
    try {
      writeWrapped(wrapped);
    } catch (IOException ignored) {
      // One valid copy is enough to start, and the next opening tries again.
    }
    return keys;
  }

  void write(StoreKeys keys) throws IOException {
    byte[] wrapped = wrapper.wrap(keys.encode());
    writeWrapped(wrapped);
    wrapper.handleStored(wrapped);
  }

  /** Writes both files before it renames either, so that a full disk leaves the old wrapping. */
  void rewrap(StoreKeys keys) throws IOException {
    byte[] wrapped = wrapper.wrap(keys.encode());
    Path newMirror = PrivateFiles.writeReplacement(mirror, mirror.getFileName() + ".new", wrapped);
    try {
      Path newPrimary =
          PrivateFiles.writeReplacement(primary, primary.getFileName() + ".new", wrapped);
      // Between the renames either wrapper opens the store, and the next reading keeps that one.
      PrivateFiles.commitReplacement(newMirror, mirror);
      PrivateFiles.commitReplacement(newPrimary, primary);
    } finally {
      Files.deleteIfExists(newMirror);
    }
    wrapper.handleStored(wrapped);
  }

  private void writeWrapped(byte[] wrapped) throws IOException {
    for (Path file : List.of(mirror, primary)) {
      if (!Arrays.equals(PrivateFiles.readIfIntact(file), wrapped)) {
        PrivateFiles.replaceFile(file, wrapped);
      }
    }
  }
}
