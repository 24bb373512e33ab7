package org.driftpost.cli.demo;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.driftpost.cli.TerminalText;
import org.driftpost.cli.demo.DemoNetwork.Village;
import org.driftpost.cli.node.ChatCommand;
import org.driftpost.core.model.Role;
import org.driftpost.host.api.Route;

/** Who meets whom in the demo. It controls only links and positions; the nodes do the routing. */
final class DemoScript {
  private static final String SENDER = "nurse";
  private static final String RECIPIENT = "clinic";
  private static final String DRIVER = "driver";
  private static final String TEXT = "Please send 20 doses of measles vaccine.";

  private record Device(String name, Role role, Village home) {}

  private static final List<Device> DEVICES =
      List.of(
          new Device(SENDER, Role.PHONE, Village.WEST),
          new Device("farmer", Role.PHONE, Village.WEST),
          new Device(DRIVER, Role.PHONE, Village.WEST),
          new Device("west-relay", Role.RELAY, Village.WEST),
          new Device("teacher", Role.PHONE, Village.CENTRE),
          new Device("trader", Role.PHONE, Village.EAST),
          new Device(RECIPIENT, Role.PHONE, Village.EAST),
          new Device("east-relay", Role.RELAY, Village.EAST),
          new Device("centre-relay", Role.RELAY, Village.CENTRE));

  private final DemoNetwork network;
  private PrintWriter out;
  private boolean received;
  private boolean confirmed;

  DemoScript(DemoNetwork network, PrintWriter out) {
    this.network = network;
    this.out = out;
  }

  void startNodes() throws IOException {
    out.println(
        "Starting a zoned network in " + network.getDirectory() + ", one process per node:");
    for (Device device : DEVICES) {
      network.startNode(device.name(), device.role(), device.home());
    }
    for (Device device : DEVICES) {
      DaemonProcess daemon = network.getDaemon(device.name());
      out.printf(
          Locale.ROOT,
          "  %-12s  %s  zone %d  pid %-7d  udp://%s%n",
          device.name(),
          device.role().name().toLowerCase(Locale.ROOT),
          network.getZone(device.home()),
          daemon.getProcessId(),
          daemon.getListenAddress());
    }
  }

  void sendMessage() throws IOException {
    JsonNode invitation =
        execute(RECIPIENT, Route.CREATE_INVITATION, createObject().put("name", SENDER));
    String uri = invitation.path("uri").asText();
    execute(SENDER, Route.ACCEPT_INVITATION, createObject().put("name", RECIPIENT).put("uri", uri));
    execute(SENDER, Route.SEND_MESSAGE, createObject().put("to", RECIPIENT).put("text", TEXT));
    out.printf("%n%s has an invitation from %s. The two never meet.%n", SENDER, RECIPIENT);
    out.printf("%s sends: \"%s\"%n%n", SENDER, TEXT);
  }

  /** Takes the driver to the east and back. Returns whether the sender has its receipt. */
  boolean runRoundTrip() throws IOException {
    setDestination(Village.EAST);
    meet(SENDER, "farmer");
    meet("farmer", "west-relay");
    meet("farmer", DRIVER);
    meet(SENDER, DRIVER);
    moveDriver(Village.CENTRE);
    meet(DRIVER, "centre-relay");
    meet(DRIVER, "teacher");
    moveDriver(Village.EAST);
    meet(DRIVER, "trader");
    meet(DRIVER, "east-relay");
    meet("trader", "east-relay");
    meet(RECIPIENT, "east-relay");
    setDestination(Village.WEST);
    meet(RECIPIENT, "trader");
    meet("trader", DRIVER);
    meet(RECIPIENT, DRIVER);
    moveDriver(Village.CENTRE);
    meet(DRIVER, "teacher");
    moveDriver(Village.WEST);
    meet(DRIVER, "farmer");
    meet("farmer", "west-relay");
    meet(SENDER, "west-relay");
    meet(SENDER, DRIVER);
    return confirmed;
  }

  void printChatPages() throws IOException {
    out.println("\nChat pages:");
    for (Device device : DEVICES) {
      if (device.role() == Role.PHONE) {
        String url = ChatCommand.formatPageUrl(network.getDaemon(device.name()).getDirectory());
        out.printf("  %-7s  %s%n", device.name(), url);
      }
    }
  }

  void stopNarration() {
    out = new PrintWriter(Writer.nullWriter());
  }

  private void setDestination(Village village) throws IOException {
    int zone = network.getZone(village);
    String until = Instant.now().plus(Duration.ofDays(1)).toString();
    execute(DRIVER, Route.SET_TRIP, createObject().put("zone", zone).put("until", until));
    out.printf(Locale.ROOT, "%s plans a trip to zone %d%n", DRIVER, zone);
  }

  private void moveDriver(Village village) throws IOException {
    execute(
        DRIVER,
        Route.SET_POSITION,
        createObject().put("latitude", 0).put("longitude", village.longitude));
    out.printf(Locale.ROOT, "%s arrives in zone %d%n", DRIVER, network.getZone(village));
  }

  private void meet(String firstName, String secondName) throws IOException {
    DaemonProcess first = network.getDaemon(firstName);
    DaemonProcess second = network.getDaemon(secondName);
    first.meetPeer(second.getListenAddress());
    out.printf(
        Locale.ROOT,
        "  %-26s  envelopes held: %d and %d%n",
        firstName + " meets " + secondName,
        first.getStatus().path("envelope_count").asInt(),
        second.getStatus().path("envelope_count").asInt());
    reportProgress();
  }

  private void reportProgress() throws IOException {
    if (!received) {
      for (JsonNode message : execute(RECIPIENT, Route.LIST_INBOX, createObject())) {
        String line = message.path("from").asText() + ": \"" + message.path("text").asText() + "\"";
        out.println("\n" + RECIPIENT + " received from " + TerminalText.escape(line) + "\n");
        received = true;
      }
    } else if (!confirmed) {
      JsonNode outbox = execute(SENDER, Route.LIST_OUTBOX, createObject());
      confirmed = outbox.path(0).path("state").asText().equals("delivered");
      if (confirmed) {
        out.println("\nThe receipt is back: the outbox of " + SENDER + " shows delivered.\n");
      }
    }
  }

  private JsonNode execute(String name, Route route, ObjectNode parameters) throws IOException {
    return network.getDaemon(name).execute(route, parameters);
  }
}
