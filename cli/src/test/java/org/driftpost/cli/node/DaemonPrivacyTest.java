package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.udp.SocketAddresses;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Captures what the daemon processes of a busy phone and an empty phone send to a relay and to each
 * other. scripts/check-planted-leaks shows that each test can fail.
 */
class DaemonPrivacyTest {
  private static final int ENCOUNTER_COUNT = 16;

  private static final String WEST = "--position=0,0";
  private static final String EAST = "--position=0,1";

  /** The phones lack this zone's key, so their links are worker links, and they upload nothing. */
  private static final String AWAY = "0,3";

  private static final String RELAY_ROWS =
"""
name,latitude,longitude,workers,adjoining
west,0,0,200,east (5)
east,0,1,200,beyond (5)
beyond,0,2,200,away (5)
away,0,3,200
""";

  enum EncounterKind {
    DIALS_RELAY,
    DIALS_PHONE,
    ANSWERS_PHONE
  }

  /** A phone's process, and its captures in the order of time. */
  private static final class Phone {
    final TestNode node;
    final List<Capture> allCaptures = new ArrayList<>();
    final Map<EncounterKind, List<Capture>> capturesByKind = new EnumMap<>(EncounterKind.class);
    DaemonProcess process;

    Phone(TestNode node) throws IOException {
      this.node = node;
      process = node.startProcess();
    }

    void addCapture(EncounterKind kind, Capture capture) {
      allCaptures.add(capture);
      capturesByKind.computeIfAbsent(kind, unused -> new ArrayList<>()).add(capture);
    }

    List<Capture> listCaptures(EncounterKind... kinds) {
      return Stream.of(kinds).flatMap(kind -> capturesByKind.get(kind).stream()).toList();
    }
  }

  private static final List<Phone> PHONES = new ArrayList<>();

  // They stay open, so that a later one cannot get a port on which a daemon has an encounter.
  private static final List<CapturingForwarder> FORWARDERS = new ArrayList<>();

  @TempDir private static Path root;
  private static String networkOption;

  @BeforeAll
  static void captureEncounters() throws IOException {
    Path spreadsheet = Files.writeString(root.resolve("relays.csv"), RELAY_ROWS);
    // The busy phone gets an envelope for each message.
    TestNode.Result created =
        TestNode.execute(
            "network",
            "create",
            spreadsheet.toString(),
            "--out=" + root.resolve("net"),
            "--set=max_bundle_items=1");
    assertThat(created.exitStatus()).as(created.err()).isZero();
    networkOption = "--network=" + root.resolve("net/network.dpn");
    Phone busy = startPhone("busy");
    Phone empty = startPhone("empty");
    addContactsAndMessages(busy);
    moveAway();

    TestNode relay =
        TestNode.create(root, "relay", networkOption, "--position=" + AWAY, "--role=relay");
    for (int i = 0; i < ENCOUNTER_COUNT; i++) {
      try (Daemon relayDaemon = relay.startDaemon()) {
        // The first visitor of a daemon is served more slowly, so the phones alternate.
        for (Phone phone : i % 2 == 0 ? List.of(busy, empty) : List.of(empty, busy)) {
          CapturingForwarder forwarder = forwardEncounter(phone, relayDaemon.getListenAddress());
          phone.addCapture(EncounterKind.DIALS_RELAY, forwarder.getDialerCapture());
        }
      }
    }

    // Nothing may recur after a restart either.
    for (Phone phone : PHONES) {
      phone.process.close();
      phone.process = phone.node.startProcess();
    }
    moveAway();
    for (int i = 0; i < ENCOUNTER_COUNT; i++) {
      capturePhoneEncounter(empty, busy);
      capturePhoneEncounter(busy, empty);
    }
    assertThat(busy.process.getStatus().path("envelope_count").asInt()).isGreaterThan(60);
    assertThat(empty.process.getStatus().path("envelope_count").asInt()).isZero();
  }

  @AfterAll
  static void stopPhones() {
    PHONES.forEach(phone -> phone.process.close());
    FORWARDERS.forEach(CapturingForwarder::close);
  }

  @Test
  void noByteStringRecursInAnotherEncounter() {
    for (Phone phone : PHONES) {
      assertThat(CaptureStatistics.countMaxRecurrences(phone.allCaptures, 6)).isOne();
    }
  }

