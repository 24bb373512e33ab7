package org.driftpost.android.background;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothManager;
import android.bluetooth.BluetoothServerSocket;
import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.AdvertisingSet;
import android.bluetooth.le.AdvertisingSetCallback;
import android.bluetooth.le.AdvertisingSetParameters;
import android.bluetooth.le.BluetoothLeAdvertiser;
import android.bluetooth.le.BluetoothLeScanner;
import android.bluetooth.le.ScanCallback;
import android.bluetooth.le.ScanFilter;
import android.bluetooth.le.ScanRecord;
import android.bluetooth.le.ScanResult;
import android.bluetooth.le.ScanSettings;
import android.content.Context;
import android.content.pm.PackageManager;
import android.os.Build;
import android.os.ParcelUuid;
import java.io.IOException;
import java.util.List;
import org.driftpost.android.Requirement;
import org.driftpost.android.compat.Api28;
import org.driftpost.android.compat.Api29;
import org.driftpost.android.compat.Api34;
import org.driftpost.host.ble.Advertisement;
import org.driftpost.host.ble.BleChannel;
import org.driftpost.host.ble.ThreadedRadio;
import org.jspecify.annotations.Nullable;

/** The phone's Bluetooth adapter. It never bonds, and keeps the phone's name generic. */
public final class AndroidBleRadio extends ThreadedRadio {
  /** On every Android version, a device that the phone dials can read its name. */
  private static final String GENERIC_NAME = "Android";

  private static final ParcelUuid SERVICE_UUID = new ParcelUuid(Advertisement.SERVICE_UUID);
  private static final int DURATION_UNIT_MILLIS = 10;
  private static final int DYNAMIC_PSM_COUNT = 0x100 - Advertisement.MIN_PSM;

  private final Context context;
  private final BluetoothAdapter adapter;
  private final Runnable wakeUp;
  private final ScanFilters scanFilters = new ScanFilters();
  private final AdvertisingProbe probe;
  private @Nullable BluetoothServerSocket listener;
  private @Nullable Thread acceptThread;
  private @Nullable Scan scan;
  private @Nullable Advertising advertising;
  private boolean awaitingProbe;

  public AndroidBleRadio(Context context, Runnable wakeUp) {
    super(wakeUp);
    this.context = context;
    this.wakeUp = wakeUp;
    probe = new AdvertisingProbe(wakeUp);
    adapter = context.getSystemService(BluetoothManager.class).getAdapter();
  }

  public static boolean isSupported(Context context) {
    return Build.VERSION.SDK_INT >= Build.VERSION_CODES.Q
        && context.getPackageManager().hasSystemFeature(PackageManager.FEATURE_BLUETOOTH_LE);
  }

  /** Returns true also while Bluetooth is off or not permitted, since nobody can read the name. */
  public static boolean hasGenericName(Context context) {
    BluetoothAdapter adapter = context.getSystemService(BluetoothManager.class).getAdapter();
    try {
      return adapter == null || !adapter.isEnabled() || GENERIC_NAME.equals(adapter.getName());
    } catch (SecurityException e) {
      return true;
    }
  }

  @Override
  public boolean isScanningContinuously() {
    return false;
  }

  @Override
  public void restart(long token, int durationMillis) {
    stopScanAndAdvertising();
    try {
      BluetoothLeScanner scanner = adapter.getBluetoothLeScanner();
      if (scanner == null || !adapter.isEnabled()) {
        return;
      }
      if (!hasGenericName(context)) {
        adapter.setName(GENERIC_NAME);
      }
      int psm = Api29.getPsm(openListener());
      BluetoothLeAdvertiser advertiser = adapter.getBluetoothLeAdvertiser();
      if (advertiser != null && hasAddressPerAdvertisement()) {
        advertising = startAdvertising(advertiser, new Advertisement(psm, token), durationMillis);
      } else if (advertiser != null) {
        awaitingProbe = true;
        probe.startAttempt(advertiser);
      }
      scan = startScan(scanner, Advertisement.isActive(token));
    } catch (IOException | SecurityException | IllegalStateException e) {
      // Bluetooth has just been switched off, or lacks its permission. The page shows both.
      stopScanAndAdvertising();
    }
  }

  @Override
  public void resumeAdvertising(int remainingMillis) {
    AdvertisingSet set = advertising == null ? null : advertising.timedSet;
    // A duration of 0 would mean no limit.
    if (set != null && remainingMillis >= DURATION_UNIT_MILLIS) {
      try {
        set.enableAdvertising(true, remainingMillis / DURATION_UNIT_MILLIS, 0);
      } catch (SecurityException e) {
        stopScanAndAdvertising();
      }
    }
  }

  @Override
  public boolean isRunning() {
    if (scan == null || scan.failed || acceptThread == null || !acceptThread.isAlive()) {
      return false;
    }
    // A restart starts what has become possible since the last one.
    return (scan.permitted || !mayReceiveScanResults()) && !(awaitingProbe && probe.hasSucceeded());
  }

  @Override
  public boolean isAdvertising() {
    return advertising != null && !advertising.stopped;
  }

  @Override
  public BleChannel connect(ScanReport peer) throws IOException {
    BluetoothDevice device = (BluetoothDevice) peer.address();
    return openChannel(
        new AndroidBleSocket(context, Api29.createL2capSocket(device, peer.advertisement().psm())));
  }

  @Override
  public void close() throws IOException {
    stopScanAndAdvertising();
    closeListener();
    closeAcceptedChannels();
  }

