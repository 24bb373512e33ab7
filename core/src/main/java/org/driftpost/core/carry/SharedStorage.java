package org.driftpost.core.carry;

import com.carrotsearch.hppc.ObjectLongHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.FileRanges;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;

/**
 * The storage of the durable log and the cache together. The log may use the whole capacity: when
 * it needs space that the cache occupies, cache files are deleted, oldest first.
 */
public final class SharedStorage extends ForwardingStorage {
  /** Starts the name of every disposable file. */
  public static final String CACHE_PREFIX = "cache-";

  private final ObjectLongHashMap<String> sizes = new ObjectLongHashMap<>();
  private final TreeSet<String> cacheNames = new TreeSet<>();
  private long capacityBytes = Long.MAX_VALUE;
  private long cacheBytes;
  private long logBytes;

  public SharedStorage(Storage storage) {
    super(storage);
  }

  /** Opens the log. The capacity applies first, because recovery may write a copy of a segment. */
  public RecordStore openRecordStore(NodeListener listener) {
    try {
      enforceCapacity(RecordStore.readCapacityBytes(this));
    } catch (IOException e) {
      throw new StorageException("Cannot open the store: " + e.getMessage(), e);
    }
    return RecordStore.open(this, listener);
  }

  /** Measures the files, and from then on keeps their sum within {@code newCapacityBytes}. */
  public void enforceCapacity(long newCapacityBytes) throws IOException {
    capacityBytes = newCapacityBytes;
    for (String name : listFiles()) {
      try {
        setSize(name, getSize(name));
      } catch (IOException e) {
        if (!name.startsWith(CACHE_PREFIX)) {
          throw e;
        }
        super.delete(name);
      }
    }
    reclaimSpace(0);
  }

  @Override
  public void startKeyRotation() throws IOException {
    delegate.startKeyRotation();
  }

  @Override
  public boolean continueKeyRotation(long maxBytes) throws IOException {
    return delegate.continueKeyRotation(maxBytes);
  }

  /** Returns the space that the log leaves, used by the cache or not. */
  long getBytesBesideLog() {
    return capacityBytes - logBytes;
  }

  public long getUsedBytes() {
    return cacheBytes + logBytes;
  }

  long getCacheBytes() {
    return cacheBytes;
  }

  /** Returns the names of the cache files that start with {@code prefix}, ascending. */
  public List<String> listCacheFiles(String prefix) {
    return new ArrayList<>(cacheNames.subSet(prefix, prefix + Character.MAX_VALUE));
  }

  /** Returns the size of a file without I/O, or 0 if it does not exist. */
  public long getKnownSize(String name) {
    return sizes.get(name);
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    if (!name.startsWith(CACHE_PREFIX)) {
      reclaimSpace(length);
    } else if (!hasSpace(length)) {
      throw new IOException(length + " cache bytes exceed the capacity of " + capacityBytes);
    }
    // A failed call may have appended a prefix, so the size errs on the large side.
    setSize(name, sizes.get(name) + length);
    super.append(name, source, offset, length);
  }

  @Override
  public void readRanges(FileRanges ranges, byte[] target) throws IOException {
    delegate.readRanges(ranges, target);
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    super.truncate(name, size);
    setSize(name, Math.min(size, sizes.get(name)));
  }

  @Override
  public void delete(String name) throws IOException {
    try {
      super.delete(name);
    } catch (IOException e) {
      // A failed append may have created no file. One that remains still counts toward the cap.
      if (listFiles().contains(name)) {
        throw e;
      }
    }
    setSize(name, 0);
    sizes.remove(name);
    cacheNames.remove(name);
  }

  /** Deletes a cache file if it exists. The next start finds one that remains, and tries again. */
  public void tryDelete(String name) {
    try {
      if (cacheNames.contains(name)) {
        delete(name);
      }
    } catch (IOException undeletable) {
      // Its size still counts toward the capacity.
    }
  }

  /** Returns the content of a cache file, or no bytes if it is missing or unreadable. */
  public byte[] readFile(String name) {
    byte[] content = new byte[(int) getKnownSize(name)];
    return content.length > 0 && tryRead(name, 0, content, 0, content.length)
        ? content
        : new byte[0];
  }

  /** Reads from a cache file, and returns false after an I/O error. */
  public boolean tryRead(String name, int position, byte[] target, int offset, int length) {
    try {
      read(name, position, target, offset, length);
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  boolean hasSpace(int length) {
    return getUsedBytes() + length <= capacityBytes;
  }

  /** Deletes every cache file, so that no power loss brings one back. */
  public void eraseCacheFiles() {
    try {
      for (String name : listCacheFiles(CACHE_PREFIX)) {
        delete(name);
      }
      syncDirectory();
    } catch (IOException e) {
      throw new StorageException("Cannot erase the cache: " + e.getMessage(), e);
    }
  }

  private void reclaimSpace(int neededBytes) throws IOException {
    while (!hasSpace(neededBytes) && !cacheNames.isEmpty()) {
      delete(cacheNames.first());
    }
  }

  private void setSize(String name, long size) {
    long change = size - sizes.put(name, size);
    if (name.startsWith(CACHE_PREFIX)) {
      cacheNames.add(name);
      cacheBytes += change;
    } else {
      logBytes += change;
    }
  }
}
