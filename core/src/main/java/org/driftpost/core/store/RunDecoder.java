package org.driftpost.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Corrects one or two runs of bad bytes from the syndromes: the XOR, by column, of the bad bytes
 * and the true ones. The entries' checksums show only the regions that contain the runs, so it
 * tries each window, and then each pair of windows, that is a sector wider than a run.
 */
final class RunDecoder {
  /** The {@code bytes} at {@code offset} of a segment, between two valid entries. */
  record Region(Segment segment, int offset, byte[] bytes) {}

  /** The indexes of the {@link #regions} joined, from {@code start} to before {@code end}. */
  private record Window(int start, int end) {}

  private static final int MIN_STEP_BYTES = 32;

  private final int runBytes;
  private final List<Region> regions;
  private final List<ParityColumns> syndromes;
  private final List<Window> windows = new ArrayList<>();

  /** For each syndrome, the column of each index. */
  private final int[][] columnsByIndex;

  /** Where each region starts among the indexes, and where the last one ends. */
  private final int[] regionStarts;

  RunDecoder(List<Region> regions, List<ParityColumns> syndromes, int windowBytes) {
    runBytes = windowBytes - SpaceBudget.SECTOR_BYTES;
    this.regions = regions;
    this.syndromes = syndromes;
    regionStarts = new int[regions.size() + 1];
    for (int i = 0; i < regions.size(); i++) {
      regionStarts[i + 1] = regionStarts[i] + regions.get(i).bytes.length;
    }
    columnsByIndex = new int[syndromes.size()][regionStarts[regions.size()]];
    for (int i = 0; i < regions.size(); i++) {
      Region region = regions.get(i);
      for (int s = 0; s < syndromes.size(); s++) {
        for (int j = 0; j < region.bytes.length; j++) {
          columnsByIndex[s][regionStarts[i] + j] =
              syndromes.get(s).getColumn(region.segment, region.offset + j);
        }
      }
      for (int start = 0, end = 0; end < region.bytes.length; start += SpaceBudget.SECTOR_BYTES) {
        end = Math.min(region.bytes.length, start + windowBytes);
        windows.add(createWindow(i, start, windowBytes));
      }
    }
  }

  /** A run can spare an entry, whose bytes it happens to equal, so a window spans regions. */
  private Window createWindow(int regionIndex, int start, int windowBytes) {
    Region first = regions.get(regionIndex);
    int endOffset = first.offset + start + windowBytes;
    int end = 0;
    for (int i = regionIndex; i < regions.size(); i++) {
      Region region = regions.get(i);
      if (region.segment == first.segment && region.offset < endOffset) {
        end = regionStarts[i] + Math.min(region.bytes.length, endOffset - region.offset);
      }
    }
    return new Window(regionStarts[regionIndex] + start, end);
  }

  /** Returns whether it has corrected the regions, so that all their entries are valid. */
  boolean tryCorrect() {
    for (int distance = 0; distance < windows.size(); distance++) {
      for (int i = 0; i + distance < windows.size(); i++) {
        Window first = windows.get(i);
        Window second = windows.get(i + distance);
        if (touchesEachRegion(first, second) && tryWindows(first, second)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean touchesEachRegion(Window first, Window second) {
    for (int i = 0; i < regions.size(); i++) {
      if (!touchesRegion(first, i) && !touchesRegion(second, i)) {
        return false;
      }
    }
    return true;
  }

  private boolean touchesRegion(Window window, int regionIndex) {
    return window.start < regionStarts[regionIndex + 1] && window.end > regionStarts[regionIndex];
  }

  private boolean tryWindows(Window first, Window second) {
    if (second.start < first.start) {
      return tryWindows(second, first);
    }
    int secondStart = Math.max(first.end, second.start);
    int firstCount = first.end - first.start;
    int[] indexes = new int[firstCount + Math.max(0, second.end - secondStart)];
    Arrays.setAll(indexes, i -> i < firstCount ? first.start + i : secondStart + i - firstCount);
    byte[] errors = new byte[indexes.length];
    byte[][] residues = syndromes.stream().map(each -> each.bytes.clone()).toArray(byte[][]::new);
    if (!trySolve(indexes, errors, residues)) {
      return syndromes.size() > 1 && tryNarrowerWindows(first, second);
    } else if (!Arrays.stream(residues)
        .allMatch(each -> Arrays.equals(each, new byte[each.length]))) {
      return false;
    }
    applyErrors(indexes, errors);
    if (regions.stream().allMatch(EntryScanner::isValid)) {
      return true;
    }
    applyErrors(indexes, errors);
    return false;
  }

  /** Two whole windows can share all columns of some bytes, which their excess width causes. */
  private boolean tryNarrowerWindows(Window first, Window second) {
    for (Window narrowFirst : splitWindow(first)) {
      for (Window narrowSecond : splitWindow(second)) {
        if (!(narrowFirst.equals(first) && narrowSecond.equals(second))
            && tryWindows(narrowFirst, narrowSecond)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns windows with half the excess, one of which contains any run that this one does. */
  private List<Window> splitWindow(Window window) {
    int stepBytes = (window.end - window.start - runBytes) / 2;
    return stepBytes < MIN_STEP_BYTES
        ? List.of(window)
        : List.of(
            new Window(window.start, window.end - stepBytes),
            new Window(window.start + stepBytes, window.end));
  }

  /**
   * A column with one unknown byte gives its error, which may leave one in another column. Moves
   * them from the {@code residues} to the {@code errors}, and returns whether that finds all.
   */
  private boolean trySolve(int[] indexes, byte[] errors, byte[][] residues) {
    int count = syndromes.size();
    int[][] unknownCounts = new int[count][];
    // The XOR of a column's unknowns is the last one.
    int[][] unknownSums = new int[count][];
    for (int s = 0; s < count; s++) {
      unknownCounts[s] = new int[residues[s].length];
      unknownSums[s] = new int[residues[s].length];
      for (int i = 0; i < indexes.length; i++) {
        unknownCounts[s][columnsByIndex[s][indexes[i]]]++;
        unknownSums[s][columnsByIndex[s][indexes[i]]] ^= i;
      }
    }
    int solvedCount = 0;
    for (int first = 0; first < count; first++) {
      for (int firstColumn = 0; firstColumn < residues[first].length; firstColumn++) {
        // With two syndromes, the bytes that each reveal the next form a path.
        for (int s = first, column = firstColumn; unknownCounts[s][column] == 1; solvedCount++) {
          int i = unknownSums[s][column];
          errors[i] = residues[s][column];
          for (int each = 0; each < count; each++) {
            int eachColumn = columnsByIndex[each][indexes[i]];
            residues[each][eachColumn] ^= errors[i];
            unknownCounts[each][eachColumn]--;
            unknownSums[each][eachColumn] ^= i;
          }
          s = (s + 1) % count;
          column = columnsByIndex[s][indexes[i]];
        }
      }
    }
    return solvedCount == indexes.length;
  }

  private void applyErrors(int[] indexes, byte[] errors) {
    int region = 0;
    for (int i = 0; i < indexes.length; i++) {
      while (indexes[i] >= regionStarts[region + 1]) {
        region++;
      }
      regions.get(region).bytes[indexes[i] - regionStarts[region]] ^= errors[i];
    }
  }
}
