package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextTrainer;
import org.junit.jupiter.api.Test;

/** The operator's text tables, in the network file and on a channel. */
class TextTableTest extends EndpointPairFixture {
  private static final String TEXT = IncompressibleText.createString(200);
  private static final byte[] TABLE = trainTable(TEXT);
  private static final int MAX_COMPRESSED_BYTES = 100;

  private final NetworkFile updated = startUpdate(NETWORK).addTextTable(TABLE).build();

  @Test
  void tableOfTheFirstFileIsUsedFromTheFirstMessage() {
    NetworkFile network = TestEndpoint.createNetworkBuilder().addTextTable(TABLE).build();
    alice.installNetwork(startUpdate(network).build());
    bob.installNetwork(network);
    importChannel();

    assertThat(deliverText()).isLessThan(MAX_COMPRESSED_BYTES);
  }

  @Test
  void laterTableIsUsedOnceTheRecipientHasStatedIt() {
    importChannel();
    alice.installNetwork(updated);
    assertThat(deliverText()).isGreaterThan(TEXT.length());
    assertThat(deliverText()).isGreaterThan(TEXT.length());

    bob.installNetwork(updated);
    assertThat(deliverText()).isGreaterThan(TEXT.length());
    alice.restart();
    assertThat(deliverText()).isLessThan(MAX_COMPRESSED_BYTES);
  }

  @Test
  void envelopeWaitsForItsTable() {
    List<byte[]> envelopes = sendToRecipientWithAnotherTable();

    assertThat(bob.fetch(envelopes)).isZero();
    assertThat(bob.vaccines).isEmpty();
    bob.installNetwork(updated);
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly(TEXT);
  }

  @Test
  void resendReachesARecipientThatHasLostTheTable() {
    bob.fetch(sendToRecipientWithAnotherTable());
    exchangeEnvelopes(60);

    assertThat(bob.receiveTexts()).containsExactly(TEXT);
  }

  @Test
  void updatesAndMergesKeepEveryTableAndRelayEditionsHaveNone() {
    NetworkFile fork = startUpdate(NETWORK).addTextTable(trainTable("other")).build();
    NetworkFile merged =
        startUpdate(updated).setMergedFile(fork, List.of()).addTextTable(TABLE).build();
    NetworkFile later = startUpdate(merged).setMergedFile(updated, List.of()).build();

    assertThat(later.getTextCodec().getNetworkTables())
        .extracting(NetworkTable::getEncoded)
        .containsExactly(TABLE, trainTable("other"));
    assertThat(later.getRelayEdition(0).getTextCodec().getNetworkTables()).isEmpty();
    assertThat(updated.getRelayEdition(0)).isSameAs(NETWORK.getRelayEdition(0));
  }

  @Test
  void damagedTableAndANinthAreRefused() {
    NetworkBuilder builder = startUpdate(NETWORK);
    assertThatThrownBy(() -> builder.addTextTable(Arrays.copyOf(TABLE, TABLE.length - 1)))
        .isInstanceOf(MalformedDataException.class);
    for (int count = 0; count < 8; count++) {
      builder.addTextTable(trainTable("text " + count));
    }
    assertThatThrownBy(() -> builder.addTextTable(TABLE)).isInstanceOf(RefusedException.class);
  }

  /** Bob states the table, then gets the file of another copy of the operator's directory. */
  private List<byte[]> sendToRecipientWithAnotherTable() {
    importChannel();
    alice.installNetwork(updated);
    bob.installNetwork(updated);
    deliverText();
    bob.vaccines.clear();
    bob.installNetwork(startUpdate(NETWORK).addTextTable(trainTable("other")).build());
    alice.send("bob", TEXT);
    return alice.takeEnvelopes();
  }

  /** Returns the length of the envelope, after its receipt has arrived. */
  private int deliverText() {
    alice.send("bob", TEXT);
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(envelopes);
    assertThat(bob.receiveTexts()).containsExactly(TEXT);
    exchangeEnvelopes(RECEIPT_HOURS);
    return envelopes.get(0).length;
  }

  private static NetworkBuilder startUpdate(NetworkFile previous) {
    return NetworkBuilder.startUpdate(NetworkFixtures.SIGNING_KEY, previous);
  }

  private static byte[] trainTable(String text) {
    return TextTrainer.trainTable(List.of(text.getBytes(UTF_8), text.getBytes(UTF_8)), 2000);
  }
}
