package org.driftpost.core.encounter;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.store.RecordStore;

/** The one place at which the node and its encounters commit. */
public final class Committer {
  private final RecordStore records;
  private final List<Runnable> dependentActions = new ArrayList<>();
  private boolean due;
  private boolean syncDue;

  public Committer(RecordStore records) {
    this.records = records;
  }

  /** Notes that something staged must be durable before the next record leaves. */
  public void requestCommit() {
    due = true;
  }

  /** Makes the next commit due, and as slow without a change as with one. */
  public void requestSync() {
    due = true;
    syncDue = true;
  }

  /** Runs {@code action} once what is staged now is durable, and never if that fails. */
  public void runAfterCommit(Runnable action) {
    dependentActions.add(action);
  }

  public boolean isCommitDue() {
    return due;
  }

  public void commitIfDue() {
    if (due) {
      commit();
    }
  }

  public void commit() {
    due = false;
    if (syncDue) {
      syncDue = false;
      records.commitEvenIfEmpty();
    } else {
      records.commit();
    }
    if (!dependentActions.isEmpty()) {
      List<Runnable> actions = new ArrayList<>(dependentActions);
      dependentActions.clear();
      actions.forEach(Runnable::run);
    }
  }
}
