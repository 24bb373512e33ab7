package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createRandomSites;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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
    Sections sections =
        Sections.decode(
            new FieldReader("copy", file.sections.encode(new FieldWriter()).toByteArray()));
    FieldWriter settings = new FieldWriter();
    for (String name : List.of("later_setting", "initial_copies")) {
      settings.writeLengthPrefixed(name.getBytes(UTF_8));
      settings.writeBytes(ByteBuffer.allocate(Double.BYTES).putDouble(8).array());
    }
    sections.put(Sections.SETTINGS, settings);
    sections.put(99, new FieldWriter().writeBytes(new byte[5]));

    byte[] signature = NetworkFile.signContent(SIGNING_KEY, 1, sections);
    NetworkFile later = NetworkFile.assemble(file.getSignerKey(), 1, sections, signature);
    assertThat(later.getInt(Setting.INITIAL_COPIES)).isEqualTo(8);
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

  @Test
  void updateKeepsUnknownSectionsAndItsEditionOnlyThoseForRelays() {
    NetworkFile first = createBuilder(createRandomSites(3, 50_000, 1)).build();
    NetworkFile future =
        changeSections(
            first,
            sections ->
                List.of(20, 33, 64)
                    .forEach(tag -> sections.put(tag, new FieldWriter().writeUnsigned(tag))));

    NetworkFile update = NetworkBuilder.startUpdate(SIGNING_KEY, future).build();

    for (int tag : List.of(20, 33, 64)) {
      assertThat(update.sections.open(tag).readRemaining()).containsExactly(tag);
      assertThat(update.getRelayEdition(0).sections.open(tag).hasRemaining()).isEqualTo(tag == 33);
    }
  }

  @Test
  void officeZoneOfAStoredFileMovesFromItsSettingToItsSection() {
    FieldWriter setting = new FieldWriter().writeLengthPrefixed("office_zone".getBytes(UTF_8));
    setting.writeBytes(ByteBuffer.allocate(Double.BYTES).putDouble(2).array());
    NetworkFile stored =
        changeSections(
            createBuilder(createRandomSites(3, 50_000, 1)).build(),
            sections -> sections.put(Sections.SETTINGS, setting));

    NetworkFile update = NetworkBuilder.startUpdate(SIGNING_KEY, stored).build();

    assertThat(stored.getOfficeZone()).isEqualTo(2);
    assertThat(update.getRelayEdition(0).getOfficeZone()).isEqualTo(2);
    assertThat(update.sections.open(Sections.SETTINGS).hasRemaining()).isFalse();
  }

  private static NetworkFile changeSections(NetworkFile file, Consumer<Sections> change) {
    byte[] encoded = file.sections.encode(new FieldWriter()).toByteArray();
    Sections sections = Sections.decode(new FieldReader("test", encoded));
    change.accept(sections);
    byte[] signature = NetworkFile.signContent(SIGNING_KEY, file.getSerialNumber(), sections);
    return NetworkFile.assemble(file.getSignerKey(), file.getSerialNumber(), sections, signature);
  }
}
