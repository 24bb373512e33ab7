package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.bouncycastle.util.encoders.Hex;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** The files of one node, as docs/data-directory.md lists them. Thread-safe. */
public final class DataDirectory {
  public static final String HUB_QUEUE_NAME = "hub-queue";

  static final String RELEASE_NAME = "app-release";
  static final String STORE_NAME = "store";
  static final String STAGING_NAME = "store.new";
  private static final String TOKEN_NAME = "api-token";
  private static final String ADDRESS_NAME = "api-address";
  private static final int TOKEN_BYTES = 32;
  private static final int ADDRESS_FILE_BYTES = 80;

  /** Fills the empty storage of a new data directory. */
  public interface Initializer {
    void initializeStorage(Storage storage) throws IOException;
  }

  private enum Access {
    READ_WRITE,
    READ_ONLY_IF_COPY,
    READ_ONLY
  }

  private final Path path;
  private final Access access;

  private DataDirectory(Path path, Access access) {
    this.path = path;
    this.access = access;
  }

  /** Returns an initialized directory. A missing one is an error, never a new identity. */
  public static DataDirectory find(Path path) throws IOException {
    Path store = path.resolve(STORE_NAME);
    String owner;
    try {
      owner = Files.getOwner(store).getName();
    } catch (NoSuchFileException e) {
      String problem = Files.exists(path) ? "holds no node" : "does not exist";
      throw createRefusal(
          path, problem + "; check --data-dir, or create a node with 'driftpost init'");
    }
    checkOwner(path, owner);
    return new DataDirectory(path, Access.READ_WRITE);
  }

  private static void checkOwner(Path path, String owner) {
    String user = System.getProperty("user.name");
    // Files that root creates here would lock the owner's daemon out of its own store.
    if ("root".equals(user) && !owner.equals(user)) {
      throw createRefusal(path, "belongs to user " + owner + "; run this as that user");
    }
  }

  /** Like {@link #find}, without the check of the owner, for an app's private directory. */
  public static @Nullable DataDirectory findPrivate(Path path) {
    return Files.exists(path.resolve(STORE_NAME))
        ? new DataDirectory(path, Access.READ_WRITE)
        : null;
  }

