package org.driftpost.android.background;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest.permission;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothManager;
import android.bluetooth.BluetoothProfile;
import android.bluetooth.BluetoothSocket;
import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.AdvertisingSet;
import android.bluetooth.le.AdvertisingSetCallback;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.BluetoothLeAdvertiser;
import android.bluetooth.le.PeriodicAdvertisingParameters;
import android.bluetooth.le.ScanCallback;
import android.bluetooth.le.ScanFilter;
import android.bluetooth.le.ScanRecord;
import android.bluetooth.le.ScanResult;
import android.bluetooth.le.ScanSettings;
import android.content.pm.PackageManager;
import android.location.LocationManager;
import android.os.Build;
import android.os.Looper;
import android.os.PowerManager;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.driftpost.android.Requirement;
import org.driftpost.host.ble.Advertisement;
import org.driftpost.host.ble.BleChannel;
import org.driftpost.host.ble.BleRadio.ScanReport;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowBluetoothGatt;
import org.robolectric.shadows.ShadowBluetoothLeAdvertiser;
import org.robolectric.shadows.ShadowBluetoothLeScanner;
import org.robolectric.shadows.ShadowBluetoothSocket;
import org.robolectric.shadows.ShadowLocationManager;
import org.robolectric.util.ReflectionHelpers;

/** The calls into Android's Bluetooth API, as far as Robolectric's shadows follow them. */
@RunWith(RobolectricTestRunner.class)
@Config(sdk = 35)
public class AndroidBleRadioTest {
  private static final int DURATION_MILLIS = 300_000;
  private static final long ACTIVE_TOKEN = 1L << 62;

  private final Semaphore wakeUps = new Semaphore(0);
  private final BluetoothAdapter adapter =
      getApplication().getSystemService(BluetoothManager.class).getAdapter();
  private final AndroidBleRadio radio = new AndroidBleRadio(getApplication(), wakeUps::release);

  @Before
  public void startRadio() {
    shadowOf(getApplication())
        .grantPermissions(
            permission.BLUETOOTH_ADVERTISE,
            permission.BLUETOOTH_CONNECT,
            permission.BLUETOOTH_SCAN);
    radio.restart(1, DURATION_MILLIS);
    assertThat(radio.isRunning()).isFalse();
    shadowOf(adapter).setEnabled(true);
    radio.restart(2, DURATION_MILLIS);
    shadowOf(Looper.getMainLooper()).idle();
  }

  @After
  public void closeRadio() throws IOException {
    setSdkVersion(Build.VERSION_CODES.VANILLA_ICE_CREAM);
    radio.close();
  }

  @Test
  public void restartReplacesAdvertisementAndFilteredScan() {
    radio.restart(3, DURATION_MILLIS);
    shadowOf(Looper.getMainLooper()).idle();

    assertThat(radio.isRunning()).isTrue();
    assertThat(radio.isAdvertising()).isTrue();
    ShadowBluetoothLeAdvertiser advertiser = Shadow.extract(adapter.getBluetoothLeAdvertiser());
    assertThat(advertiser.getAdvertisingSetRequestCount()).isOne();
    assertThat(getScanner().getActiveScans())
        .singleElement()
        .matches(scan -> scan.scanFilters().get(0).matches(createScanResult(7)));
  }

  @Test
  @Config(shadows = LimitedAdvertiser.class)
  public void controllerWithASingleAdvertisementOnlyScansAndDials() {
    limitAdvertisingInstances(1);

    for (int token = 3; token < 10; token++) {
      radio.restart(token, DURATION_MILLIS);

      assertThat(LimitedAdvertiser.RUNNING_SETS).isEmpty();
      assertThat(radio.isAdvertising()).isFalse();
      assertThat(radio.isRunning()).isTrue();
    }
    assertThat(LimitedAdvertiser.tokenCount).isZero();
  }

  @Test
  @Config(shadows = LimitedAdvertiser.class)
  public void controllerWithTwoInstancesAdvertisesAfterItsProbe() {
    limitAdvertisingInstances(2);

    radio.restart(3, DURATION_MILLIS);
    assertThat(radio.isRunning()).as("a restart is due").isFalse();
    radio.restart(4, DURATION_MILLIS);

    assertThat(LimitedAdvertiser.RUNNING_SETS).hasSize(1);
    assertThat(LimitedAdvertiser.tokenCount).isOne();
    assertThat(radio.isAdvertising()).isTrue();
    assertThat(radio.isRunning()).isTrue();
  }

  private void limitAdvertisingInstances(int instanceCount) {
    shadowOf(adapter).setIsMultipleAdvertisementSupported(false);
    shadowOf(adapter).setIsLeExtendedAdvertisingSupported(false);
    LimitedAdvertiser.instanceCount = instanceCount;
    LimitedAdvertiser.tokenCount = 0;
    LimitedAdvertiser.RUNNING_SETS.clear();
  }

  /** Refuses a set beyond the controller's instances, as Android's stack does. */
  @Implements(BluetoothLeAdvertiser.class)
  public static class LimitedAdvertiser extends ShadowBluetoothLeAdvertiser {
    static final List<AdvertisingSetCallback> RUNNING_SETS = new ArrayList<>();
    static int instanceCount;
    static int tokenCount;

