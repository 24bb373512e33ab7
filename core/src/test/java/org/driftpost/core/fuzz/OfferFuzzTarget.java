package org.driftpost.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.CompactCopies;
import org.driftpost.core.encounter.wire.HintLevels;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.MalformedDataException;

/**
 * The body of a compact offer, answer, or record of hints or copies that decodes must survive
 * another encoding.
 */
final class OfferFuzzTarget implements FuzzTarget {
  private static final OfferFormat FORMAT = OfferFormat.COMPACT;
  private static final int ENTRY_COUNT = 100;

  /** Its entries are in the order of its record. */
  private final Offer.Encoded answeredOffer =
      FORMAT.encodeOffer(
          new Offer(IntStream.range(0, ENTRY_COUNT).toArray(), new byte[ENTRY_COUNT]));

  @Override
  public List<byte[]> createSeeds() {
    Random random = new Random(1);
    byte[] codes = new byte[ENTRY_COUNT];
    for (int i = 0; i < codes.length; i++) {
      codes[i] = (byte) random.nextInt(4);
    }
    Offer offer = new Offer(random.ints(ENTRY_COUNT, 0, 1 << FORMAT.valueBits).toArray(), codes);
    return List.of(
        getBody(FORMAT.encodeOffer(offer).record()),
        getBody(FORMAT.encodeAnswers(codes)),
        getBody(CompactCopies.encode(createCopies(random))));
  }

  private static byte[] createCopies(Random random) {
    ByteBuffer record = ByteBuffer.allocate(Link.MAX_RECORD_BYTES).put(RecordKind.COPIES);
    for (int i = 0; i < 20; i++) {
      record.put((byte) random.nextInt(20)).put((byte) random.nextInt());
      record.put(Envelope.create(i % 3, random.nextLong(), 1_800_000_000L + 3600L * i, i % 5));
    }
    return Arrays.copyOf(record.array(), record.position());
  }

  @Override
  public void runInput(byte[] input) {
    runDecoder(() -> checkCopies(CompactCopies.decode(ByteBuffer.wrap(input))));
    runDecoder(() -> checkOffer(FORMAT.decodeOffer(ByteBuffer.wrap(input))));
    runDecoder(() -> checkAnswers(FORMAT.decodeAnswers(answeredOffer, ByteBuffer.wrap(input))));
    runDecoder(
        () -> checkLevels(HintLevels.decode(ByteBuffer.wrap(input)).expandOffered(ENTRY_COUNT)));
    runDecoder(
        () ->
            checkLevels(
                HintLevels.decode(ByteBuffer.wrap(input))
                    .expandAnswered(answeredOffer, entry -> 0)));
  }

  private void checkLevels(byte[] levels) {
    byte[] record = HintLevels.encodeAnswered(levels, entry -> -entry);
    HintLevels decoded =
        record == null ? HintLevels.NONE : HintLevels.decode(ByteBuffer.wrap(getBody(record)));
    assertThat(decoded.expandAnswered(answeredOffer, entry -> -entry)).isEqualTo(levels);
  }

  private static void checkOffer(Offer offer) {
    Offer.Encoded encoded = FORMAT.encodeOffer(offer);
    Offer decoded = FORMAT.decodeOffer(ByteBuffer.wrap(getBody(encoded.record())));
    assertThat(decoded.values()).isEqualTo(offer.values());
    for (int i = 0; i < offer.shares().length; i++) {
      assertThat(decoded.shares()[i]).isEqualTo(offer.shares()[encoded.order()[i]]);
    }
  }

  private static void checkCopies(Batch batch) {
    assertThat(Batch.decodeCopies(ByteBuffer.wrap(batch.buffer())).offsets())
        .isEqualTo(batch.offsets());
    byte[] record =
        CompactCopies.encode(RecordKind.createRecord(RecordKind.COPIES, batch.buffer()));
    if (record[0] == RecordKind.COMPACT_COPIES) {
      assertThat(CompactCopies.decode(ByteBuffer.wrap(getBody(record))).buffer())
          .isEqualTo(batch.buffer());
    }
  }

  private void checkAnswers(byte[] answers) {
    ByteBuffer body = ByteBuffer.wrap(getBody(FORMAT.encodeAnswers(answers)));
    assertThat(FORMAT.decodeAnswers(answeredOffer, body)).isEqualTo(answers);
  }

  private static void runDecoder(Runnable check) {
    try {
      check.run();
    } catch (MalformedDataException | BufferUnderflowException expected) {
      // The only failures allowed; an encounter treats the second as the first.
    }
  }

  private static byte[] getBody(byte[] record) {
    return Arrays.copyOfRange(record, 1, record.length);
  }
}
