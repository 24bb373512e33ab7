package org.driftpost.replay.engine;

import java.util.ArrayDeque;
import org.driftpost.replay.scenario.FaultRow;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's events before its end, in the one order that defines a replay: by time, and within a
 * second faults, then sends, then encounters, each in the order of its file.
 */
public final class ScenarioEvents implements AutoCloseable {
  private final int durationSeconds;
  private final ArrayDeque<FaultRow> faults;
  private final RowReader<MessageRow> messages;
  private final EncounterSlicer encounters;
  private final @Nullable Broadcasts broadcasts;

  public ScenarioEvents(Scenario scenario, RunSettings settings) {
    durationSeconds = scenario.getSettings().durationSeconds();
    faults = new ArrayDeque<>(scenario.readFaults());
    broadcasts = settings.devices().lists() ? new Broadcasts() : null;
    messages = scenario.openMessages();
    encounters = openEncounters(scenario, settings);
  }

  /** Opens the encounters alone. */
  public static EncounterSlicer openEncounters(Scenario scenario, RunSettings settings) {
    return new EncounterSlicer(
        scenario.openEncounters(), scenario.readFaults(), settings, scenario::isRelay);
  }

  /** Drops the events before {@code startSeconds}, whose effects a checkpoint has. */
  public void skipUntil(long startSeconds) {
    encounters.skipUntil(startSeconds);
    while (readBefore(startSeconds) != null) {
      // Reading an event updates the state from which later ones are derived.
    }
  }

  /** Returns the next event if it precedes {@code endSeconds} and the end of the scenario. */
  public @Nullable Event readBefore(long endSeconds) {
    MessageRow row = messages.peek();
    Event.EncounterSlice slice = encounters.peek();
    int lastSeconds = (int) Math.min(endSeconds, durationSeconds) - 1;
    int encounterSeconds = slice == null ? lastSeconds : Math.min(lastSeconds, slice.timeSeconds());
    int messageSeconds = row == null ? Integer.MAX_VALUE : row.timeSeconds();
    FaultRow fault = faults.peek();
    if (fault != null && fault.timeSeconds() <= Math.min(messageSeconds, encounterSeconds)) {
      faults.remove();
      return new Event.PowerLoss(
          fault.timeSeconds(), fault.node(), fault.kind() == FaultRow.FaultKind.DESTROY);
    }
    if (row != null && messageSeconds <= encounterSeconds) {
      messages.read();
      int listRow = broadcasts == null ? Event.Send.NO_LIST : broadcasts.assignListRow(row);
      return new Event.Send(
          row.index(), messageSeconds, row.sender(), row.recipient(), row.sizeBytes(), listRow);
    }
    return slice != null && slice.timeSeconds() <= lastSeconds ? encounters.read() : null;
  }

  @Override
  public void close() {
    messages.close();
    encounters.close();
  }
}