    @Implementation
    protected void startAdvertisingSet(
        AdvertisingSetParameters parameters,
        AdvertiseData data,
        AdvertiseData scanResponse,
        PeriodicAdvertisingParameters periodicParameters,
        AdvertiseData periodicData,
        int duration,
        int maxEventCount,
        AdvertisingSetCallback callback) {
      if (RUNNING_SETS.size() >= instanceCount) {
        callback.onAdvertisingSetStarted(
            null, 0, AdvertisingSetCallback.ADVERTISE_FAILED_TOO_MANY_ADVERTISERS);
        return;
      }
      RUNNING_SETS.add(callback);
      tokenCount += data == null ? 0 : 1;
      callback.onAdvertisingSetStarted(
          Shadow.newInstanceOf(AdvertisingSet.class), 0, AdvertisingSetCallback.ADVERTISE_SUCCESS);
    }

    @Implementation
    protected void stopAdvertisingSet(AdvertisingSetCallback callback) {
      RUNNING_SETS.remove(callback);
    }
  }

  @Test
  public void scanThatStartedWithoutTheLocationIsRestartedOnceItHasIt() {
    setSdkVersion(Build.VERSION_CODES.R);
    radio.restart(2, DURATION_MILLIS);
    ShadowLocationManager location =
        shadowOf(getApplication().getSystemService(LocationManager.class));
    location.setLocationEnabled(true);
    assertThat(radio.isRunning()).isTrue();
    shadowOf(getApplication())
        .grantPermissions(permission.ACCESS_FINE_LOCATION, permission.ACCESS_COARSE_LOCATION);
    assertThat(radio.isRunning()).isFalse();

    location.setLocationEnabled(false);
    radio.restart(3, DURATION_MILLIS);
    assertThat(radio.isRunning()).isTrue();
    location.setLocationEnabled(true);
    assertThat(radio.isRunning()).isFalse();

    radio.restart(4, DURATION_MILLIS);
    assertThat(radio.isRunning()).isTrue();
  }

  @Test
  public void activeScanBypassesTheControllersFilterUnlessThatRecentlyFoundAPeer() {
    radio.restart(ACTIVE_TOKEN, DURATION_MILLIS);
    assertThat(getScanFilters())
        .hasSizeGreaterThan(255)
        .allMatch(filter -> filter.matches(createScanResult(7)));
    getScanCallback().onScanResult(0, createScanResult(7));
    radio.restart(ACTIVE_TOKEN, DURATION_MILLIS);
    assertThat(getScanFilters()).hasSizeGreaterThan(255);

    radio.restart(3, DURATION_MILLIS);
    assertThat(getScanFilters()).hasSize(1);
    getScanCallback().onScanResult(0, createScanResult(7));
    for (int scanCount = 0; scanCount < ScanFilters.TRUSTED_SCAN_COUNT; scanCount++) {
      radio.restart(ACTIVE_TOKEN, DURATION_MILLIS);
      assertThat(getScanFilters()).hasSize(1);
    }

    radio.restart(ACTIVE_TOKEN, DURATION_MILLIS);
    assertThat(getScanFilters()).hasSizeGreaterThan(255);
  }

  @Test
  @Config(shadows = {GattRecorder.class, DeviceSocket.class})
  public void channelRequestsAFastLinkOnlyWhereNoGattCacheCanMarkThePhone() throws IOException {
    assertThat(recordGattCalls()).isEmpty();
    setSdkVersion(Build.VERSION_CODES.R);
    assertThat(recordGattCalls()).containsExactly("MTU 247", "priority 1", "PHY 2 2", "close");
  }

  private List<String> recordGattCalls() throws IOException {
    BluetoothDevice device = createScanResult(7).getDevice();
    DeviceSocket.device = device;
    GattRecorder.CALLS.clear();
    AndroidBleSocket socket =
        new AndroidBleSocket(getApplication(), Shadow.newInstanceOf(BluetoothSocket.class));

    socket.connect();
    shadowOf(device)
        .simulateGattConnectionChange(BluetoothGatt.GATT_SUCCESS, BluetoothProfile.STATE_CONNECTED);
    socket.close();
    return GattRecorder.CALLS;
  }

  @Implements(BluetoothSocket.class)
  public static class DeviceSocket extends ShadowBluetoothSocket {
    static BluetoothDevice device;

    @Implementation
    protected BluetoothDevice getRemoteDevice() {
      return device;
    }
  }

  @Implements(BluetoothGatt.class)
  public static class GattRecorder extends ShadowBluetoothGatt {
    static final List<String> CALLS = new ArrayList<>();

    @Override
    @Implementation
    protected boolean requestMtu(int mtuBytes) {
      return CALLS.add("MTU " + mtuBytes);
    }

    @Override
    @Implementation
    protected boolean requestConnectionPriority(int priority) {
      return CALLS.add("priority " + priority);
    }

