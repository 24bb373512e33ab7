package org.driftpost.replay.engine;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * Passes the turns between two sides in one process.
 *
 * <p>A busy relay's encounters run one after the other, and bound the time of a replay on many
 * cores. So if a thread is idle, it takes one side of a long encounter, and handles each frame
 * while the other side produces the next. Each side gets the same calls either way.
 */
final class LocalExchange {
  /** A shorter encounter ends before a second thread pays off. */
  private static final int MIN_PIPELINED_BYTES = 50_000;

  private enum HelperState {
    UNREQUESTED,
    REQUESTED,
    WAITING,
    RUNNING,
    FINISHED
  }

  private final AtomicReference<HelperState> helperState =
      new AtomicReference<>(HelperState.UNREQUESTED);
  private final Predicate<Runnable> idleExecutor;
  private EncounterSide active;
  private EncounterSide passive;

  /** {@code idleExecutor} runs its argument on an idle thread, or returns false. */
  LocalExchange(
      EncounterSide initiator, EncounterSide responder, Predicate<Runnable> idleExecutor) {
    active = initiator;
    passive = responder;
    this.idleExecutor = idleExecutor;
  }

  /** Returns when both sides have taken their last turn. */
  void run() {
    try {
      for (Turn turn = Turn.createFirst(); (turn = active.takeTurn(turn)) != null; ) {
        EncounterSide next = passive;
        passive = active;
        active = next;
        if (!turn.last && active.getFrameBytes() >= MIN_PIPELINED_BYTES && tryStartHelper()) {
          takeRemainingTurns(active, passive);
          waitWhile(HelperState.RUNNING);
          return;
        }
      }
    } finally {
      helperState.set(HelperState.FINISHED);
    }
  }

  /** The turns go on until the helper has woken up. */
  private boolean tryStartHelper() {
    if (helperState.compareAndSet(HelperState.UNREQUESTED, HelperState.REQUESTED)
        && !idleExecutor.test(this::runHelper)) {
      helperState.set(HelperState.UNREQUESTED);
    }
    return helperState.compareAndSet(HelperState.WAITING, HelperState.RUNNING);
  }

  private void runHelper() {
    try {
      if (helperState.compareAndSet(HelperState.REQUESTED, HelperState.WAITING)
          && waitWhile(HelperState.WAITING) == HelperState.RUNNING) {
        takeRemainingTurns(passive, active);
      }
    } finally {
      helperState.set(HelperState.FINISHED);
    }
  }

  private HelperState waitWhile(HelperState state) {
    for (int attempt = 0; helperState.get() == state; attempt++) {
      BusyWait.pause(attempt);
    }
    return Objects.requireNonNull(helperState.get());
  }

  private static void takeRemainingTurns(EncounterSide side, EncounterSide peer) {
    try {
      Turn turn;
      do {
        turn = side.takeTurn(peer.getOutgoing());
      } while (turn != null && !turn.last);
    } catch (RuntimeException | Error e) {
      side.getOutgoing().abandon();
      throw e;
    }
  }
}
