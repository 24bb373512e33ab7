package org.driftpost.android;

import static org.driftpost.android.PhoneRule.getApplication;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.content.Context;
import android.content.ContextWrapper;
import android.content.Intent;
import android.content.SharedPreferences;
import android.os.Looper;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.driftpost.android.background.NodeService;
import org.driftpost.android.node.KeystoreKeyWrapper;
import org.driftpost.android.node.PhoneNode;
import org.driftpost.android.ui.ChatActivity;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.ble.SimulatedAir;
import org.driftpost.host.ble.SimulatedRadio;
import org.robolectric.Robolectric;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.android.controller.ServiceController;
import org.robolectric.util.ReflectionHelpers;

/** One installation of the app: its files and keys, and the process that is using them. */
public final class InstalledApp {
  public final File directory;
  private final String name;
  private final SimulatedAir air;
  private int site;
  private ProcessState process;

  /** Everything that dies with the process. Its clock ends each thread that reads it afterwards. */
  private final class ProcessState implements Clock {
    final AppContext app =
        new AppContext(
            new PrivateFilesContext(),
            this,
            new KeystoreKeyWrapper(name + "-"),
            wakeUp -> this.radio = air.addPhoneRadio(site, wakeUp));
    volatile SimulatedRadio radio;
    volatile boolean killed;
    ServiceController<NodeService> service;
    BridgeClient page;

    @Override
    public long getWallMillis() {
      return air.getWallMillis();
    }

    @Override
    public long getMonotonicMillis() {
      if (killed) {
        throw new ThreadDeath();
      }
      return air.getMonotonicMillis();
    }
  }

  InstalledApp(String name, File directory, SimulatedAir air) {
    this.name = name;
    this.directory = directory;
    this.air = air;
  }

  /** Starts the process if it is not running, and makes this the phone that components run on. */
  public AppContext getApp() {
    if (process == null) {
      process = new ProcessState();
    }
    ((TestDriftpostApplication) getApplication()).selected = process.app;
    return process.app;
  }

  public <T extends Activity> ActivityController<T> openScreen(Class<T> screen) {
    getApp();
    ActivityController<T> controller = Robolectric.buildActivity(screen).setup();
    awaitIdle();
    return controller;
  }

  public BridgeClient openChat() {
    ActivityController<ChatActivity> controller = openScreen(ChatActivity.class);
    process.page = new BridgeClient(this, controller);
    return process.page;
  }

  public BridgeClient getPage() {
    return process.page;
  }

  public ServiceController<NodeService> getService() {
    return process.service;
  }

  public void moveTo(int newSite) {
    site = newSite;
    process.radio.moveTo(site);
  }

  /** Runs the app's queued work to its end, and starts the service if the app has asked for it. */
  public void awaitIdle() {
    AppContext app = getApp();
    do {
      shadowOf(Looper.getMainLooper()).idle();
      for (Intent intent; (intent = shadowOf(getApplication()).getNextStartedService()) != null; ) {
        if (process.service == null) {
          process.service = Robolectric.buildService(NodeService.class, intent).create();
        }
        process.service.startCommand(0, 1);
      }
      // The second task follows whatever the first one's predecessors have queued.
      for (int i = 0; i < 2; i++) {
        app.controller.submit(node -> node).exceptionally(failure -> null).join();
      }
    } while (!shadowOf(Looper.getMainLooper()).isIdle());
  }

  /** Ends the process with no chance to commit or close anything. The files stay as they are. */
  public void killProcess() {
    if (process == null) {
      return;
    }
    PhoneNode node = process.app.controller.submit(open -> open).exceptionally(e -> null).join();
    process.killed = true;
    if (node != null) {
      node.getLoop().wakeUp();
      node.getLoop().awaitTermination();
      releaseLock(node);
    }
    if (process.radio != null) {
      process.radio.close();
    }
    process = null;
  }

  /** Returns once the node's thread has polled its transports at the current time. */
  public void awaitPoll() {
    if (process != null && process.service != null) {
      // The loop polls between two calls.
      for (int i = 0; i < 2; i++) {
        process.app.controller.submit(node -> node.getLoop().call(() -> true)).join();
      }
    }
  }

  /** The kernel does this for a process that dies. */
  private static void releaseLock(PhoneNode node) {
    Closeable lock =
        ReflectionHelpers.getField(ReflectionHelpers.getField(node, "storedNode"), "lock");
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class PrivateFilesContext extends ContextWrapper {
    PrivateFilesContext() {
      super(getApplication());
    }

    @Override
    public File getNoBackupFilesDir() {
      return directory;
    }

    @Override
    public SharedPreferences getSharedPreferences(String fileName, int mode) {
      return super.getSharedPreferences(name + "-" + fileName, Context.MODE_PRIVATE);
    }
  }
}