  /**
   * Creates a directory, encrypted if {@code wrapper} is given. The store appears by a rename, so
   * an interruption leaves no half-made node.
   */
  static DataDirectory create(Path path, @Nullable KeyWrapper wrapper, Initializer initializer)
      throws IOException {
    if (Files.isDirectory(path)) {
      checkOwner(path, Files.getOwner(path).getName());
    }
    PrivateFiles.createDirectory(path);
    DataDirectory directory = new DataDirectory(path, Access.READ_WRITE);
    Path staging = path.resolve(STAGING_NAME);
    try (DirectoryLock lock = DirectoryLock.tryAcquire(path)) {
      if (lock == null || Files.exists(directory.getStorePath())) {
        throw createRefusal(path, "already holds a node");
      }
      try {
        PrivateFiles.deleteTree(staging);
        try (StoreFiles store = StoreFiles.create(staging, wrapper)) {
          initializer.initializeStorage(store.getStorage());
          store.renewMarker();
        }
        directory.createApiToken();
        directory.writeApiAddress("");
        Files.move(staging, directory.getStorePath(), StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.syncDirectory(path);
      } finally {
        PrivateFiles.deleteTree(staging);
      }
    }
    return directory;
  }

  public Path getPath() {
    return path;
  }

  public boolean isWritable() {
    if (access == Access.READ_ONLY || !Files.isWritable(getStorePath())) {
      return false;
    }
    // After an ext4 error, the mount stays writable by access(2) while each open for writing fails.
    Path probed = path.resolve(ADDRESS_NAME);
    try {
      FileChannel.open(probed, StandardOpenOption.WRITE).close();
      return true;
    } catch (IOException e) {
      // A missing file, or one without permission, has a subclass.
      return e.getClass() != FileSystemException.class;
    }
  }

  /** Refuses a directory on a read-only disk. */
  public void checkWritable() {
    if (!isWritable()) {
      throw createRefusal(
          path, "is read-only; 'driftpost backup export' still saves it to another disk");
    }
  }

  /** Returns a view that writes nothing: its node's changes are discarded. */
  public DataDirectory toReadOnly() {
    return new DataDirectory(path, Access.READ_ONLY);
  }

  /**
   * Returns a view for a command that only reads. It opens a copy in memory, so that checking a
   * backup directory changes no file of its store.
   */
  public DataDirectory toReadOnlyIfCopy() {
    return access == Access.READ_WRITE ? new DataDirectory(path, Access.READ_ONLY_IF_COPY) : this;
  }

  /** Returns null if a daemon or another command uses the directory. */
  public @Nullable DirectoryLock tryLock() throws IOException {
    if (access == Access.READ_ONLY) {
      return DirectoryLock.tryAcquire(path, true);
    }
    checkWritable();
    DirectoryLock lock = DirectoryLock.tryAcquire(path);
    try {
      // A killed daemon leaves its address, whose port another program may own by now.
      if (lock != null && readApiAddress() != null) {
        if (lock.isOtherDirectoryLocked()) {
          // The address may be that of a snapshot's original. A deletion needs no free space.
          Files.delete(path.resolve(ADDRESS_NAME));
        } else {
          writeApiAddress("");
        }
      }
    } catch (IOException e) {
      if (lock != null) {
        lock.close();
      }
      throw e;
    }
    return lock;
  }

  /** Opens the store. The caller holds the lock. */
  public StoreFiles openStore(KeyWrapper wrapper) throws IOException {
    boolean inMemory =
        access == Access.READ_ONLY
            || (access == Access.READ_ONLY_IF_COPY && StoreFiles.isCopy(getStorePath()));
    return StoreFiles.open(getStorePath(), wrapper, inMemory);
  }

  /** Returns the API token, after creating one if the owner deleted the file to revoke it. */
  public String loadApiToken() throws IOException {
    if (!Files.exists(path.resolve(TOKEN_NAME))) {
      createApiToken();
    }
    String token = readApiToken();
    if (token == null) {
      throw new RefusedException(
          path.resolve(TOKEN_NAME) + " is damaged; restart the daemon, which replaces it");
    }
    return token;
  }

  /** Replaces a damaged API token, and returns whether it did. The caller holds the lock. */
  public boolean repairApiToken() throws IOException {
    boolean damaged = Files.exists(path.resolve(TOKEN_NAME)) && readApiToken() == null;
    if (damaged) {
      createApiToken();
    }
    return damaged;
  }

  private @Nullable String readApiToken() throws IOException {
    String token =
        new String(PrivateFiles.readIfIntact(path.resolve(TOKEN_NAME)), ISO_8859_1).trim();
    return token.matches("[0-9a-f]{" + 2 * TOKEN_BYTES + "}") ? token : null;
  }

  /** Returns the running daemon's base URL, or null. */
  public @Nullable String readApiAddress() throws IOException {
    byte[] line = PrivateFiles.readIfIntact(path.resolve(ADDRESS_NAME));
    String address = new String(line, ISO_8859_1).trim();
    return address.matches("http://[0-9a-f.:\\[\\]]+:[0-9]+") ? address : null;
  }

  /** Overwrites the file in place at a fixed length, which works on a full disk too. */
  public void writeApiAddress(String address) throws IOException {
    byte[] line =
        (String.format("%-" + (ADDRESS_FILE_BYTES - 1) + "s", address) + "\n").getBytes(ISO_8859_1);
    Path file = path.resolve(ADDRESS_NAME);
    if (PrivateFiles.readIfIntact(file).length == 0) {
      // A bad sector takes no partial write.
      Files.deleteIfExists(file);
    } else if (PrivateFiles.hasOtherLink(file)) {
      // A snapshot must keep its own address.
      try {
        PrivateFiles.replaceFile(file, line);
        return;
      } catch (IOException ignored) {
        // On a full disk both share the address, until tryLock of the other directory deletes its
        // link.
      }
    }
    try (FileChannel channel = PrivateFiles.openOrCreate(file)) {
      PrivateFiles.writeFully(channel, ByteBuffer.wrap(line), 0);
    }
  }

  private Path getStorePath() {
    return path.resolve(STORE_NAME);
  }

  private void createApiToken() throws IOException {
    byte[] token = new SecureRandomSource().nextBytes(TOKEN_BYTES);
    byte[] line = (Hex.toHexString(token) + "\n").getBytes(ISO_8859_1);
    PrivateFiles.replaceFile(path.resolve(TOKEN_NAME), line);
  }

  private static RefusedException createRefusal(Path path, String problem) {
    return new RefusedException("data directory " + path + " " + problem);
  }
}
