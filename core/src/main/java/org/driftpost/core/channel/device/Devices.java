package org.driftpost.core.channel.device;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** The devices that this node knows. Every change only stages; the caller has reserved space. */
public record Devices(
    Channels channels,
    Identity identity,
    RandomSource random,
    ZoneResolver zones,
    Handshaker handshaker) {
  private static final int MIN_SECRET_BYTES = 16;

  public @Nullable Device find(long deviceId) {
    return channels.find(deviceId) instanceof Device device ? device : null;
  }

  public @Nullable Device find(byte[] key) {
    return find(Device.computeId(key));
  }

  public List<Device> list() {
    return channels.list(Device.class);
  }

  /**
   * Returns the device with {@code key}. It takes {@code zone} as its home unless it has keys, by
   * which it states its zones itself. It is connected only once something needs its keys.
   */
  public Device getOrCreate(byte[] key, int zone) {
    return getOrCreate(key, zone, () -> SendStream.create(random));
  }

  Device getOrCreate(byte[] key, int zone, Supplier<SendStream> newStream) {
    Device known = find(key);
    Device device = known != null ? known : new Device(key, false, newStream.get());
    boolean hasMoved = !device.hasKeys() && device.getZones().setPeerZones(Zones.pack(zone, -1));
    if (known == null || hasMoved) {
      channels.save(device);
      channels.markStatus(device);
    }
    return device;
  }

  /**
   * Returns the device with which {@code secret} was agreed elsewhere, at {@code agreedSeconds}.
   */
  public Device importDevice(byte[] secret, boolean isInitiator, int zone, long agreedSeconds) {
    if (secret.length < MIN_SECRET_BYTES) {
      throw new RefusedException(
          "secret has " + secret.length + " bytes, expected at least " + MIN_SECRET_BYTES);
    }
    if (zone < 0 || zone >= Zones.NONE) {
      throw new RefusedException("peerZone " + zone + " is not a zone");
    }
    byte[] rootKey = HandshakeKeys.deriveRootKey(secret);
    byte[] key = HandshakeKeys.deriveImportedDeviceKey(rootKey, !isInitiator);
    Device known = find(key);
    Device device =
        known != null
            ? known
            : new Device(
                key, true, new SendStream(HandshakeKeys.deriveStream(rootKey, isInitiator), 0, 0));
    if (!device.hasKeys()) {
      device.getZones().startWithZones(zones.getOwnZones());
      device.getZones().setPeerZones(Zones.pack(zone, -1));
      handshaker.importSecret(device, secret, isInitiator, Epochs.getEpoch(agreedSeconds) - 1);
      channels.save(device);
    }
    return device;
  }

  /** Stages a change of its received ranges . */
  public void save(Device device) {
    channels.save(device);
  }

  /** Stages that a number of the device's stream is taken, without rewriting its record. */
  public void saveStream(Device device) {
    channels.saveSequence(device);
  }

  /** Stages that the device has no keys. The daily erasure removes them from the disk. */
  public void eraseKeys(Device device) {
    device.hasErasedKeys |= device.hasKeys();
    device.forgetSession();
    // Another contact may get the device, and nothing then voids this one's cancelled numbers.
    device.getSendStream().restart(random);
    identity.requestErasure();
    channels.markRekeyed(device);
    channels.save(device);
  }

  public void setPaused(Device device, boolean isPaused) {
    if (device.isPaused != isPaused) {
      device.isPaused = isPaused;
      channels.markRekeyed(device);
    }
  }

  /**
   * Makes the next or the pending handshake go to the zones around the device's home at once,
   * because either end may have left the zone that a fact names.
   */
  public void requestSearch(Device device) {
    if (!device.isConnected()) {
      device.getZones().markPeerOutdated();
      channels.save(device);
      channels.schedule(device, 0);
    }
  }

  /** Removes each device without keys or invitations that nothing else names. It may commit. */
  public void removeUnused(LongPredicate isNamed) {
    List<Device> unused = new ArrayList<>();
    for (Device device : list()) {
      if (device.getSession().receiveChains.isEmpty()
          && device.invitations.isEmpty()
          && device.getCardChange() == null
          && !isNamed.test(device.getId())) {
        unused.add(device);
        identity.requestErasure();
      }
    }
    channels.removeInParts(unused);
  }

  /** As for a device, which need not be known. */
  public String formatSafetyNumber(byte[] key) {
    return formatSafetyNumber(new Device(key, false, new SendStream(0, 0, 0)));
  }

  /** Returns 30 digits that are equal on both sides. */
  public String formatSafetyNumber(Device device) {
    return StaticKeys.formatSafetyNumber(device, identity);
  }
}