  @Test
  void noShortByteStringRecursInManyEncounters() {
    for (Phone phone : PHONES) {
      long limit = CaptureStatistics.computeRecurrenceLimit(phone.allCaptures, 2);
      assertThat(limit).isLessThan(phone.allCaptures.size());
      assertThat(CaptureStatistics.countMaxRecurrences(phone.allCaptures, 2)).isLessThan(limit);
      // That limit exceeds ENCOUNTER_COUNT, so it misses an identifier in one kind of encounter.
      for (List<Capture> captures : phone.capturesByKind.values()) {
        assertThat(CaptureStatistics.countMaxRecurrences(captures, 2))
            .isLessThan(
                Math.min(ENCOUNTER_COUNT, CaptureStatistics.computeRecurrenceLimit(captures, 2)));
      }
      assertThat(CaptureStatistics.countMaxRecurrences(phone.allCaptures, 3))
          .isLessThan(CaptureStatistics.computeRecurrenceLimit(phone.allCaptures, 3));
    }
  }

  /** A static peer answers from its fixed port. tools/conformance checks the ports of beacons. */
  @Test
  void sourcePortIsNeitherFixedNorSequential() {
    for (Phone phone : PHONES) {
      List<Capture> captures =
          phone.listCaptures(EncounterKind.DIALS_RELAY, EncounterKind.DIALS_PHONE);
      assertThat(CaptureStatistics.isConstantOrCounter(captures, Capture::port, 65_536)).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void noByteIsConstantOrCounts(EncounterKind kind) {
    for (Phone phone : PHONES) {
      List<Capture> captures = phone.listCaptures(kind);
      assertThat(CaptureStatistics.listCommonBytes(captures))
          .containsKey("byte 0 of datagram 1")
          .allSatisfy(
              (name, field) ->
                  assertThat(CaptureStatistics.isConstantOrCounter(captures, field, 256))
                      .as(name)
                      .isFalse());
    }
  }

  @Test
  void noBitIsConstant() {
    for (Phone phone : PHONES) {
      List<Capture> captures = phone.listCaptures(EncounterKind.values());
      CaptureStatistics.listCommonBytes(captures)
          .forEach(
              (name, field) ->
                  assertThat(CaptureStatistics.findConstantBits(captures, field))
                      .as(name)
                      .isZero());
    }
  }

  @ParameterizedTest
  @EnumSource
  void lengthsDoNotTellThePhonesApart(EncounterKind kind) {
    assertThat(
            CaptureStatistics.findSeparatingLengths(
                PHONES.get(0).listCaptures(kind), PHONES.get(1).listCaptures(kind)))
        .isEmpty();
  }

  private static Phone startPhone(String name) throws IOException {
    Phone phone = new Phone(TestNode.create(root, name, networkOption, WEST));
    PHONES.add(phone);
    return phone;
  }

  /** The envelopes are the phone's own, and so private. */
  private static void addContactsAndMessages(Phone phone) throws IOException {
    phone.process.getStatus();
    phone.node.connectTo(TestNode.create(root, "near", networkOption, WEST));
    phone.node.connectTo(TestNode.create(root, "far", networkOption, EAST));
    for (int i = 0; i < 63; i++) {
      phone.process.execute(Route.CREATE_INVITATION, Json.createObject().put("name", "name" + i));
      phone.process.execute(
          Route.SEND_MESSAGE,
          Json.createObject()
              .put("to", i < 21 ? "near" : "far")
              .put("text", "x".repeat(20 + i % 3 * 90)));
    }
  }

  private static void moveAway() throws IOException {
    for (Phone phone : PHONES) {
      phone.process.getStatus();
      phone.node.run("position", "set", AWAY);
    }
  }

  private static void capturePhoneEncounter(Phone dialer, Phone target) throws IOException {
    CapturingForwarder forwarder =
        forwardEncounter(dialer, SocketAddresses.parse(target.process.getListenAddress()));
    dialer.addCapture(EncounterKind.DIALS_PHONE, forwarder.getDialerCapture());
    target.addCapture(EncounterKind.ANSWERS_PHONE, forwarder.getTargetCapture());
  }

  private static CapturingForwarder forwardEncounter(Phone dialer, InetSocketAddress target)
      throws IOException {
    CapturingForwarder forwarder = new CapturingForwarder(target);
    FORWARDERS.add(forwarder);
    dialer.process.meetPeer(forwarder.getAddress());
    return forwarder;
  }
}
