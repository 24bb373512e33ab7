package org.driftpost.daemon.serial;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.Beacon;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * One node's encounters on a shared half-duplex channel, as docs/protocol/radio.md describes. It
 * performs no I/O except through its ledger, reads no clock, and is not thread-safe.
 */
final class RadioChannel {
  /** A node at the limit sends no beacon, so a beacon needs one tag less. */
  private static final int MAX_LINKS = RadioBeacon.TAG_COUNT + 1;

  /** More busy links would only share the same airtime, until each of them times out. */
  private static final int MAX_BUSY_LINKS = 3;

  /** At the link limit, a link that is idle this long gives way to new peers. */
  private static final long EVICTION_IDLE_MILLIS = 20_000;

  private static final long MIN_BEACON_INTERVAL_MILLIS = 5_000;

  /** Beacons take at most 1/10 of the airtime limit, and 1/100 of the channel. */
  private static final int LIMIT_PER_BEACON_AIRTIME = 10;

  private static final int CHANNEL_PER_BEACON_AIRTIME = 100;

  /** New links wait once the last 10 minutes took 1/3 of the limit, or the last hour 4/5. */
  private static final int BURST_MINUTES = 10;

  /** With more open links in range, idle ones close, since their keepalives fill the channel. */
  private static final int MAX_OPEN_LINKS = 6;

  // The window for answering a beacon, and the handshake's timeout, in full frames' airtime.
  private static final int MIN_ANSWER_FRAMES = 2;
  private static final int HANDSHAKE_FRAMES = 24;
  private static final long BASE_HANDSHAKE_MILLIS = 2_000;
  private static final int NO_OFFER = -1;

  private final Modulation modulation;
  private final AirtimeLedger ledger;
  private final RandomSource random;
  private final ChannelAccess access;
  private final LinkProperties properties;
  private final int frameMillis;
  private final long handshakeMillis;
  private final int beaconIntervalMillis;
  private final List<RadioLink> links = new ArrayList<>();
  private long beaconDueMillis;
  private int ownOffer = NO_OFFER;
  private byte @Nullable [] heardBeacon;
  private long answerDueMillis;
  private byte @Nullable [] closeFrame;

  RadioChannel(Modulation modulation, AirtimeLedger ledger, RandomSource random, long nowMillis) {
    this.modulation = modulation;
    this.ledger = ledger;
    this.random = random;
    frameMillis = modulation.getAirtimeMillis(RadioSettings.MTU_BYTES);
    int mtuBytes = RadioSettings.MTU_BYTES - RadioLink.ID_BYTES;
    double dutyCycle = Math.min(1, ledger.getLimitMillis() / 3_600_000.0);
    access = new ChannelAccess(modulation, dutyCycle, random);
    properties =
        new LinkProperties(
            LinkKind.RADIO, mtuBytes, Math.max(1, 1000 * mtuBytes / frameMillis), dutyCycle);
    handshakeMillis = BASE_HANDSHAKE_MILLIS + (long) HANDSHAKE_FRAMES * frameMillis;
    long intervalPerAirtime =
        Math.max(
            CHANNEL_PER_BEACON_AIRTIME,
            LIMIT_PER_BEACON_AIRTIME * 3_600_000L / ledger.getLimitMillis());
    long beaconMillis = modulation.getAirtimeMillis(RadioBeacon.FRAME_BYTES);
    beaconIntervalMillis =
        Math.toIntExact(Math.max(MIN_BEACON_INTERVAL_MILLIS, intervalPerAirtime * beaconMillis));
    // The first beacon is early, but random, since a power cut restarts all relays together.
    beaconDueMillis = nowMillis + random.nextInt(8 * frameMillis);
  }

  /** Handles a frame that the modem heard. It may belong to another link, network or protocol. */
  void handleFrame(EncounterSource source, byte[] frame, long nowMillis) {
    if (frame.length < RadioLink.CLOSE_FRAME_BYTES) {
      return;
    }
    if (frame.length == RadioBeacon.FRAME_BYTES) {
      handleBeacon(frame, nowMillis);
      return;
    }
    access.recordLinkFrame(frame, nowMillis);
    int id = RadioLink.readId(frame);
    RadioLink target = links.stream().filter(link -> link.getId() == id).findAny().orElse(null);
    if (target != null) {
      target.handleFrame(frame, nowMillis);
    } else if (Link.hasHandshakeLength(frame.length - RadioLink.ID_BYTES)) {
      handleAnswer(source, frame, nowMillis);
    } else if (!links.isEmpty()) {
      abandonLostHandshake(RadioBeacon.readOffer(frame));
    }
  }

  /** All hearers may answer, so each waits a random time in which it can hear another's answer. */
  private void handleBeacon(byte[] frame, long nowMillis) {
    if (heardBeacon == null
        && canStartLink(nowMillis)
        && links.stream().noneMatch(link -> RadioBeacon.isFromPeer(frame, link))) {
      heardBeacon = frame;
      int windowFrames =
          Math.min(MIN_ANSWER_FRAMES + access.countOpenLinks(nowMillis), HANDSHAKE_FRAMES / 2);
      answerDueMillis = nowMillis + random.nextInt(windowFrames * frameMillis);
    }
  }

  /** Another link has taken {@code offer}, so the beacon's sender will not answer this node. */
  private void abandonLostHandshake(int offer) {
    links.stream()
        .filter(link -> link.getSessionKey() == null && link.getId() >>> Byte.SIZE == offer)
        .findAny()
        .ifPresent(this::removeLink);
  }

