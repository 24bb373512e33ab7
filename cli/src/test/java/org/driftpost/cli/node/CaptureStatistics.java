package org.driftpost.cli.node;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches captures, given in the order of time, for anything that identifies their sender. */
final class CaptureStatistics {
  /** Two samples of 16 from one distribution exceed this about once in 100,000 comparisons. */
  private static final double MAX_Z_SCORE = 4.1;

  private CaptureStatistics() {}

  /** Returns the most captures that have one string of {@code length} bytes in common. */
  static long countMaxRecurrences(List<Capture> captures, int length) {
    return Collections.max(
        captures.stream()
            .flatMap(capture -> capture.collectSubstrings(length).stream())
            .collect(groupingBy(identity(), counting()))
            .values());
  }

  /** Returns the recurrences that some string of random captures reaches with probability 10^-5. */
  static long computeRecurrenceLimit(List<Capture> captures, int length) {
    double stringCount = Math.pow(256, length);
    // By count: the probability that exactly so many captures have a given string.
    double[] probabilities = new double[captures.size() + 1];
    probabilities[0] = 1;
    for (Capture capture : captures) {
      double share = capture.collectSubstrings(length).size() / stringCount;
      for (int count = captures.size(); count >= 0; count--) {
        probabilities[count] =
            probabilities[count] * (1 - share)
                + (count == 0 ? 0 : probabilities[count - 1] * share);
      }
    }
    int limit = probabilities.length;
    for (double tail = probabilities[limit - 1];
        tail * stringCount < 1e-5;
        tail += probabilities[limit - 1]) {
      limit--;
    }
    return limit;
  }

  /** Returns, by name, each byte that all captures have, counted from either end of a datagram. */
  static Map<String, ToIntFunction<Capture>> listCommonBytes(List<Capture> captures) {
    Map<String, ToIntFunction<Capture>> fields = new LinkedHashMap<>();
    for (int i = 0; i < findMinimum(captures, capture -> capture.datagrams().size()); i++) {
      int index = i;
      int length = findMinimum(captures, capture -> capture.datagrams().get(index).length);
      IntStream.range(-length, length)
          .forEach(
              offset ->
                  fields.put(
                      "byte " + offset + " of datagram " + index,
                      capture -> capture.getByte(index, offset)));
    }
    return fields;
  }

  /**
   * Returns whether a field mostly repeats its steps, or only takes small ones, as a constant or a
   * counter does. For 16 random bytes, the probability is about 10^-9.
   */
  static boolean isConstantOrCounter(
      List<Capture> captures, ToIntFunction<Capture> field, int modulus) {
    int[] values = captures.stream().mapToInt(field).toArray();
    int[] steps =
        IntStream.range(1, values.length)
            .map(i -> Math.floorMod(values[i] - values[i - 1], modulus))
            .toArray();
    return IntStream.of(steps).distinct().count() <= steps.length / 2
        || IntStream.of(steps).allMatch(step -> Math.min(step, modulus - step) < modulus / 8);
  }

  /** Returns a mask of the field's bits that have one value in all captures. */
  static int findConstantBits(List<Capture> captures, ToIntFunction<Capture> field) {
    int first = field.applyAsInt(captures.get(0));
    return ~captures.stream().mapToInt(field).reduce(0, (bits, value) -> bits | (value ^ first))
        & 0xff;
  }

  /** Returns the names of the length features that separate the two groups. */
  static List<String> findSeparatingLengths(List<Capture> left, List<Capture> right) {
    Map<String, ToIntFunction<Capture>> features = new LinkedHashMap<>();
    features.put("total bytes", capture -> capture.streamLengths().sum());
    features.put("datagram count", capture -> capture.datagrams().size());
    features.put("longest datagram", capture -> capture.streamLengths().max().orElseThrow());
    // One byte more in one frame is lost in the variance of a total.
    Stream.concat(left.stream(), right.stream())
        .flatMapToInt(Capture::streamLengths)
        .forEach(
            length ->
                features.put(
                    "datagrams of " + length + " bytes",
                    capture -> (int) capture.streamLengths().filter(n -> n == length).count()));
    features.values().removeIf(feature -> computeZScore(left, right, feature) < MAX_Z_SCORE);
    return List.copyOf(features.keySet());
  }

  /** Returns the absolute z score of the Mann-Whitney U test, which ties only lower. */
  private static double computeZScore(
      List<Capture> left, List<Capture> right, ToIntFunction<Capture> feature) {
    int difference = 0;
    for (Capture first : left) {
      for (Capture second : right) {
        difference += Integer.signum(feature.applyAsInt(first) - feature.applyAsInt(second));
      }
    }
    double variance = left.size() * right.size() * (left.size() + right.size() + 1.0) / 12;
    return Math.abs(difference / 2.0) / Math.sqrt(variance);
  }

  private static int findMinimum(List<Capture> captures, ToIntFunction<Capture> feature) {
    return captures.stream().mapToInt(feature).min().orElseThrow();
  }
}
