package org.driftpost.daemon.serial;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Detects and configures an RNode, checks each reported value, and follows its flow control. */
final class RnodeSession implements ModemSession {
  private static final int FREQUENCY = 0x01;
  private static final int BANDWIDTH = 0x02;
  private static final int POWER = 0x03;
  private static final int SPREADING_FACTOR = 0x04;
  private static final int CODING_RATE = 0x05;
  private static final int RADIO_STATE = 0x06;
  private static final int DETECT = 0x08;
  private static final int LEAVE = 0x0a;
  private static final int HOURLY_AIRTIME_LIMIT = 0x0c;
  private static final int READY = 0x0f;
  private static final int CHANNEL_REPORT = 0x25;
  private static final int BLUETOOTH = 0x46;
  private static final int RESET = 0x55;
  private static final int ERROR = 0x90;
  private static final byte DETECT_REQUEST = 0x73;
  private static final byte DETECT_RESPONSE = 0x46;
  private static final byte QUERY = (byte) 0xff;

  /** The firmware drops one received frame, and goes on. */
  private static final int ERROR_MEMORY_LOW = 0x05;

  /** The unit of the airtime limit: 0.01% of an hour. */
  private static final double AIRTIME_UNIT_MILLIS = 360;

  /** Opening the port resets many boards. */
  private static final long BOOT_MILLIS = 2_000;

  private static final long QUEUE_POLL_MILLIS = 250;

  /** A board that reboots behind a USB bridge leaves the port open and its radio off. */
  private static final long STATE_POLL_MILLIS = 30_000;

  /** The radio's synthesizer rounds the frequency to steps of up to 200 Hz. */
  private static final long FREQUENCY_TOLERANCE_HERTZ = 200;

  private record Request(String name, int command, byte[] argument, long expectedValue) {
    /** Returns the request that reads this setting: 0 for a word, and 0xff for a byte. */
    Request toQuery() {
      byte[] query = argument.length == 1 ? new byte[] {QUERY} : new byte[argument.length];
      return new Request(name, command, query, expectedValue);
    }
  }

  private static final Request READY_REQUEST = new Request("queue state", READY, new byte[1], 1);
  private static final Request STATE_REQUEST =
      new Request("radio state", RADIO_STATE, new byte[] {QUERY}, 1);

  private final Queue<Request> setupRequests = new ArrayDeque<>();
  private final long replyTimeoutMillis;
  private final byte[] airtimeLimit;
  private final boolean attachedByBluetooth;
  private final RnodeQueue queue = new RnodeQueue();
  private boolean throttled;
  private @Nullable Request openRequest;
  private boolean queueHasSpace;
  private long statePollMillis;

  /** The timeout of the open request, or else the time of the next one. */
  private long dueMillis;

  RnodeSession(RadioSettings settings, long nowMillis) {
    Modulation.Lora lora = (Modulation.Lora) settings.modulation();
    setupRequests.add(
        new Request("detection", DETECT, new byte[] {DETECT_REQUEST}, DETECT_RESPONSE));
    // In TNC mode the firmware echoes a setting, but applies it only when the radio starts.
    setupRequests.add(createByteSetting("radio state", RADIO_STATE, 0));
    List<Request> radioRequests =
        List.of(
            createWordSetting("frequency", FREQUENCY, requireNonNull(settings.frequencyHertz())),
            createWordSetting("bandwidth", BANDWIDTH, lora.bandwidthHertz()),
            createByteSetting("power", POWER, settings.powerDbm()),
            createByteSetting("spreading factor", SPREADING_FACTOR, lora.spreadingFactor()),
            createByteSetting("coding rate", CODING_RATE, lora.codingRate()));
    setupRequests.addAll(radioRequests);
    setupRequests.add(createByteSetting("radio state", RADIO_STATE, 1));
    // Starting the radio rounds the bandwidth and the power to what the hardware has, silently.
    radioRequests.forEach(request -> setupRequests.add(request.toQuery()));
    double limitUnits = Math.ceil(settings.getAirtimeLimitMillis() / AIRTIME_UNIT_MILLIS);
    airtimeLimit = ByteBuffer.allocate(Short.BYTES).putShort((short) limitUnits).array();
    attachedByBluetooth = String.valueOf(settings.device().getFileName()).startsWith("rfcomm");
    replyTimeoutMillis = settings.getReplyTimeoutMillis();
    dueMillis = nowMillis + BOOT_MILLIS;
  }