  /** A beacon opens one link: its sender takes the first answer, and other hearers then desist. */
  private void handleAnswer(EncounterSource source, byte[] frame, long nowMillis) {
    int offer = RadioBeacon.readOffer(frame);
    if (offer == ownOffer) {
      byte[] message = Arrays.copyOfRange(frame, RadioLink.ID_BYTES, frame.length);
      addLink(
          RadioLink.readId(frame),
          source.acceptEncounter(properties, message, message.length),
          nowMillis);
    } else if (heardBeacon != null && offer == RadioBeacon.readOffer(heardBeacon)) {
      heardBeacon = null;
    }
  }

  private void addLink(int id, @Nullable Encounter encounter, long nowMillis) {
    if (encounter != null) {
      links.add(0, new RadioLink(id, encounter, access, nowMillis + handshakeMillis));
      // One handshake at a time, or two nodes could answer each other's beacons.
      ownOffer = NO_OFFER;
      heardBeacon = null;
    }
  }

  /** Call it before {@link #pollFrame}, and also while the modem is absent. */
  void handleTimeouts(long nowMillis) {
    for (RadioLink link : List.copyOf(links)) {
      if (!link.handleTimeouts(nowMillis)) {
        removeLink(link);
      }
    }
    if (closeFrame == null
        && (links.size() == MAX_LINKS || access.countOpenLinks(nowMillis) > MAX_OPEN_LINKS)) {
      links.stream()
          .filter(
              link -> link.isIdle() && link.getLastBusyMillis() + EVICTION_IDLE_MILLIS <= nowMillis)
          .min(Comparator.comparingLong(RadioLink::getLastBusyMillis))
          .ifPresent(
              link -> {
                closeFrame = link.createCloseFrame();
                removeLink(link);
              });
    }
  }

  private void removeLink(RadioLink link) {
    links.remove(link);
    link.close();
  }

  /** Returns the next frame for the modem, with its airtime already recorded, or null. */
  byte @Nullable [] pollFrame(EncounterSource source, long nowMillis) throws IOException {
    if (getTransmitMillis(nowMillis) > nowMillis) {
      return null;
    }
    byte[] frame = selectFrame(source, nowMillis);
    if (frame != null) {
      ledger.recordAirtime(modulation.getAirtimeMillis(frame.length), nowMillis);
      access.recordTransmit(frame, nowMillis);
    }
    return frame;
  }

  private byte @Nullable [] selectFrame(EncounterSource source, long nowMillis) {
    byte[] frame = closeFrame;
    closeFrame = null;
    if (frame != null) {
      return frame;
    }
    byte[] beacon = heardBeacon;
    if (beacon != null && nowMillis >= answerDueMillis) {
      heardBeacon = null;
      if (nowMillis < answerDueMillis + handshakeMillis && canStartLink(nowMillis)) {
        int id = RadioBeacon.readOffer(beacon) << Byte.SIZE | random.nextInt(1 << Byte.SIZE);
        addLink(id, source.acceptEncounter(properties, beacon, Beacon.BEACON_BYTES), nowMillis);
      }
    }
    if (nowMillis >= beaconDueMillis) {
      // The interval is random, so that its phase identifies nobody.
      beaconDueMillis = nowMillis + access.drawBackoffMillis(beaconIntervalMillis);
      if (heardBeacon == null && canStartLink(nowMillis)) {
        frame = RadioBeacon.createFrame(source.createBeacon(), links, random);
        ownOffer = RadioBeacon.readOffer(frame);
      }
    }
    for (int i = 0; frame == null && i < links.size(); i++) {
      frame = links.get(0).pollFrame(nowMillis);
      Collections.rotate(links, -1);
    }
    return frame;
  }

  /** Beacons and handshakes stop before the airtime does, so that open links can finish. */
  private boolean canStartLink(long nowMillis) {
    return links.size() < MAX_LINKS
        && links.stream().allMatch(link -> link.getSessionKey() != null)
        && access.countBusyLinks(nowMillis) < MAX_BUSY_LINKS
        && 3 * ledger.getRecentMillis(BURST_MINUTES, nowMillis) < ledger.getLimitMillis()
        && 5 * ledger.getUsedMillis(nowMillis) < 4L * ledger.getLimitMillis();
  }

  /** Returns the earliest time at which the backoff and the airtime limit allow a full frame. */
  long getTransmitMillis(long nowMillis) {
    return Math.max(access.getReadyMillis(), ledger.getAvailableMillis(frameMillis, nowMillis));
  }

  /** Returns when to call again. Without {@code modemReady}, the modem's wake-up comes first. */
  long getDeadlineMillis(boolean modemReady, long nowMillis) {
    long deadlineMillis = Long.MAX_VALUE;
    if (modemReady) {
      long transmitMillis = getTransmitMillis(nowMillis);
      deadlineMillis = transmitMillis > nowMillis ? transmitMillis : getNextTurnMillis(nowMillis);
    }
    for (RadioLink link : links) {
      deadlineMillis = Math.min(deadlineMillis, link.getDeadlineMillis());
    }
    return deadlineMillis;
  }

  private long getNextTurnMillis(long nowMillis) {
    long turnMillis =
        heardBeacon == null ? beaconDueMillis : Math.min(beaconDueMillis, answerDueMillis);
    for (RadioLink link : links) {
      if (link.getReadyMillis() > nowMillis) {
        turnMillis = Math.min(turnMillis, link.getReadyMillis());
      }
    }
    return turnMillis;
  }

  int getLinkCount() {
    return links.size();
  }

  void close() {
    List.copyOf(links).forEach(this::removeLink);
  }
}
