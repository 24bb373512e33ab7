package org.driftpost.core.fuzz;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;

import java.util.Base64;
import java.util.List;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;

/** Signs the input as a network file, since anyone can sign one with a key of their own. */
final class NetworkFuzzTarget implements FuzzTarget {
  private static final int CHECKSUM_BYTES = 8;
  private static final byte[] LABEL = "driftpost/network-file\0".getBytes(US_ASCII);

  private final NetworkFile network =
      NetworkFixtures.createBuilder(NetworkFixtures.createRandomSites(12, 50_000, 1)).build();

  @Override
  public List<byte[]> createSeeds() {
    byte[] update =
        NetworkBuilder.startUpdate(SIGNING_KEY, network)
            .addRelay(NetworkFixtures.createSite(0, 0, 200))
            .set(Setting.PRIVACY_DELAY_SECONDS, 60)
            .addKeyGeneration(1_800_000_000)
            .revokeCertificate(7)
            .build()
            .encode();
    RelayCredential credential =
        RelayCredential.issue(SIGNING_KEY, 1, new Position(5, 5), SIGNING_KEY);
    List<byte[]> seeds =
        List.of(
            removeSignature(network.encode()),
            removeSignature(update),
            credential.encode(),
            decodeCode(
                new KeyAuthority(SIGNING_KEY, network)
                    .issueVillageCode(new Position(5, 5))
                    .toText()));
    assertThat(appendSignature(seeds.get(1))).isEqualTo(update);
    return seeds;
  }

  @Override
  public void runInput(byte[] input) {
    List<Runnable> decoders =
        List.of(
            () -> queryNetwork(NetworkFile.decode(appendSignature(input))),
            () -> RelayCredential.decode(input).isValidIn(network),
            () -> EnrollmentCode.parse(encodeCode(input)).toText());
    for (Runnable decoder : decoders) {
      try {
        decoder.run();
      } catch (MalformedDataException expected) {
        // The only failure allowed.
      }
    }
  }

  private static void queryNetwork(NetworkFile file) {
    ZoneMap zones = file.getZoneMap();
    assertThat(file.getNetworkKeys(1_800_000_000)).isNotEmpty().allMatch(key -> key.length == 32);
    assertThat(zones.findZone(new Position(100, -100))).isBetween(0, zones.getZoneCount() - 1);
    for (int zone = 0; zone < zones.getZoneCount(); zone++) {
      assertThat(zones.isRetired(zones.resolveZone(zone))).isFalse();
      for (int neighbor : zones.getNeighbors(zone)) {
        assertThat(zones.getDailyTrips(zone, neighbor)).isNotNegative();
      }
    }
  }

  /** Returns the body of a code, without its checksum. */
  private static byte[] decodeCode(String text) {
    byte[] bytes = Base64.getUrlDecoder().decode(text.substring(EnrollmentCode.PREFIX.length()));
    return Arrays.copyOf(bytes, bytes.length - CHECKSUM_BYTES);
  }

  private static String encodeCode(byte[] body) {
    byte[] bytes = Arrays.concatenate(body, Arrays.copyOf(Sha256.hash(body), CHECKSUM_BYTES));
    return EnrollmentCode.PREFIX + Base64.getUrlEncoder().encodeToString(bytes);
  }

  private static byte[] appendSignature(byte[] content) {
    return Arrays.concatenate(
        content, Ed25519.sign(SIGNING_KEY, Arrays.concatenate(LABEL, content)));
  }

  private static byte[] removeSignature(byte[] file) {
    return Arrays.copyOf(file, file.length - Ed25519.SIGNATURE_BYTES);
  }
}
