package org.driftpost.cli;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlBlock;
import org.commonmark.node.HtmlInline;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;

/**
 * Finds the relative links in a tree of Markdown files whose file or heading is not in the tree.
 */
final class MarkdownLinkChecker {
  private static final Set<String> SKIPPED_DIRECTORY_NAMES =
      Set.of(".git", "build", "node_modules", "target");
  private static final Pattern HTML_LINK = Pattern.compile("(?:src|href)=\"([^\"]*)\"");
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();

  private final Path root;

  MarkdownLinkChecker(Path root) throws IOException {
    this.root = root.toRealPath();
  }

  /** Returns the paths of the Markdown files, relative to the root. */
  List<Path> listDocuments() throws IOException {
    List<Path> paths = new ArrayList<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return !path.equals(root) && SKIPPED_DIRECTORY_NAMES.contains(path.toFile().getName())
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            if (path.toString().endsWith(".md")) {
              paths.add(root.relativize(path));
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return paths;
  }

  /** Returns each dead link as {@code FILE: DESTINATION}. */
  List<String> findDeadLinks() throws IOException {
    List<String> deadLinks = new ArrayList<>();
    for (Path relativePath : listDocuments()) {
      Path path = root.resolve(relativePath);
      for (String destination : parseDocument(path).destinations) {
        if (!destination.matches("[a-z]+:.*") && !hasTarget(path, destination)) {
          deadLinks.add(relativePath + ": " + destination);
        }
      }
    }
    return deadLinks;
  }

  private boolean hasTarget(Path source, String destination) throws IOException {
    String[] parts = destination.split("#", 2);
    Path target = parts[0].isEmpty() ? source : source.resolveSibling(parts[0]).normalize();
    if (!target.startsWith(root) || !Files.exists(target)) {
      return false;
    }
    return parts.length == 1
        || (Files.isRegularFile(target) && parseDocument(target).anchors.contains(parts[1]));
  }

  private static LinkCollector parseDocument(Path path) throws IOException {
    LinkCollector collector = new LinkCollector();
    PARSER.parse(Files.readString(path)).accept(collector);
    return collector;
  }

  private static final class LinkCollector extends AbstractVisitor {
    final List<String> destinations = new ArrayList<>();
    final Set<String> anchors = new HashSet<>();

    /** Derives the anchor as GitHub does, which numbers a repeated heading from 1. */
    @Override
    public void visit(Heading heading) {
      String base =
          TextContentRenderer.builder()
              .build()
              .render(heading)
              .strip()
              .toLowerCase(Locale.ROOT)
              .replaceAll("[^\\p{L}\\p{N} _-]", "")
              .replace(' ', '-');
      String anchor = base;
      for (int number = 1; !anchors.add(anchor); number++) {
        anchor = base + "-" + number;
      }
      visitChildren(heading);
    }

    @Override
    public void visit(Link link) {
      destinations.add(link.getDestination());
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      destinations.add(image.getDestination());
    }

    @Override
    public void visit(HtmlBlock block) {
      addHtmlDestinations(block.getLiteral());
    }

    @Override
    public void visit(HtmlInline inline) {
      addHtmlDestinations(inline.getLiteral());
    }

    private void addHtmlDestinations(String html) {
      HTML_LINK.matcher(html).results().forEach(match -> destinations.add(match.group(1)));
    }
  }
}
