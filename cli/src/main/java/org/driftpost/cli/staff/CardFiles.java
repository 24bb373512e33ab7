package org.driftpost.cli.staff;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.driftpost.cli.CsvTables;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.operator.table.TableReader;

/**
 * A directory of cards. Its index lists every unused card with the page that has it, and is written
 * last. So each card is on one page, and a repeat adds only the pages of new and corrected cards.
 */
final class CardFiles {
  /** An unused card. */
  record Card(StaffEntry entry, String uri) {}

  static final String INDEX_NAME = "cards.csv";

  private static final Pattern UNSAFE_IN_FILE_NAME = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");
  private static final int MAX_FILE_STEM_BYTES = 100;

  private final Path directory;
  private final Map<String, String> pageNamesByUri;

  /** Creates the directory, so that an unwritable one stops a sync before it changes anything. */
  CardFiles(Path directory) throws IOException {
    this.directory = directory;
    if (!Files.isDirectory(directory)) {
      PrivateFiles.createDirectory(directory);
    }
    if (!Files.isWritable(directory)) {
      throw new AccessDeniedException(directory.toString());
    }
    pageNamesByUri = readPageNames(directory);
  }

  /**
   * What a sync has written.
   *
   * @param countsByPage how many cards each new page has
   * @param corrected the cards that an earlier page showed with another name, ID or village
   */
  record Result(Map<Path, Integer> countsByPage, List<Card> corrected) {}

  /** Writes the cards that no page shows as they now are, and blanks all others on older pages. */
  Result writeNewCards(String officeName, List<Card> cards) throws IOException {
    Map<String, List<Card>> cardsByPage = new HashMap<>();
    pageNamesByUri.values().forEach(pageName -> cardsByPage.put(pageName, new ArrayList<>()));
    cards.stream()
        .filter(card -> pageNamesByUri.containsKey(card.uri()))
        .forEach(
            card ->
                Objects.requireNonNull(cardsByPage.get(pageNamesByUri.get(card.uri()))).add(card));
    Set<Card> shown = new HashSet<>();
    for (Map.Entry<String, List<Card>> page : cardsByPage.entrySet()) {
      shown.addAll(prunePage(directory.resolve(page.getKey()), officeName, page.getValue()));
    }
    Map<String, List<Card>> newCardsByVillage = new TreeMap<>();
    List<Card> corrected = new ArrayList<>();
    for (Card card : cards) {
      if (!shown.contains(card)) {
        newCardsByVillage
            .computeIfAbsent(card.entry().village(), key -> new ArrayList<>())
            .add(card);
        if (pageNamesByUri.containsKey(card.uri())) {
          corrected.add(card);
        }
      }
    }
    Set<String> usedKeys = new HashSet<>();
    pageNamesByUri.values().forEach(name -> usedKeys.add(name.toLowerCase(Locale.ROOT)));
    Map<Path, Integer> countsByPage = new LinkedHashMap<>();
    for (Map.Entry<String, List<Card>> village : newCardsByVillage.entrySet()) {
      String pageName = selectPageName(village.getKey(), usedKeys);
      String html = CardPage.render(officeName, village.getKey(), village.getValue());
      PrivateFiles.replaceFile(directory.resolve(pageName), html.getBytes(UTF_8));
      village.getValue().forEach(card -> pageNamesByUri.put(card.uri(), pageName));
      countsByPage.put(directory.resolve(pageName), village.getValue().size());
    }
    writeIndex(cards);
    return new Result(countsByPage, corrected);
  }

  /** Leaves on the page only those of {@code cards} that it shows correctly, and returns them. */
  private static List<Card> prunePage(Path page, String officeName, List<Card> cards)
      throws IOException {
    Map<String, Card> cardsByLabel = new HashMap<>();
    cards.forEach(card -> cardsByLabel.put(CardPage.renderLabel(officeName, card), card));
    String html = new String(Files.readAllBytes(page), UTF_8);
    List<Card> shown = new ArrayList<>();
    StringBuilder pruned = new StringBuilder(html.length());
    for (String line : html.lines().toList()) {
      String label = CardPage.findLabel(line);
      Card card = label == null ? null : cardsByLabel.get(label);
      if (card != null) {
        shown.add(card);
      }
      pruned.append(label != null && card == null ? CardPage.BLANK_CARD : line).append('\n');
    }
    if (shown.isEmpty()) {
      Files.delete(page);
    } else if (!html.contentEquals(pruned)) {
      PrivateFiles.replaceFile(page, pruned.toString().getBytes(UTF_8));
    }
    return shown;
  }

  /** Omits the cards of a page that is missing, which are then written again. */
  private static Map<String, String> readPageNames(Path directory) throws IOException {
    Map<String, String> pageNamesByUri = new HashMap<>();
    Path index = directory.resolve(INDEX_NAME);
    if (!Files.exists(index)) {
      return pageNamesByUri;
    }
    Set<String> pageNames = new HashSet<>();
    try (DirectoryStream<Path> pages = Files.newDirectoryStream(directory, "cards-*.html")) {
      pages.forEach(page -> pageNames.add(page.getFileName().toString()));
    }
    try (TableReader reader = new TableReader(index, 2, "uri", "page")) {
      while (reader.advance()) {
        if (pageNames.contains(reader.getText(1))) {
          pageNamesByUri.put(reader.getText(0), reader.getText(1));
        }
      }
    }
    return pageNamesByUri;
  }

  /** Some file systems ignore letter case, and some locales cannot name a file in every script. */
  private static String selectPageName(String village, Set<String> usedKeys) {
    String stem = UNSAFE_IN_FILE_NAME.matcher(village).replaceAll("-");
    String prefix =
        "cards-"
            + (isFileName(stem) ? ContactNames.truncate(stem, MAX_FILE_STEM_BYTES) : "village");
    String name = prefix + ".html";
    for (int number = 2; !usedKeys.add(name.toLowerCase(Locale.ROOT)); number++) {
      name = prefix + "." + number + ".html";
    }
    return name;
  }

  private static boolean isFileName(String name) {
    try {
      return Path.of(name).toString().equals(name);
    } catch (InvalidPathException unmappable) {
      return false;
    }
  }

  private void writeIndex(List<Card> cards) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("id", "name", "village", "uri", "page"));
    for (Card card : cards) {
      StaffEntry entry = card.entry();
      String pageName = Objects.requireNonNull(pageNamesByUri.get(card.uri()));
      rows.add(List.of(entry.id(), entry.name(), entry.village(), card.uri(), pageName));
    }
    PrivateFiles.replaceFile(directory.resolve(INDEX_NAME), CsvTables.format(rows));
  }
}
