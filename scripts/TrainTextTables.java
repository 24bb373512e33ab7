import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.text.TextTrainer;
import org.driftpost.host.api.MessageText;

/** See train-text-tables. */
final class TrainTextTables {
  /** The declaration predicts messages only roughly, so more nodes cost time and gain little. */
  private static final int MAX_FAMILY_NODE_COUNT = 12_000;

  private static final int MAX_NODE_COUNT = 30_000;
  private static final Pattern PARAGRAPH = Pattern.compile("<p>(.*?)</p>", Pattern.DOTALL);
  private static final Map<String, String> RELIEF_FILES =
      Map.of("english", "relief-english.txt", "haitian", "relief-creole.txt");

  /** A table's name, and its translations of the declaration. Without any, it has all. */
  private static final String SOURCES =
      """
      general
      english eng
      haitian hat_kreyol hat_popular
      spanish spa
      french-portuguese fra por_BR por_PT
      east-african swh som gax kin lug nya_chechewa sna zul lin
      west-african hau_NG hau_NE yor ibo wol bam fuv mos aka_asante
      austronesian ind mly_latn jav tgl ceb tet tpi plt
      vietnamese vie
      cyrillic rus ukr kir tgk khk
      arabic arb
      persian-urdu pes_1 pes_2 urd urd_2 pbu
      devanagari hin nep mar mai bho
      bengali ben
      gujarati-punjabi guj pan
      tamil-sinhala tam sin
      telugu-kannada-malayalam tel kan mal
      thai-lao tha tha2 lao
      khmer khm
      burmese mya
      ethiopic amh tir
      chinese-japanese-korean cmn_hans cmn_hant jpn kor
      """;

  public static void main(String[] arguments) throws IOException {
    Path declarations = Path.of(arguments[0]);
    for (String row : SOURCES.lines().toList()) {
      List<String> words = List.of(row.split(" "));
      List<String> lines = new ArrayList<>();
      try (Stream<Path> files = Files.list(declarations)) {
        for (Path file : files.sorted().toList()) {
          if (words.size() == 1 || words.contains(file.getFileName().toString().split("\\.")[0])) {
            lines.addAll(readParagraphs(file));
          }
        }
      }
      String name = words.get(0);
      if (RELIEF_FILES.containsKey(name)) {
        lines.addAll(readTrainingLines(Path.of(arguments[1], RELIEF_FILES.get(name))));
      }
      List<byte[]> texts = lines.stream().distinct().map(MessageText::encode).toList();
      boolean isLarge = words.size() == 1 || RELIEF_FILES.containsKey(name);
      int maxNodeCount = isLarge ? MAX_NODE_COUNT : MAX_FAMILY_NODE_COUNT;
      Files.write(Path.of(arguments[2], name + ".table"), TextTrainer.trainTable(texts, maxNodeCount));
    }
  }

  private static List<String> readParagraphs(Path file) throws IOException {
    return PARAGRAPH
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1).replaceAll("<.*?>|&#?\\w+;", "").replaceAll("\\s+", " "))
        // People type precomposed letters.
        .map(text -> Normalizer.normalize(text.strip(), Normalizer.Form.NFC))
        .toList();
  }

  private static List<String> readTrainingLines(Path file) throws IOException {
    List<String> lines = new ArrayList<>(Files.readAllLines(file));
    List<String> heldOut =
        IntStream.range(0, lines.size()).filter(i -> i % 5 == 4).mapToObj(lines::get).toList();
    heldOut.forEach(new PrintStream(System.out, true, StandardCharsets.UTF_8)::println);
    lines.removeAll(heldOut);
    return lines;
  }
}
