package org.driftpost.daemon.serial;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An RNode on a pseudo-terminal, with the behavior of RNode_Firmware's serial_callback in TNC mode:
 * it reports each setting back, limits the power, applies and rounds its settings only when the
 * radio starts, drops data without a report while its queue is full, and puts signal reports before
 * each received frame.
 */
final class MockRnode implements Closeable {
  static final int FREQUENCY = 0x01;
  static final int BANDWIDTH = 0x02;
  static final int POWER = 0x03;

  /** What the radio chip uses, by command. */
  final Map<Integer, Integer> appliedSettings = new ConcurrentHashMap<>();

  private final Map<Integer, Integer> settings = new ConcurrentHashMap<>();
  final AtomicInteger queuePollCount = new AtomicInteger();
  final AtomicInteger droppedCount = new AtomicInteger();
  private final Process terminal;
  volatile MockRnode peer;
  volatile int maxPowerDbm = 17;
  volatile int minBandwidthHertz;
  volatile int airtimeLimit;
  volatile boolean radioOn;
  volatile boolean hostLeft;
  volatile boolean bluetoothOn = true;

  /** While set, the first frame fills the queue, as under the firmware's airtime lock. */
  volatile boolean queueSuspended;

  /** If set, the device is unplugged halfway through the next full frame that it receives. */
  volatile boolean unplugMidFrame;

  private boolean queueFull;
  private short airtime;

  MockRnode(Path device) throws IOException {
    terminal = Programs.startTerminal(device, "STDIO");
    Thread thread = new Thread(this::readCommands);
    thread.setDaemon(true);
    thread.start();
  }

  boolean isPluggedIn() {
    return terminal.isAlive();
  }

  /** Restarts the firmware behind a USB bridge, which keeps the port open. */
  void reboot() {
    settings.clear();
    radioOn = false;
    reply(0x55, (byte) 0xf8);
  }

  private void readCommands() {
    KissCodec codec = new KissCodec(this::handleCommand);
    byte[] buffer = new byte[512];
    try {
      for (int count; (count = terminal.getInputStream().read(buffer)) > 0; ) {
        codec.decodeBytes(buffer, count);
      }
    } catch (IOException e) {
      radioOn = false;
    }
  }

  private void handleCommand(int command, byte[] argument) {
    queueFull &= queueSuspended;
    if (command == KissCodec.DATA) {
      transmitFrame(argument);
      return;
    }
    // The firmware acts on argument bytes, so it ignores a command without any.
    if (argument.length == 0) {
      return;
    }
    switch (command) {
      case FREQUENCY, BANDWIDTH -> handleSetting(command, ByteBuffer.wrap(argument).getInt(), 0);
      case POWER, 0x04, 0x05 -> handleSetting(command, argument[0], -1);
      case 0x06 -> {
        if (argument[0] == 1) {
          startRadio();
        }
        radioOn &= argument[0] != 0;
        reply(command, (byte) (radioOn ? 1 : 0));
      }
      case 0x0c -> airtimeLimit = ByteBuffer.wrap(argument).getShort();
      case 0x46 -> bluetoothOn = argument[0] != 0;
      case 0x08 -> reply(command, (byte) (argument[0] == 0x73 ? 0x46 : 0));
      case 0x0a -> hostLeft = argument[0] == (byte) 0xff;
      case 0x0f -> {
        reply(command, (byte) (queueFull ? 0 : 1));
        queuePollCount.incrementAndGet();
      }
      default -> throw new AssertionError("unexpected command " + command);
    }
  }

  private void handleSetting(int command, int value, int queryValue) {
    if (value != queryValue) {
      settings.put(command, command == POWER ? Math.min(value, maxPowerDbm) : value);
    }
    byte[] word = ByteBuffer.allocate(4).putInt(settings.getOrDefault(command, 0)).array();
    reply(command, command <= BANDWIDTH ? word : new byte[] {word[3]});
  }

  private void startRadio() {
    if (!radioOn && settings.size() == 5) {
      settings.merge(FREQUENCY, -37, Integer::sum);
      settings.merge(BANDWIDTH, minBandwidthHertz, Math::max);
      appliedSettings.putAll(settings);
      radioOn = true;
    }
    reply(0x06, (byte) (radioOn ? 1 : 0));
  }

  private void transmitFrame(byte[] frame) {
    if (queueFull || !radioOn) {
      droppedCount.incrementAndGet();
    } else if (queueSuspended) {
      queueFull = true;
    } else {
      reply(0x25, ByteBuffer.allocate(11).putShort(++airtime).array());
      if (peer != null && peer.radioOn) {
        peer.receiveFrame(frame);
      }
    }
  }

  private void receiveFrame(byte[] frame) {
    reply(0x23, (byte) 0xc0);
    reply(0x24, (byte) 20);
    if (unplugMidFrame && frame.length == RadioSettings.MTU_BYTES) {
      writeBytes(Arrays.copyOf(KissCodec.encodeFrame(KissCodec.DATA, frame), 100));
      close();
    } else {
      reply(KissCodec.DATA, frame);
    }
  }

  private void reply(int command, byte... value) {
    writeBytes(KissCodec.encodeFrame(command, value));
  }

  private synchronized void writeBytes(byte[] bytes) {
    try {
      terminal.getOutputStream().write(bytes);
      terminal.getOutputStream().flush();
    } catch (IOException e) {
      radioOn = false;
    }
  }

  @Override
  public void close() {
    radioOn = false;
    Programs.stopProcess(terminal);
  }
}
