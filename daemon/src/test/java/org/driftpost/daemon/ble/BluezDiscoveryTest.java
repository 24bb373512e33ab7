package org.driftpost.daemon.ble;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.types.Variant;
import org.junit.jupiter.api.Test;

class BluezDiscoveryTest {
  private final MockAdapter adapter = new MockAdapter();
  private final List<String> errors = new ArrayList<>();
  private final BluezDiscovery discovery = new BluezDiscovery(adapter, errors::add);

  @Test
  void scanStopsForADialAndResumesAlsoAfterAStopThatMetTheEndOfACycle() {
    for (boolean cycleEnding : List.of(false, true)) {
      adapter.cycleEnding = cycleEnding;
      setPaused(true);
      setPaused(true);
      assertThat(adapter.scanning).isFalse();
      setPaused(false);
      setPaused(false);
      assertThat(adapter.scanning).isTrue();
    }
    assertThat(errors).isEmpty();
  }

  @Test
  void failedResumptionIsReported() {
    setPaused(true);
    adapter.powered = false;

    setPaused(false);

    assertThat(errors).containsExactly("Resource Not Ready");
  }

  private void setPaused(boolean paused) {
    discovery.setPaused(paused);
    discovery.getLastCall().join();
  }

  /** The discovery states of BlueZ 5.66's adapter.c, for one client whose discovery runs. */
  private static final class MockAdapter implements BluezInterfaces.Adapter {
    boolean powered = true;
    boolean cycleEnding;
    boolean scanning = true;
    private boolean hasClient = true;
    private boolean discovering = true;

    @Override
    public void startDiscovery() {
      if (!powered || hasClient) {
        throw new DBusExecutionException(powered ? "In Progress" : "Resource Not Ready");
      }
      scanning |= !discovering;
      hasClient = discovering = true;
    }

    @Override
    public void stopDiscovery() {
      if (!hasClient) {
        throw new DBusExecutionException("No discovery started");
      }
      hasClient = scanning = false;
      if (cycleEnding) {
        cycleEnding = false;
        throw new DBusExecutionException("In Progress");
      }
      discovering = false;
    }

    @Override
    public void setDiscoveryFilter(Map<String, Variant<?>> filter) {}

    @Override
    public String getObjectPath() {
      return "/org/bluez/hci0";
    }
  }
}
