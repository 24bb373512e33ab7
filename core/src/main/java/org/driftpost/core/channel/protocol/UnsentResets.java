package org.driftpost.core.channel.protocol;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.time.NodeClock;

/**
 * Moves a reset or a pair handshake that no peer takes to another address. A carrier holds one
 * envelope for each address, and may have a lost disk's reset there. Nothing here is stored: {@link
 * Transmitter#reloadUnsentHandshakes} adds the unsent envelopes after a restart.
 */
public final class UnsentResets {
  /** Leaves an encounter the time to take the envelope. */
  private static final int ENCOUNTER_SECONDS = 60;

  private record Entry(Session session, PendingHandshake reset, boolean isOverflow) {}

  private final Channels channels;
  private final Carrier carrier;
  private final NodeClock clock;

  /**
   * By the address of the envelope: those sealed since the last encounter began, and the others.
   */
  private final Map<Long, Entry> unoffered = new LinkedHashMap<>();

  private final Map<Long, Entry> offered = new LinkedHashMap<>();
  private long offeredSeconds;

  public UnsentResets(Channels channels, Carrier carrier, NodeClock clock) {
    this.channels = channels;
    this.carrier = carrier;
    this.clock = clock;
  }

  void addEnvelope(long address, Session session, PendingHandshake reset) {
    unoffered.put(address, new Entry(session, reset, false));
    reset.addAddress(address);
  }

  /**
   * Adds a further envelope of the latest reset, which is withdrawn only together with the first.
   */
  void addOverflowEnvelope(long address, Session session, PendingHandshake reset) {
    unoffered.put(address, new Entry(session, reset, true));
    reset.addAddress(address);
  }

  /** Precedes a repeat. No eviction takes an unsent envelope, so they could fill a small store. */
  void withdrawEnvelopes(PendingHandshake reset) {
    for (long address : reset.takeAddresses()) {
      if (carrier.holdsUnsentEnvelope(address)) {
        unoffered.remove(address);
        offered.remove(address);
        carrier.removeOwnEnvelope(address);
      }
    }
  }

  public void handleEncounter() {
    offeredSeconds = offered.isEmpty() ? clock.getNowSeconds() : offeredSeconds;
    offered.putAll(unoffered);
    unoffered.clear();
  }

  public void handleEnvelopeSent(long address) {
    unoffered.remove(address);
    offered.remove(address);
  }

  public void runDueTasks() {
    if (offered.isEmpty() || Math.abs(clock.getNowSeconds() - offeredSeconds) < ENCOUNTER_SECONDS) {
      return;
    }
    Set<PendingHandshake> retracted = new HashSet<>();
    offered.forEach(
        (address, entry) -> {
          if (entry.isOverflow()
              ? retracted.contains(entry.reset())
              : entry.session().getHandshakes().contains(entry.reset())
                  && entry.reset().retractSend()) {
            retracted.add(entry.reset());
            carrier.removeOwnEnvelope(address);
            channels.markActive(entry.session().getChannel(), 0);
          }
        });
    offered.clear();
  }
}
