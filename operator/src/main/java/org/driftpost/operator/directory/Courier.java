package org.driftpost.operator.directory;

import java.util.List;
import org.driftpost.operator.plan.CourierRoute;

/**
 * A device that has agreed to be followed, and holds the zone keys along its route.
 *
 * @param stops relay names, the home first
 * @param gateway whether it stays at its home, and has a link to the other gateways
 */
public record Courier(String name, int holderNumber, List<String> stops, boolean gateway)
    implements CourierRoute {}
