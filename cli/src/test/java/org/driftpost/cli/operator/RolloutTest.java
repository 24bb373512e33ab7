package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operator-guide.md with one daemon process per device, on loopback. */
class RolloutTest {
  private static final List<String> ZONE_POSITIONS = List.of("-3.37,36.68", "-3.33,36.74");

  /** Claims and copy counts are partly random, so one trip does not always suffice. */
  private static final int MAX_ROUND_TRIPS = 8;

  private final TestOperator operator;
  private final Map<TestNode, DaemonProcess> daemons = new HashMap<>();
  private final List<TestNode> marketNodes = new ArrayList<>();
  private final List<TestNode> fordNodes = new ArrayList<>();

  RolloutTest(@TempDir Path root) {
    operator = new TestOperator(root);
  }

  @AfterEach
  void stopDaemons() {
    daemons.values().forEach(DaemonProcess::requestStop);
    daemons.values().forEach(DaemonProcess::close);
  }

  @Test
  void rolloutSucceedsFromCreationToHealthReport() throws Exception {
    // The shortest delay that keeps worker and zone keys from the relays.
    assertThat(
            operator.createNetwork(TestOperator.ROWS, "--set=privacy_delay_seconds=1").exitStatus())
        .isZero();
    TestNode clinic = createPhone("clinic", operator.writeCode("Market"), 0);
    TestNode nurse = createPhone("nurse", operator.writeCode("Ford"), 1);
    TestNode driver =
        TestNode.create(
            operator.root(),
            "driver",
            "--no-encrypt",
            "--enrollment",
            clinic.run("network", "invite"));
    meetNode(driver, clinic);
    marketNodes.addAll(List.of(operator.installRelay("market"), operator.getNode(), clinic));
    fordNodes.addAll(List.of(operator.installRelay("ford"), nurse));

    nurse.connectTo(clinic);
    nurse.run("send", "clinic", "20 doses");
    travelUntil(driver, () -> clinic.listField("text", "inbox").contains("20 doses"));

    daemons.get(nurse).kill();
    clinic.run("send", "nurse", "on the way");
    TestNode newPhone = createPhone("new-phone", operator.writeCode("Ford"), 1);
    fordNodes.set(1, newPhone);
    newPhone.run("invite", "accept", "clinic", clinic.run("contact", "replace", "nurse"));
    travelUntil(driver, () -> newPhone.listField("text", "inbox").contains("on the way"));

    String spreadsheet = operator.writeSpreadsheet("Lake,-3.3,36.86,150\n" + TestOperator.ROWS);
    assertThat(operator.run("network", "update", spreadsheet)).contains("Added Lake in zone 2.");
    operator.installRelay("lake");
    travelUntil(driver, () -> fordNodes.get(0).listField("zone_count", "status").contains("3"));

    Map<String, String> expected = Map.of("Market", "ok", "Ford", "ok", "Lake", "waiting");
    travelUntil(driver, () -> operator.readHealth().equals(expected));
  }

  private TestNode createPhone(String name, String codeFile, int zone) {
    String position = "--position=" + ZONE_POSITIONS.get(zone);
    return TestNode.create(
        operator.root(), name, "--no-encrypt", "--enrollment", codeFile, position);
  }

  private void travelUntil(TestNode driver, Callable<Boolean> condition) throws Exception {
    for (int tripCount = 0; !condition.call(); tripCount++) {
      assertThat(tripCount).isLessThan(MAX_ROUND_TRIPS);
      visitZone(driver, fordNodes, 1);
      visitZone(driver, marketNodes, 0);
    }
  }

  /** The first of {@code nodes} is the zone's relay. */
  private void visitZone(TestNode driver, List<TestNode> nodes, int zone) throws IOException {
    TestNode relay = nodes.get(0);
    driver.run("position", "set", ZONE_POSITIONS.get(zone));
    meetNode(driver, relay);
    driver.run("trip", "set", Integer.toString(1 - zone), "--until=1d");
    for (TestNode resident : nodes.subList(1, nodes.size())) {
      meetNode(resident, relay);
      meetNode(driver, resident);
    }
    meetNode(driver, relay);
  }

  private void meetNode(TestNode first, TestNode second) throws IOException {
    getDaemon(first).meetPeer(getDaemon(second).getListenAddress());
  }

  private DaemonProcess getDaemon(TestNode node) throws IOException {
    DaemonProcess daemon = daemons.get(node);
    if (daemon == null) {
      daemon = node.startProcess();
      daemons.put(node, daemon);
    }
    return daemon;
  }
}