  private static Request createWordSetting(String name, int command, long value) {
    byte[] argument = ByteBuffer.allocate(Integer.BYTES).putInt((int) value).array();
    return new Request(name, command, argument, value);
  }

  private static Request createByteSetting(String name, int command, int value) {
    return new Request(name, command, new byte[] {(byte) value}, value);
  }

  @Override
  public void handleCommand(int command, byte[] payload, long nowMillis) throws IOException {
    long value = new BigInteger(1, payload).longValue();
    boolean booted = openRequest != null || isConfigured();
    if (booted && command == ERROR && value != ERROR_MEMORY_LOW) {
      throw new IOException("the RNode reported error " + value);
    }
    if (isConfigured() && command == RESET) {
      throw new IOException("the RNode restarted");
    }
    if (command == CHANNEL_REPORT && payload.length >= Short.BYTES) {
      queue.handleAirtimeReport(ByteBuffer.wrap(payload).getChar());
    }
    Request request = openRequest;
    if (request == null || request.command() != command) {
      return;
    }
    long tolerance = command == FREQUENCY ? FREQUENCY_TOLERANCE_HERTZ : 0;
    if (command == READY) {
      queueHasSpace = value == request.expectedValue();
    } else if (Math.abs(value - request.expectedValue()) > tolerance) {
      throw new IOException(
          "the RNode reported %s %s, expected %s"
              .formatted(request.name(), value, request.expectedValue()));
    }
    openRequest = null;
    setupRequests.poll();
    if (command == RADIO_STATE) {
      statePollMillis = nowMillis + STATE_POLL_MILLIS;
    }
    if (!isConfigured()) {
      dueMillis = nowMillis;
    } else {
      dueMillis = queueHasSpace ? statePollMillis : nowMillis + QUEUE_POLL_MILLIS;
    }
  }

  @Override
  public long poll(Output output, long nowMillis) throws IOException {
    if (nowMillis >= dueMillis) {
      if (openRequest != null) {
        throw new IOException("the RNode did not answer the request for " + openRequest.name());
      }
      Request periodic = nowMillis >= statePollMillis ? STATE_REQUEST : READY_REQUEST;
      sendRequest(output, isConfigured() ? periodic : setupRequests.element(), nowMillis);
    }
    throttled = queue.getReadyMillis() > nowMillis;
    return throttled ? Math.min(dueMillis, queue.getReadyMillis()) : dueMillis;
  }

  private void sendRequest(Output output, Request request, long nowMillis) throws IOException {
    openRequest = request;
    dueMillis = nowMillis + replyTimeoutMillis;
    output.write(KissCodec.encodeFrame(request.command(), request.argument()));
    if (setupRequests.size() == 1) {
      // A busy channel can hold frames in the queue for longer than the ledger allows for. Older
      // firmware lacks this command, so its reply is not awaited.
      output.write(KissCodec.encodeFrame(HOURLY_AIRTIME_LIMIT, airtimeLimit));
      // Its Bluetooth advertises a fixed name, by which anyone could follow the owner.
      if (!attachedByBluetooth) {
        output.write(KissCodec.encodeFrame(BLUETOOTH, (byte) 0));
      }
    }
  }

  @Override
  public boolean isConfigured() {
    return setupRequests.isEmpty();
  }

  @Override
  public boolean isReady() {
    return isConfigured() && queueHasSpace && !throttled && openRequest == null;
  }

  /** The firmware drops what overflows its queue without a report, so each frame asks for space. */
  @Override
  public void transmitFrame(Output output, byte[] frame, long nowMillis) throws IOException {
    output.write(KissCodec.encodeFrame(KissCodec.DATA, frame));
    queue.addFrame(frame.length, nowMillis);
    sendRequest(output, READY_REQUEST, nowMillis);
  }

  @Override
  public byte[] encodeShutdown() {
    return Arrays.concatenate(
        KissCodec.encodeFrame(RADIO_STATE, (byte) 0), KissCodec.encodeFrame(LEAVE, QUERY));
  }
}
