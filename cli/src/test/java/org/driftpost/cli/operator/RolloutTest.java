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
  private static final String MARKET_POSITION = "--position=-3.37,36.68";
  private static final String FORD_POSITION = "--position=-3.33,36.74";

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
    assertThat(
            operator.createNetwork(TestOperator.ROWS, "--set=privacy_delay_seconds=0").exitStatus())
        .isZero();
    TestNode clinic = createPhone("clinic", MARKET_POSITION);
    TestNode nurse = createPhone("nurse", FORD_POSITION);
    TestNode driver = createPhone("driver");
    marketNodes.addAll(List.of(operator.installRelay("market"), operator.getNode(), clinic));
    fordNodes.addAll(List.of(operator.installRelay("ford"), nurse));

    nurse.connectTo(clinic);
    nurse.run("send", "clinic", "20 doses");
    travelUntil(driver, () -> clinic.listField("text", "inbox").contains("20 doses"));

    daemons.get(nurse).kill();
    clinic.run("send", "nurse", "on the way");
    TestNode newPhone = createPhone("new-phone", FORD_POSITION);
    fordNodes.set(1, newPhone);
    newPhone.run("invite", "accept", "clinic", clinic.run("contact", "replace", "nurse"));
    travelUntil(driver, () -> newPhone.listField("text", "inbox").contains("on the way"));

    String spreadsheet = operator.writeSpreadsheet("Lake,-3.3,36.86,150\n" + TestOperator.ROWS);
    assertThat(operator.run("network", "update", spreadsheet)).contains("Added Lake in zone 2.");
    operator.installRelay("lake");
    travelUntil(driver, () -> newPhone.listField("zone_count", "status").contains("3"));
    assertThat(fordNodes.get(0).listField("current_zone", "status")).containsExactly("1");

    Map<String, String> expected = Map.of("Market", "ok", "Ford", "ok", "Lake", "waiting");
    travelUntil(driver, () -> operator.readHealth().equals(expected));
  }

  private TestNode createPhone(String name, String... positionOption) {
    List<String> options = new ArrayList<>(List.of(positionOption));
    options.add("--network=" + operator.getNetworkPath());
    return TestNode.create(operator.root(), name, options.toArray(String[]::new));
  }

  private void travelUntil(TestNode driver, Callable<Boolean> condition) throws Exception {
    for (int tripCount = 0; !condition.call(); tripCount++) {
      assertThat(tripCount).isLessThan(MAX_ROUND_TRIPS);
      visitZone(driver, fordNodes, 1);
      visitZone(driver, marketNodes, 0);
    }
  }

  /**
   * The driver has no position, and learns each zone from its relay, the first of {@code nodes}.
   */
  private void visitZone(TestNode driver, List<TestNode> nodes, int zone) throws IOException {
    TestNode relay = nodes.get(0);
    meetNode(driver, relay);
    assertThat(driver.listField("current_zone", "status")).containsExactly(Integer.toString(zone));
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
