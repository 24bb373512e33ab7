package org.driftpost.core.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createRandomSites;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.junit.jupiter.api.Test;

class NetworkFileTest {
  private final NetworkFile file = createBuilder(createRandomSites(5, 10_000, 1)).build();

  @Test
  void equalInputGivesTheSameInstance() {
    assertThat(createBuilder(createRandomSites(5, 10_000, 1)).build()).isSameAs(file);
    assertThat(NetworkFile.decode(file.encode())).isSameAs(file);
  }

  @Test
  void everyAlteredOrTruncatedFileIsRefused() {
    for (int i = 0; i < file.encode().length; i++) {
      byte[] altered = file.encode();
      altered[i] ^= 1;
      byte[] truncated = Arrays.copyOf(file.encode(), i);
      assertThatThrownBy(() -> NetworkFile.decode(altered))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> NetworkFile.decode(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void fileTakesUnder60BytesPerZoneOfOneRelay() {
    assertThat(createBuilder(createRandomSites(300, 200_000, 1)).build().encode())
        .hasSizeLessThan(300 * 60);
  }

  @Test
  void unknownSectionsAndSettingsAreIgnored() {
    NetworkContent content = createBuilder(List.of()).build().getContent();
    NetworkContent extended =
        new NetworkContent(
            content.keys(),
            content.design(),
            content.projection(),
            content.zoneMap(),
            new TreeMap<>(Map.of("later_setting", 7.0, "initial_copies", 8.0)),
            content.revokedCertificates(),
            content.keySchedule(),
            content.editions(),
            false);
    byte[] signed = NetworkFile.signContent(SIGNING_KEY, 1, extended).encode();
    FieldWriter writer =
        new FieldWriter()
            .writeBytes(Arrays.copyOf(signed, signed.length - Ed25519.SIGNATURE_BYTES))
            .writeUnsigned(99)
            .writeLengthPrefixed(new byte[5]);
    writer.writeBytes(SignaturePurpose.NETWORK_FILE.sign(SIGNING_KEY, writer.toByteArray()));

    assertThat(NetworkFile.decode(writer.toByteArray()).getInt(Setting.INITIAL_COPIES))
        .isEqualTo(8);
  }

  @Test
  void adHocNetworkHasOneZoneNoDelayAndNoUpdates() {
    NetworkFile adHoc = NetworkFile.decode(NetworkFile.getAdHoc().encode());
    assertThat(adHoc.isAdHoc()).isTrue();
    assertThat(file.isAdHoc()).isFalse();
    assertThat(adHoc.getDesign()).isEqualTo(Design.ZONED);
    assertThat(adHoc.get(Setting.PRIVACY_DELAY_SECONDS)).isZero();
    assertThat(adHoc.getZoneMap().getZoneCount()).isEqualTo(1);
    byte[] publicSigningKey = adHoc.getNetworkKeys(0).get(0);
    assertThat(adHoc.isSupersededBy(NetworkBuilder.startUpdate(publicSigningKey, adHoc).build()))
        .isFalse();
  }

  @Test
  void settingErrorsNameTheRangeOrTheAlternatives() {
    assertThat(Setting.parse("Initial-Copies")).isEqualTo(Setting.INITIAL_COPIES);
    assertThatThrownBy(() -> Setting.parse("copies")).hasMessageContaining("initial_copies");
    assertThatThrownBy(() -> Setting.INITIAL_COPIES.checkValue(300))
        .hasMessage("initial_copies must be between 1 and 255, but is 300");
  }

  @Test
  void projectionKeepsDistancesAcrossTheAntimeridian() {
    Projection projection = Projection.centerOn(-60, 179.9);
    Position east = projection.toPosition(-60, -179.9);
    assertThat(east.xMetres()).isCloseTo(11_120, within(2));
    assertThat(projection.toPosition(-59, 179.9)).isEqualTo(new Position(0, 111_195));
  }
}
