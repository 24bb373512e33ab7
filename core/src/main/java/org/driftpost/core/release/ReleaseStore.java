package org.driftpost.core.release;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * The segments of the app's release that a node has, one in each file. They are outside the node's
 * store and its capacity, so they evict nothing. Each is verified whenever it is read whole, and a
 * damaged one counts as missing. A disk error never fails the node. Not thread-safe.
 */
public final class ReleaseStore {
  private final NodeListener listener;
  private @Nullable Storage storage;
  private BooleanSupplier spaceCheck = () -> false;
  private @Nullable AppRelease release;

  /** Null until the first use, so that a short command reads no segment. */
  private @Nullable BitSet heldIndexes;

  public ReleaseStore(NodeListener listener) {
    this.listener = listener;
  }

  /**
   * Makes the node fetch and serve releases. It owns every file of {@code newStorage}, and adds one
   * only while {@code hasSpace} holds.
   */
  public void attachStorage(Storage newStorage, BooleanSupplier hasSpace) {
    storage = newStorage;
    spaceCheck = hasSpace;
    heldIndexes = null;
  }

  /** Follows the node's network file. */
  public void setRelease(@Nullable AppRelease current) {
    AppRelease previous = release;
    release = current;
    if (current != null && (previous == null || previous.getId() != current.getId())) {
      heldIndexes = null;
      listener.onReleaseChanged();
    }
  }

  /** Returns null without a release, or without storage. */
  public @Nullable AppRelease getRelease() {
    return storage == null ? null : release;
  }

  public int getHeldCount() {
    return getHeldIndexes().cardinality();
  }

  public boolean isComplete() {
    AppRelease current = getRelease();
    return current != null && getHeldCount() == current.getSegmentCount();
  }

  /** Stores a segment that the owner supplies, or refuses. */
  public void importSegment(int index, byte[] segment) {
    AppRelease current = getRelease();
    if (current == null) {
      throw new RefusedException("no_release", "this node's network file names no release");
    }
    if (!current.matchesSegment(index, segment)) {
      throw new RefusedException(
          "release_mismatch",
          "the file is not the APK of release "
              + current.getVersionName()
              + ", which this node's network file names");
    }
    // The read removes a held segment that is damaged.
    if (readSegment(index) == null && !tryAddSegment(index, segment)) {
      throw new RefusedException("store_full", "the disk has no space for the release");
    }
  }

  /** Returns the verified segment, or null if it is missing or damaged. */
  public byte @Nullable [] readSegment(int index) {
    byte[] segment = getHeldIndexes().get(index) ? readVerified(index) : null;
    if (segment == null) {
      removeSegment(index);
    }
    return segment;
  }

  /** Erases a partial download, whose choice of segments could identify the phone. */
  public void eraseIfIncomplete() {
    if (!isComplete()) {
      ((BitSet) getHeldIndexes().clone()).stream().forEach(this::removeSegment);
    }
  }

  boolean hasSpace() {
    return spaceCheck.getAsBoolean();
  }

  /** Returns the indexes of the stored segments. The caller does not change them. */
  BitSet getHeldIndexes() {
    if (heldIndexes == null) {
      heldIndexes = loadSegments();
    }
    return heldIndexes;
  }

  /** Returns false if {@code segment} is not the release's, or could not be stored. */
  boolean tryAddSegment(int index, byte[] segment) {
    AppRelease current = release;
    if (storage == null || current == null || !current.matchesSegment(index, segment)) {
      return false;
    }
    if (getHeldIndexes().get(index)) {
      return true;
    }
    if (!hasSpace()) {
      return false;
    }
    String name = getFileName(current, index);
    try {
      storage.append(name, segment, 0, segment.length);
      storage.sync(name);
      storage.syncDirectory();
    } catch (IOException unwritable) {
      tryDelete(name);
      return false;
    }
    getHeldIndexes().set(index);
    if (isComplete()) {
      listener.onReleaseChanged();
    }
    return true;
  }

  /** Reads a part of a segment without verifying it. Returns false after a disk error. */
  boolean tryRead(int index, int position, byte[] target, int offset, int length) {
    if (storage == null || release == null) {
      return false;
    }
    try {
      storage.read(getFileName(release, index), position, target, offset, length);
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Returns the intact segments, and deletes every other file. */
  private BitSet loadSegments() {
    BitSet intact = new BitSet();
    AppRelease current = release;
    if (storage == null || current == null) {
      return intact;
    }
    Set<String> obsoleteNames;
    try {
      obsoleteNames = new HashSet<>(storage.listFiles());
    } catch (IOException unreadable) {
      return intact;
    }
    for (int index = 0; index < current.getSegmentCount(); index++) {
      String name = getFileName(current, index);
      if (obsoleteNames.contains(name) && readVerified(index) != null) {
        obsoleteNames.remove(name);
        intact.set(index);
      }
    }
    obsoleteNames.forEach(this::tryDelete);
    return intact;
  }

  private byte @Nullable [] readVerified(int index) {
    AppRelease current = release;
    if (current == null) {
      return null;
    }
    byte[] segment = new byte[current.getSegmentLength(index)];
    return tryRead(index, 0, segment, 0, segment.length) && current.matchesSegment(index, segment)
        ? segment
        : null;
  }

  private void removeSegment(int index) {
    if (release != null && getHeldIndexes().get(index)) {
      getHeldIndexes().clear(index);
      tryDelete(getFileName(release, index));
    }
  }

  private void tryDelete(String name) {
    try {
      if (storage != null) {
        storage.delete(name);
      }
    } catch (IOException undeletable) {
      // The file fails its verification, and the next start tries again.
    }
  }

  private static String getFileName(AppRelease release, int index) {
    return Long.toHexString(release.getId()) + "-" + index;
  }
}
