package org.driftpost.daemon.serial;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.daemon.host.HostClock;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecureRandomSource;
import org.jspecify.annotations.Nullable;

/** Encounters through a KISS or RNode modem, which may be absent or unplugged at any time. */
public final class SerialTransport implements Transport {
  private static final String LEDGER_NAME = "radio-airtime";
  private static final long FIRST_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 4_000;

  private final RadioSettings settings;
  private final Path dataDirectory;
  private final EventLoop loop;
  private final AirtimeLedger ledger;
  private final RadioChannel channel;
  private @Nullable SerialConnection connection;
  private @Nullable SerialConnection previousConnection;
  private @Nullable ModemSession session;
  private long retryMillis = Long.MIN_VALUE;
  private long retryIntervalMillis = FIRST_RETRY_MILLIS;
  private long connectionCount;
  private boolean connected;

  private long transmittedFrameCount;
  private long receivedFrameCount;

  /** Keeps the airtime of the last hour in a file in {@code dataDirectory}. */
  public SerialTransport(EventLoop loop, RadioSettings settings, Path dataDirectory)
      throws IOException {
    this.loop = loop;
    this.settings = settings;
    this.dataDirectory = dataDirectory;
    long nowMillis = loop.getClock().getMonotonicMillis();
    Path file = dataDirectory.resolve(LEDGER_NAME);
    byte[] savedState = Files.exists(file) ? PrivateFiles.readIfIntact(file) : null;
    AirtimeLedger.Saver saver = state -> PrivateFiles.replaceFile(file, state);
    int limitMillis = settings.getAirtimeLimitMillis();
    ledger = new AirtimeLedger(limitMillis, savedState, saver, HostClock.readBootId(), nowMillis);
    if (ledger.wasDamaged()) {
      loop.getLog()
          .logWarning(file + " is damaged, so the radio waits an hour before it transmits");
    }
    channel = new RadioChannel(settings.modulation(), ledger, new SecureRandomSource(), nowMillis);
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    EncounterSource source = EncounterSource.of(node);
    long modemDeadlineMillis = pollModem(source, nowMillis);
    channel.handleTimeouts(nowMillis);
    byte[] frame = isModemReady() ? channel.pollFrame(source, nowMillis) : null;
    if (frame != null) {
      transmitFrame(frame, nowMillis);
      return nowMillis;
    }
    return Math.min(modemDeadlineMillis, channel.getDeadlineMillis(isModemReady(), nowMillis));
  }

  @Override
  public Map<String, Long> getGauges() {
    long nowMillis = loop.getClock().getMonotonicMillis();
    return Map.of(
        "radio_connected",
        connected ? 1L : 0L,
        "radio_connections",
        connectionCount,
        "radio_encounters",
        (long) channel.getLinkCount(),
        "radio_frames_sent",
        transmittedFrameCount,
        "radio_frames_heard",
        receivedFrameCount,
        "radio_airtime_used_millis",
        ledger.getUsedMillis(nowMillis),
        "radio_airtime_limit_millis",
        (long) ledger.getLimitMillis(),
        "radio_next_transmit_millis",
        channel.getTransmitMillis(nowMillis) - nowMillis);
  }

  @Override
  public void close() throws IOException {
    closeConnection();
    if (previousConnection != null) {
      previousConnection.awaitClosed();
    }
    channel.close();
    ledger.saveExactState(loop.getClock().getMonotonicMillis());
  }

  /** Passes on received data frames, and returns the time of the next call at the latest. */
  private long pollModem(EncounterSource source, long nowMillis) {
    if (connection == null) {
      if (nowMillis < retryMillis) {
        return retryMillis;
      }
      if (previousConnection != null && previousConnection.isReading()) {
        return nowMillis + FIRST_RETRY_MILLIS;
      }
      connection =
          new SerialConnection(settings.device(), settings.baudRate(), dataDirectory, loop::wakeUp);
    }
    try {
      return connection.checkOpen() ? pollSession(connection, source, nowMillis) : Long.MAX_VALUE;
    } catch (IOException e) {
      handleFailure(e, nowMillis);
      return retryMillis;
    }
  }

  private long pollSession(SerialConnection open, EncounterSource source, long nowMillis)
      throws IOException {
    if (session == null) {
      boolean rnode = settings.protocol() == RadioSettings.Protocol.RNODE;
      session = rnode ? new RnodeSession(settings, nowMillis) : new KissSession(settings);
    }
    for (SerialConnection.Frame frame = open.pollFrame(); frame != null; frame = open.pollFrame()) {
      if (frame.type() == KissCodec.DATA) {
        receivedFrameCount++;
        channel.handleFrame(source, frame.payload(), nowMillis);
      } else {
        session.handleCommand(frame.type(), frame.payload(), nowMillis);
      }
    }
    if (session.isConfigured() && !connected) {
      connected = true;
      retryIntervalMillis = FIRST_RETRY_MILLIS;
      if (connectionCount++ == 0) {
        loop.getLog().logInfo("radio connected on " + settings.device());
      }
    }
    return session.poll(open, nowMillis);
  }

  private boolean isModemReady() {
    return connection != null && session != null && session.isReady() && connection.isDrained();
  }

  /** The link repairs the loss of the frame if the modem fails. */
  private void transmitFrame(byte[] frame, long nowMillis) {
    transmittedFrameCount++;
    try {
      requireNonNull(session).transmitFrame(requireNonNull(connection), frame, nowMillis);
    } catch (IOException e) {
      handleFailure(e, nowMillis);
    }
  }

  private void handleFailure(IOException failure, long nowMillis) {
    loop.getLog()
        .logWarning("radio " + settings.device() + ": " + failure.getMessage() + "; retrying");
    closeConnection();
    retryMillis = nowMillis + retryIntervalMillis;
    retryIntervalMillis = Math.min(2 * retryIntervalMillis, MAX_RETRY_MILLIS);
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close(session == null ? new byte[0] : session.encodeShutdown());
      previousConnection = connection;
    }
    connection = null;
    session = null;
    connected = false;
  }
}
