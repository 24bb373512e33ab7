package org.driftpost.daemon.serial;

import java.io.IOException;
import java.util.function.Consumer;
import org.driftpost.host.loop.DaemonLog;
import org.jspecify.annotations.Nullable;

/** A modem that may be absent or unplugged: opens it, configures it, and starts over on failure. */
final class SerialModem {
  private static final long FIRST_RETRY_MILLIS = 250;
  private static final long MAX_RETRY_MILLIS = 4_000;

  private final RadioSettings settings;
  private final DaemonLog log;
  private final Runnable wakeUp;
  private @Nullable SerialConnection connection;
  private @Nullable SerialConnection previousConnection;
  private @Nullable ModemSession session;
  private long retryMillis = Long.MIN_VALUE;
  private long retryIntervalMillis = FIRST_RETRY_MILLIS;
  private long connectionCount;
  private boolean connected;

  SerialModem(RadioSettings settings, DaemonLog log, Runnable wakeUp) {
    this.settings = settings;
    this.log = log;
    this.wakeUp = wakeUp;
  }

  /** Passes on received data frames, and returns the time of the next call at the latest. */
  long poll(long nowMillis, Consumer<byte[]> receiver) {
    if (connection == null) {
      if (nowMillis < retryMillis) {
        return retryMillis;
      }
      if (previousConnection != null && previousConnection.isReading()) {
        return nowMillis + FIRST_RETRY_MILLIS;
      }
      connection = new SerialConnection(settings.device(), settings.baudRate(), wakeUp);
    }
    try {
      return connection.checkOpen() ? pollSession(connection, nowMillis, receiver) : Long.MAX_VALUE;
    } catch (IOException e) {
      handleFailure(e, nowMillis);
      return retryMillis;
    }
  }

  private long pollSession(SerialConnection open, long nowMillis, Consumer<byte[]> receiver)
      throws IOException {
    if (session == null) {
      boolean rnode = settings.protocol() == RadioSettings.Protocol.RNODE;
      session = rnode ? new RnodeSession(settings, nowMillis) : new KissSession(settings);
    }
    for (SerialConnection.Frame frame = open.pollFrame(); frame != null; frame = open.pollFrame()) {
      if (frame.type() == KissCodec.DATA) {
        receiver.accept(frame.payload());
      } else {
        session.handleCommand(frame.type(), frame.payload(), nowMillis);
      }
    }
    if (session.isConfigured() && !connected) {
      connected = true;
      retryIntervalMillis = FIRST_RETRY_MILLIS;
      if (connectionCount++ == 0) {
        log.logInfo("radio connected on " + settings.device());
      }
    }
    return session.poll(open, nowMillis);
  }

  boolean isConnected() {
    return connected;
  }

  long getConnectionCount() {
    return connectionCount;
  }

  boolean isReady() {
    return connection != null && session != null && session.isReady() && connection.isDrained();
  }

  /** Sends a frame. The link repairs its loss if the modem fails. */
  void transmitFrame(byte[] frame, long nowMillis) {
    try {
      if (connection != null && session != null) {
        session.transmitFrame(connection, frame, nowMillis);
      }
    } catch (IOException e) {
      handleFailure(e, nowMillis);
    }
  }

  void close() {
    closeConnection();
    if (previousConnection != null) {
      previousConnection.awaitClosed();
    }
  }

  private void handleFailure(IOException failure, long nowMillis) {
    log.logWarning("radio " + settings.device() + ": " + failure.getMessage() + "; retrying");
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
