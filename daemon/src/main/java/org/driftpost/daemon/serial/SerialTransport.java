package org.driftpost.daemon.serial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.driftpost.core.Node;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.Transport;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecureRandomSource;

/** Encounters through a KISS or RNode modem, which may be absent or unplugged at any time. */
public final class SerialTransport implements Transport {
  private static final String LEDGER_NAME = "radio-airtime";

  private final Clock clock;
  private final SerialModem modem;
  private final AirtimeLedger ledger;
  private final RadioChannel channel;
  private long transmittedFrameCount;
  private long receivedFrameCount;

  /** Keeps the airtime of the last hour in a file in {@code dataDirectory}. */
  public SerialTransport(EventLoop loop, RadioSettings settings, Path dataDirectory)
      throws IOException {
    clock = loop.getClock();
    Path file = dataDirectory.resolve(LEDGER_NAME);
    ledger =
        new AirtimeLedger(
            settings.getAirtimeLimitMillis(),
            Files.exists(file) ? Files.readAllBytes(file) : null,
            state -> PrivateFiles.replaceFile(file, state),
            clock.getMonotonicMillis());
    if (ledger.wasDamaged()) {
      loop.getLog()
          .logWarning(file + " is damaged, so the radio waits an hour before it transmits");
    }
    modem = new SerialModem(settings, loop.getLog(), loop::wakeUp);
    channel =
        new RadioChannel(
            settings.modulation(), ledger, new SecureRandomSource(), clock.getMonotonicMillis());
  }

  @Override
  public long poll(Node node, long nowMillis) throws IOException {
    EncounterSource source = EncounterSource.of(node);
    long modemDeadlineMillis =
        modem.poll(
            nowMillis,
            frame -> {
              receivedFrameCount++;
              channel.handleFrame(source, frame, nowMillis);
            });
    channel.handleTimeouts(nowMillis);
    byte[] frame = modem.isReady() ? channel.pollFrame(source, nowMillis) : null;
    if (frame != null) {
      transmittedFrameCount++;
      modem.transmitFrame(frame, nowMillis);
      return nowMillis;
    }
    return Math.min(modemDeadlineMillis, channel.getDeadlineMillis(modem.isReady(), nowMillis));
  }

  @Override
  public Map<String, Long> getGauges() {
    long nowMillis = clock.getMonotonicMillis();
    return Map.of(
        "radio_connected",
        modem.isConnected() ? 1L : 0L,
        "radio_connections",
        modem.getConnectionCount(),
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
    modem.close();
    channel.close();
    ledger.saveExactState(clock.getMonotonicMillis());
  }
}
