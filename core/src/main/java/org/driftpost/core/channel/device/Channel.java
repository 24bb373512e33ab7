package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** Keys, zones and timers for one peer: a {@link Device}, a pending invitation, or a list. */
public abstract class Channel {
  /** The weights of one sample in the moving averages. */
  private static final int DELAY_AVERAGE_COUNT = 4;

  private static final float RATE_WEIGHT = 0.25f;

  private final long id;
  private Session session = new Session(this);
  private ZoneState zones = new ZoneState();

  /** The time of the first send since the peer was last heard, or 0. */
  private long unansweredSinceSeconds;

  /** The moving average of the one-way delay of the peer's envelopes; 0 if unknown. */
  private int delaySeconds;

  /** The moving average of the peer's envelopes per epoch. */
  private float envelopeRate = 1;

  // The remaining fields are not stored.
  int recordId = -1;

  /** The time of this node's latest packet to the peer, or 0. */
  private long lastSealedSeconds;

  /** When a scan of its items last found none that is overdue, or 0. */
  private long overdueScanSeconds;

  protected Channel(long id) {
    this.id = id;
  }

  public final long getId() {
    return id;
  }

  public final Session getSession() {
    return session;
  }

  public final ZoneState getZones() {
    return zones;
  }

  /** Returns the device at the other end, or null while it is unknown. */
  public abstract @Nullable Device findDevice();

  /** Returns the channel by which the sender of this one's envelopes knows this node's zones. */
  public Channel getSender() {
    return this;
  }

  protected abstract RecordType getRecordType();

  /** Writes the record's body, which includes {@link #encodeChannel}. */
  protected abstract void encode(ByteBuffer output);

  /** Takes over the session of {@code source}, which keeps none. */
  void takeSession(Channel source) {
    source.session.inheritHolderKeyChains(session);
    session = source.session;
    session.moveTo(this);
    zones = source.zones;
    unansweredSinceSeconds = source.unansweredSinceSeconds;
    source.session = new Session(source);
    source.zones = new ZoneState();
  }

  /** Drops all keys, apart from those that reach the peer's backups with an invitation. */
  void forgetSession() {
    Session earlier = session;
    session = new Session(this);
    session.inheritHolderKeyChains(earlier);
    zones.forgetSession();
    unansweredSinceSeconds = 0;
  }

  public long getUnansweredSinceSeconds() {
    return unansweredSinceSeconds;
  }

  /** Records a send, unless an earlier one is still unanswered. */
  public void markUnanswered(long nowSeconds) {
    if (unansweredSinceSeconds == 0 || unansweredSinceSeconds > nowSeconds) {
      unansweredSinceSeconds = nowSeconds;
    }
  }

  public boolean isUnansweredSince(long seconds) {
    return unansweredSinceSeconds != 0 && unansweredSinceSeconds <= seconds;
  }

  void markAnswered() {
    unansweredSinceSeconds = 0;
  }

  public long getLastSealedSeconds() {
    return lastSealedSeconds;
  }

  public void markSealed(long nowSeconds) {
    lastSealedSeconds = nowSeconds;
  }

  public long getOverdueScanSeconds() {
    return overdueScanSeconds;
  }

  public void setOverdueScanSeconds(long seconds) {
    overdueScanSeconds = seconds;
  }

  public int getDelaySeconds() {
    return delaySeconds;
  }

  public void addDelaySample(int seconds) {
    delaySeconds += (seconds - delaySeconds) / (delaySeconds == 0 ? 1 : DELAY_AVERAGE_COUNT);
  }

  public float getEnvelopeRate() {
    return envelopeRate;
  }

  public void addRateSample(int envelopeCount) {
    envelopeRate += RATE_WEIGHT * (envelopeCount - envelopeRate);
  }

  /** Makes each timer beyond {@code limitSeconds} due, because a clock that was ahead set it. */
  public void resetTimers(long nowSeconds, long limitSeconds) {
    zones.updateDueSeconds = resetBeyond(zones.updateDueSeconds, limitSeconds);
    zones.peerSeconds = resetBeyond(zones.peerSeconds, nowSeconds + Epochs.MAX_FUTURE_SECONDS);
    zones.settledSeconds = Math.min(zones.settledSeconds, limitSeconds);
    unansweredSinceSeconds = Math.min(unansweredSinceSeconds, nowSeconds);
    session.keyUpdateDueSeconds =
        resetBeyond(session.keyUpdateDueSeconds, limitSeconds + KeyUpdate.PERIOD_SECONDS);
    if (session.keyUpdate != null) {
      session.keyUpdate.repeatDueSeconds = 0;
    }
    // A repeat that is due within limitSeconds may still have been sealed under the wrong date.
    session.scheduleHandshakes(0);
  }

  static long resetBeyond(long seconds, long limitSeconds) {
    return seconds > limitSeconds && seconds != Epochs.NEVER ? 0 : seconds;
  }

  protected final void encodeChannel(ByteBuffer output) {
    session.encode(output);
    zones.encode(output);
    Fields.putVarints(output, unansweredSinceSeconds, delaySeconds);
    output.putFloat(envelopeRate);
  }

  /** Reads what {@link #encodeChannel} has written into a new channel. */
  protected final void decodeChannel(ByteBuffer input) {
    session.decode(input);
    zones.decode(input);
    unansweredSinceSeconds = Fields.getLongVarint(input);
    delaySeconds = Fields.getVarint(input);
    envelopeRate = input.getFloat();
  }
}
