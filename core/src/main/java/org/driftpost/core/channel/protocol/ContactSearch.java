package org.driftpost.core.channel.protocol;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Durations;
import org.driftpost.core.time.NodeClock;

/**
 * Looks for a silent contact in other zones. It may have moved while this node moved too, or after
 * the backup, the invitation or the roster entry that names its zone. The caller saves the channel.
 */
public record ContactSearch(
    Carrier carrier,
    ChannelStore store,
    Traffics traffics,
    Transmitter transmitter,
    Dispatcher dispatcher,
    Timeouts timeouts,
    ZoneResolver zones,
    NodeClock clock) {
  /** A deferred search covers this many zones for each pending item, and as many more. */
  private static final int ZONE_COUNT_PER_ITEM = 2;

  /** The zones around the contact's last home that every other search covers. */
  private static final int NEARBY_ZONE_COUNT = 12;

  /** Each later search also covers this many of the other zones, in turn and the nearest first. */
  private static final int DISTANT_ZONE_COUNT = 36;

  private static final int MIN_INTERVAL_SECONDS = 6 * Durations.HOUR_SECONDS;
  private static final int MAX_DOUBLING_COUNT = 5;

  /** The searches after an unanswered handshake or move that need no pending message. */
  private static final int PROMPT_SEARCH_COUNT = 3;

  /** No search starts while own envelopes fill this share, which the mailboxes leave free. */
  private static final double MAX_STORE_SHARE = 0.25;

  long getDueSeconds(Channel channel) {
    ZoneState state = channel.getZones();
    if (isDeferredSearchDue(channel)) {
      return 0;
    }
    if (!awaitsAnswer(channel)) {
      return state.getSearchStartSeconds() == 0 ? Epochs.NEVER : 0;
    }
    return state.isFirstSearchErased()
            || state.getSearchStartSeconds() == 0
            || state.getSearchStartSeconds() > clock.getNowSeconds()
        ? 0
        : state.getSearchStartSeconds() + getIntervalSeconds(channel);
  }

  /**
   * Starts, ends or continues the wait for an answer. Call it when {@link #getDueSeconds} is due.
   */
  void runDueTask(Channel channel) {
    ZoneState state = channel.getZones();
    if (isDeferredSearchDue(channel)) {
      sendDeferredSearch(channel);
    } else if (!awaitsAnswer(channel)) {
      state.endSearch(channel.getUnansweredSinceSeconds() == 0);
    } else if (state.getSearchStartSeconds() == 0
        || state.getSearchStartSeconds() > clock.getNowSeconds()) {
      state.postponeSearch(clock.getNowSeconds());
    } else if (state.isFirstSearchErased()) {
      // It is not counted, or a phone that crosses a border daily would never search further.
      state.setFirstSearchErased(false);
      if (hasSearchSpace()) {
        transmitter.sendSearch(channel, selectDestinations(channel, false, 0));
      }
    } else {
      sendSearch(channel, true);
    }
  }

  /**
   * If both sides have moved, each one's packets go to a zone that the other has left. That harms
   * only an item, whose sender then searches, so the search waits for one.
   */
  void handleNewZone(Channel channel) {
    channel.getZones().setSearchDeferred(canSearch(channel));
  }

  /** Starts the timer of the wider searches. A handshake cannot wait for that timer. */
  void handleOwnMove(Channel channel) {
    if (!zones.tracksContacts() || !carrier.receivesEnvelopes()) {
      return;
    }
    ZoneState state = channel.getZones();
    state.endSearch(true);
    if (isSessionUncertain(channel)) {
      state.setSearchDeferred(false);
      sendSearch(channel, false);
    } else {
      state.countSearch();
      state.postponeSearch(clock.getNowSeconds());
    }
  }

  private boolean isDeferredSearchDue(Channel channel) {
    return channel.getZones().isSearchDeferred()
        && (dispatcher.hasItem(channel) || hasCoveredItem(channel));
  }

  private void sendDeferredSearch(Channel channel) {
    channel.getZones().setSearchDeferred(false);
    if (hasSearchSpace()) {
      Device device = channel.findDevice();
      int itemCount = device == null ? 0 : dispatcher.transmissions().getAll(device).size();
      int zoneCount = ZONE_COUNT_PER_ITEM * (1 + Math.max(1, itemCount));
      int peerZones = channel.getZones().getPeer();
      int[] nearest =
          Arrays.stream(zones.listByDistance(zones.getDestinations(channel)[0]))
              .filter(zone -> !Zones.covers(peerZones, zone))
              .limit(Math.min(NEARBY_ZONE_COUNT, zoneCount))
              .toArray();
      transmitter.sendSearch(channel, nearest);
    }
  }

  private boolean canSearch(Channel channel) {
    return zones.tracksContacts()
        && carrier.receivesEnvelopes()
        && Zones.getHome(channel.getZones().getPeer()) != Zones.NONE;
  }

  private void sendSearch(Channel channel, boolean includesHome) {
    ZoneState state = channel.getZones();
    if (!hasSearchSpace()) {
      // An immediate search would be due again in each second.
      if (state.isPeerOutdated() && state.getSearchCount() == 0) {
        state.countSearch();
      }
    } else {
      int searchIndex = state.getSearchCount() - (hasMovedNearby(channel) ? 1 : 0);
      if (transmitter.sendSearch(channel, selectDestinations(channel, includesHome, searchIndex))) {
        state.countSearch();
      }
    }
    state.postponeSearch(clock.getNowSeconds());
  }

  /** A contact that has moved far then finds this node, so the distant zones can wait. */
  private boolean hasMovedNearby(Channel channel) {
    ZoneState state = channel.getZones();
    int home = Zones.getHome(state.getAnnounced());
    return state.isHomeUnconfirmed()
        && !isSessionUncertain(channel)
        && state
            .streamUnconfirmedHomes()
            .allMatch(
                former ->
                    Arrays.stream(zones.listByDistance(former))
                        .limit(1 + NEARBY_ZONE_COUNT)
                        .anyMatch(zone -> zone == home));
  }

  /** The contact may not know that it has a channel to search on. */
  private static boolean isSessionUncertain(Channel channel) {
    return channel.getZones().isPeerOutdated() || !channel.getSession().getHandshakes().isEmpty();
  }

  private boolean hasSearchSpace() {
    return carrier.computeOwnEnvelopeBytes() < store.records.getLiveLimitBytes() * MAX_STORE_SHARE;
  }

  private int[] selectDestinations(Channel channel, boolean includesHome, int searchIndex) {
    ZoneState state = channel.getZones();
    int[] byDistance = zones.listByDistance(Zones.getHome(state.getPeer()));
    int nearbyEnd = Math.min(byDistance.length, 1 + NEARBY_ZONE_COUNT);
    IntStream selected = IntStream.range(includesHome ? 0 : 1, nearbyEnd);
    int distantCount = byDistance.length - nearbyEnd;
    if (searchIndex > 0 && distantCount > 0) {
      int pageCount = (distantCount + DISTANT_ZONE_COUNT - 1) / DISTANT_ZONE_COUNT;
      int start = nearbyEnd + (searchIndex - 1) % pageCount * DISTANT_ZONE_COUNT;
      int end = Math.min(byDistance.length, start + DISTANT_ZONE_COUNT);
      selected = IntStream.concat(selected, IntStream.range(start, end));
    }
    int[] destinations = selected.map(index -> byDistance[index]).toArray();
    if (!channel.getSession().getHandshakes().isEmpty()) {
      // A handshake has repeats of its own for the contact's known zones.
      destinations =
          Arrays.stream(destinations)
              .filter(zone -> !Zones.covers(state.getPeer(), zone))
              .toArray();
    }
    return destinations;
  }

  private boolean awaitsAnswer(Channel channel) {
    boolean isUnanswered =
        channel.getUnansweredSinceSeconds() != 0
            && (channel.getZones().getSearchCount() == 0 || dispatcher.hasItem(channel));
    return canSearch(channel) && (isUnanswered || mayHaveMissedAMove(channel));
  }

  private static boolean mayHaveMissedAMove(Channel channel) {
    return !channel.getSession().getHandshakes().isEmpty()
        || channel.getZones().isHomeUnconfirmed();
  }

  /** Only a pending message of the owner keeps the interval from growing to months. */
  private long getIntervalSeconds(Channel channel) {
    int doublingCount = Math.min(channel.getZones().getSearchCount(), MAX_DOUBLING_COUNT);
    boolean isPrompt = channel.getZones().isPeerOutdated() && doublingCount < PROMPT_SEARCH_COUNT;
    if (isPrompt && doublingCount == 0) {
      // A handshake in the second of the ended session's last packet would be refused as stale.
      return 1;
    }
    boolean isUrgent = isPrompt || hasPendingMessage(channel);
    if (!isUrgent && !(mayHaveMissedAMove(channel) && doublingCount < PROMPT_SEARCH_COUNT)) {
      return (long) Timeouts.MAX_TIMER_SECONDS << doublingCount;
    }
    long firstSeconds =
        Math.max(
            MIN_INTERVAL_SECONDS, timeouts.getReplyTimeoutSeconds(channel) / (isUrgent ? 2 : 1));
    return mayHaveMissedAMove(channel)
        ? Math.min(firstSeconds << doublingCount, Timeouts.MAX_TIMER_SECONDS)
        : Timeouts.MAX_TIMER_SECONDS;
  }

  /**
   * A message to a group counts only if a move may have been missed, or each writer would keep
   * searching for every absent member.
   */
  private boolean hasPendingMessage(Channel channel) {
    if (!mayHaveMissedAMove(channel)) {
      return dispatcher.hasItem(channel, transmission -> transmission.isPrivate);
    }
    return dispatcher.hasItem(channel, transmission -> transmission.item.kind().isMessage())
        || hasCoveredItem(channel);
  }

  private boolean hasCoveredItem(Channel channel) {
    return channel instanceof Device device && traffics.hasCoveredItem(device);
  }
}