  /**
   * Android assigns PSMs in a cycle, so the one that it picks would identify the phone for as long
   * as the listener is open. Reopening moves it to the value that all devices share.
   */
  private BluetoothServerSocket openListener() throws IOException {
    if (listener != null && acceptThread != null && acceptThread.isAlive()) {
      return listener;
    }
    closeListener();
    BluetoothServerSocket socket = Api29.listenOnL2cap(adapter);
    for (int i = 0;
        i < DYNAMIC_PSM_COUNT && Api29.getPsm(socket) != Advertisement.COMMON_PSM;
        i++) {
      socket.close();
      socket = Api29.listenOnL2cap(adapter);
    }
    BluetoothServerSocket opened = socket;
    listener = opened;
    acceptThread = startAccepting(() -> new AndroidBleSocket(context, opened.accept()));
    return opened;
  }

  private void closeListener() throws IOException {
    BluetoothServerSocket socket = listener;
    listener = null;
    if (socket != null) {
      socket.close();
    }
  }

  /**
   * From Android 13, a controller with a single advertisement sends it from the address that it
   * dials from. That changes on its own timer, so tokens and addresses would link one another.
   */
  private boolean hasAddressPerAdvertisement() {
    return Build.VERSION.SDK_INT < Build.VERSION_CODES.TIRAMISU
        || adapter.isMultipleAdvertisementSupported()
        || adapter.isLeExtendedAdvertisingSupported()
        || probe.hasSucceeded();
  }

  /** Each new advertising set gets a new random address. */
  private Advertising startAdvertising(
      BluetoothLeAdvertiser advertiser, Advertisement content, int durationMillis) {
    AdvertisingSetParameters.Builder parameters =
        new AdvertisingSetParameters.Builder()
            .setLegacyMode(true)
            .setConnectable(true)
            .setScannable(true)
            .setInterval(AdvertisingSetParameters.INTERVAL_MEDIUM)
            .setTxPowerLevel(AdvertisingSetParameters.TX_POWER_HIGH);
    if (Build.VERSION.SDK_INT >= Build.VERSION_CODES.UPSIDE_DOWN_CAKE) {
      Api34.hideDeviceName(parameters);
    }
    AdvertiseData data =
        new AdvertiseData.Builder().addServiceData(SERVICE_UUID, content.encode()).build();
    // An exempt app's alarm ends the token on time, and Android resumes an advertisement without a
    // duration after each connection.
    boolean timed = !Requirement.BATTERY.isMet(context);
    Advertising callback = new Advertising(advertiser, timed);
    advertiser.startAdvertisingSet(
        parameters.build(),
        data,
        null,
        null,
        null,
        timed ? durationMillis / DURATION_UNIT_MILLIS : 0,
        0,
        callback);
    return callback;
  }

  private Scan startScan(BluetoothLeScanner scanner, boolean active) {
    int mode = active ? ScanSettings.SCAN_MODE_BALANCED : ScanSettings.SCAN_MODE_LOW_POWER;
    ScanSettings settings = new ScanSettings.Builder().setScanMode(mode).build();
    Scan callback = new Scan(scanner, scanFilters.selectFilters(active), mayReceiveScanResults());
    scanner.startScan(callback.filters, settings, callback);
    return callback;
  }

  /** Android 10 and 11 check this when a scan starts, and otherwise give it no result or error. */
  private boolean mayReceiveScanResults() {
    return Build.VERSION.SDK_INT >= Build.VERSION_CODES.S
        || (Requirement.LOCATION.isMet(context) && Api28.isLocationEnabled(context));
  }

  private void stopScanAndAdvertising() {
    try {
      if (advertising != null) {
        advertising.advertiser.stopAdvertisingSet(advertising);
      }
      if (scan != null) {
        scan.scanner.stopScan(scan);
      }
    } catch (SecurityException | IllegalStateException ignored) {
      // Switching Bluetooth off has stopped both.
    }
    advertising = null;
    scan = null;
    awaitingProbe = false;
  }

  private final class Scan extends ScanCallback {
    final BluetoothLeScanner scanner;
    final List<ScanFilter> filters;
    final boolean permitted;
    volatile boolean failed;

    Scan(BluetoothLeScanner scanner, List<ScanFilter> filters, boolean permitted) {
      this.scanner = scanner;
      this.filters = filters;
      this.permitted = permitted;
    }

    @Override
    public void onScanResult(int callbackType, ScanResult result) {
      ScanRecord record = result.getScanRecord();
      Advertisement content =
          record == null ? null : Advertisement.tryDecode(record.getServiceData(SERVICE_UUID));
      if (content != null) {
        scanFilters.handleResult(filters);
        addScanReport(new ScanReport(result.getDevice(), content, result.getRssi()));
      }
    }

    @Override
    public void onScanFailed(int errorCode) {
      failed = true;
      wakeUp.run();
    }
  }

  private final class Advertising extends AdvertisingSetCallback {
    final BluetoothLeAdvertiser advertiser;
    final boolean timed;
    volatile boolean stopped;

    /** Null unless the advertisement has started, with a duration. */
    volatile @Nullable AdvertisingSet timedSet;

    Advertising(BluetoothLeAdvertiser advertiser, boolean timed) {
      this.timed = timed;
      this.advertiser = advertiser;
    }

    @Override
    public void onAdvertisingSetStarted(AdvertisingSet set, int txPower, int status) {
      stopped = status != ADVERTISE_SUCCESS;
      timedSet = timed && !stopped ? set : null;
    }

    /** The end of the duration arrives here, and wakes a sleeping phone for the next token. */
    @Override
    public void onAdvertisingEnabled(AdvertisingSet set, boolean enabled, int status) {
      stopped = !enabled;
      if (stopped) {
        wakeUp.run();
      }
    }
  }
}