    @Override
    @Implementation
    protected void setPreferredPhy(int transmitMask, int receiveMask, int options) {
      CALLS.add("PHY " + transmitMask + " " + receiveMask);
    }

    @Override
    @Implementation
    protected void close() {
      CALLS.add("close");
    }
  }

  @Test
  public void scanResultBecomesReportThatCanBeDialed() throws Exception {
    getScanCallback().onScanResult(0, createScanResult(7));
    ScanReport report = radio.pollScanReport();
    assertThat(report.advertisement()).isEqualTo(new Advertisement(Advertisement.COMMON_PSM, 7));

    wakeUps.drainPermits();
    BleChannel channel = radio.connect(report);
    assertThat(wakeUps.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    assertThat(channel.getState()).isEqualTo(BleChannel.State.OPEN);
    channel.close();
  }

  @Test
  public void nameIsMadeGenericAndOtherwiseIsAWarning() {
    shadowOf(getApplication().getPackageManager())
        .setSystemFeature(PackageManager.FEATURE_BLUETOOTH_LE, true);
    adapter.setName("Sita's phone");
    assertThat(Requirement.DEVICE_NAME.isMet(getApplication())).isFalse();

    radio.restart(3, DURATION_MILLIS);

    assertThat(adapter.getName()).isEqualTo("Android");
    assertThat(Requirement.DEVICE_NAME.isMet(getApplication())).isTrue();
  }

  @Test
  public void activeTokenScansMore() {
    assertThat(getScanMode()).isEqualTo(ScanSettings.SCAN_MODE_LOW_POWER);
    radio.restart(ACTIVE_TOKEN, DURATION_MILLIS);
    assertThat(getScanMode()).isEqualTo(ScanSettings.SCAN_MODE_BALANCED);
  }

  @Test
  @Config(shadows = {DurationRecorder.class, ResumeRecorder.class})
  public void advertisementHasDurationAndIsResumedOnlyWithoutBatteryExemption() {
    DurationRecorder.DURATIONS.clear();
    for (boolean exempt : new boolean[] {false, true}) {
      shadowOf(getApplication().getSystemService(PowerManager.class))
          .setIgnoringBatteryOptimizations(getApplication().getPackageName(), exempt);
      radio.restart(3, DURATION_MILLIS);
      radio.resumeAdvertising(20_000);
      radio.resumeAdvertising(5);
    }

    assertThat(DurationRecorder.DURATIONS).containsExactly(30_000, 2000, 0);
  }

  /** Records each duration that the stack gets, in its unit of 10 ms. */
  @Implements(BluetoothLeAdvertiser.class)
  public static class DurationRecorder extends ShadowBluetoothLeAdvertiser {
    static final List<Integer> DURATIONS = new ArrayList<>();

    @Implementation
    protected void startAdvertisingSet(
        AdvertisingSetParameters parameters,
        AdvertiseData data,
        AdvertiseData scanResponse,
        PeriodicAdvertisingParameters periodicParameters,
        AdvertiseData periodicData,
        int duration,
        int maxEventCount,
        AdvertisingSetCallback callback) {
      DURATIONS.add(duration);
      callback.onAdvertisingSetStarted(
          Shadow.newInstanceOf(AdvertisingSet.class), 0, AdvertisingSetCallback.ADVERTISE_SUCCESS);
    }
  }

  @Implements(AdvertisingSet.class)
  public static class ResumeRecorder {
    @Implementation
    protected void enableAdvertising(boolean enable, int duration, int maxEventCount) {
      DurationRecorder.DURATIONS.add(duration);
    }
  }

  @Test
  public void failedScanStopsRadio() {
    getScanCallback().onScanFailed(ScanCallback.SCAN_FAILED_INTERNAL_ERROR);

    assertThat(radio.isRunning()).isFalse();
  }

  private ShadowBluetoothLeScanner getScanner() {
    return shadowOf(adapter.getBluetoothLeScanner());
  }

  /** The framework's classes stay those of the configured version. */
  private static void setSdkVersion(int version) {
    ReflectionHelpers.setStaticField(Build.VERSION.class, "SDK_INT", version);
  }

  private List<ScanFilter> getScanFilters() {
    return getScanner().getActiveScans().get(0).scanFilters();
  }

  private int getScanMode() {
    return getScanner().getActiveScans().get(0).scanSettings().getScanMode();
  }

  private ScanCallback getScanCallback() {
    return getScanner().getScanCallbacks().iterator().next();
  }

  /** Builds the 31 bytes that docs/protocol/ble.md specifies. */
  @SuppressWarnings("deprecation")
  private ScanResult createScanResult(long token) {
    byte[] payload =
        ByteBuffer.allocate(31)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(new byte[] {2, 0x01, 0x06, 27, 0x21})
            .putLong(Advertisement.SERVICE_UUID.getLeastSignificantBits())
            .putLong(Advertisement.SERVICE_UUID.getMostSignificantBits())
            .put(new Advertisement(Advertisement.COMMON_PSM, token).encode())
            .array();
    return new ScanResult(
        adapter.getRemoteDevice("4A:00:00:00:00:01"), ScanRecord.parseFromBytes(payload), -60, 0);
  }
}
