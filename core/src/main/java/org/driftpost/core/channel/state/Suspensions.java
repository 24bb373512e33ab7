package org.driftpost.core.channel.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.driftpost.core.model.ChannelFailureException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.store.RecordStore;

/** The devices, contacts and groups whose tasks a bug has failed, by their IDs. */
public final class Suspensions {
  private final RecordStore records;
  private final Set<Long> ids = new LinkedHashSet<>(0);

  public Suspensions(RecordStore records) {
    this.records = records;
  }

  public boolean isEmpty() {
    return ids.isEmpty();
  }

  public boolean isSuspended(long id) {
    return !isEmpty() && ids.contains(id);
  }

  /**
   * Returns the result of {@code task}, or {@code fallback} if {@code id} is suspended. A bug in
   * the task may have left any state half changed, so it aborts the store as a crash would, and the
   * reloaded node suspends {@code id}.
   */
  public <T> T callIsolated(long id, T fallback, Supplier<T> task) {
    try {
      return isSuspended(id) ? fallback : task.get();
    } catch (RefusedException | StorageException | ChannelFailureException e) {
      throw e;
    } catch (RuntimeException e) {
      ids.add(id);
      records.abort(e);
      throw new ChannelFailureException(e);
    }
  }

  /** As {@link #callIsolated}, for a task without a result. */
  public void runIsolated(long id, Runnable task) {
    callIsolated(
        id,
        false,
        () -> {
          task.run();
          return true;
        });
  }

  public List<Long> listIds() {
    return new ArrayList<>(ids);
  }

  /** Keeps the suspensions from before the node's reload. */
  public void copyFrom(Suspensions previous) {
    ids.addAll(previous.ids);
  }

  public void clear() {
    ids.clear();
  }
}
