package org.driftpost.replay.scenario;

import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

/** A row of encounters.csv. */
public record EncounterRow(
    int startSeconds,
    int endSeconds,
    int nodeA,
    int nodeB,
    LinkType link,
    @Nullable Position position) {}
