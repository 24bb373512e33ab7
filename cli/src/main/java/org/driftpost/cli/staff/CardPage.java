package org.driftpost.cli.staff;

import static org.driftpost.operator.map.HtmlPage.escape;

import java.util.List;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.host.api.QrCodes;
import org.jspecify.annotations.Nullable;

/** Renders one village's cards for printing, eight on a sheet of A4 or Letter paper. */
final class CardPage {
  private static final String STYLE =
      """
      @page { margin: 10mm }
      body { margin: 0; width: 190mm; font: 10pt/1.25 sans-serif; color: #000; background: #fff }
      h1 { margin: 0; height: 9mm; font-size: 12pt; white-space: nowrap; overflow: hidden }
      section { break-after: page; display: grid; grid-template-columns: 95mm 95mm }
      section:last-of-type { break-after: auto }
      section h1 { grid-column: span 2 }
      article { box-sizing: border-box; height: 61mm; padding: 3mm 3mm 3mm 0; display: flex;
        align-items: center; border: 0.2mm dashed #777; overflow: hidden; overflow-wrap: anywhere }
      svg { flex: none; width: 48mm; height: 48mm; margin-left: 1mm; shape-rendering: crispEdges }
      h2 { margin: 0 0 1mm; font-size: 13pt; line-height: 1.15 }
      .long h2, .long p { font-size: 8pt }
      p { margin: 0 0 1mm }
      small { display: block; font-size: 8pt }
      """;

  /** Replaces the line of a card, so that the others keep their sheets. */
  static final String BLANK_CARD = "<article></article>";

  private static final String CARD_START = "<article>";
  private static final int CARDS_PER_SHEET = 8;
  private static final int LONG_TEXT_CHARACTERS = 70;

  private CardPage() {}

  static String render(String officeName, String village, List<CardFiles.Card> cards) {
    List<String> articles =
        cards.parallelStream().map(card -> renderCard(officeName, card)).toList();
    int sheetCount = (cards.size() + CARDS_PER_SHEET - 1) / CARDS_PER_SHEET;
    StringBuilder html = new StringBuilder("<!DOCTYPE html><html lang='en'><meta charset='utf-8'>");
    html.append("<title>" + escape(village) + "</title><style>" + STYLE + "</style>\n");
    for (int sheet = 0; sheet < sheetCount; sheet++) {
      html.append("<section><h1><bdi>" + escape(village) + "</bdi>");
      html.append(" · " + (sheet + 1) + " / " + sheetCount + "</h1>\n");
      int start = sheet * CARDS_PER_SHEET;
      articles
          .subList(start, Math.min(start + CARDS_PER_SHEET, cards.size()))
          .forEach(html::append);
      html.append("</section>\n");
    }
    return html + "</html>\n";
  }

  private static String renderCard(String officeName, CardFiles.Card card) {
    return CARD_START + renderCode(card.uri()) + renderLabel(officeName, card) + "\n";
  }

  /** Returns the {@link #renderLabel} of the card on that line of a page, or null. */
  static @Nullable String findLabel(String line) {
    int start = line.startsWith(CARD_START) ? line.lastIndexOf("<div") : -1;
    return start < 0 ? null : line.substring(start);
  }

  /** A card names no team and no supervisor, since it can be lost. */
  static String renderLabel(String officeName, CardFiles.Card card) {
    StaffEntry entry = card.entry();
    boolean isLong =
        String.join("", entry.name(), entry.id(), entry.village(), officeName).length()
            > LONG_TEXT_CHARACTERS;
    return (isLong ? "<div class='long'>" : "<div>")
        + "<h2 dir='auto'>"
        + escape(entry.name())
        + "</h2><p dir='auto'>ID "
        + escape(entry.id())
        + "</p><p dir='auto'>"
        + escape(entry.village())
        + "</p><small dir='auto'><b>"
        + escape(officeName)
        + "</b></small><small>In Driftpost: Add contact, Use an invitation, Scan the code. It works once."
        + " Show it to nobody.</small></div></article>";
  }

  /** Draws each row's runs of dark modules as lines. */
  private static String renderCode(String uri) {
    List<String> rows = QrCodes.encodeRows(uri, true);
    StringBuilder path = new StringBuilder();
    for (int y = 0; y < rows.size(); y++) {
      String row = rows.get(y);
      path.append("M0 ").append(y).append(".5");
      // The quiet zone ends each row with a light module.
      for (int end = 0, start; (start = row.indexOf('1', end)) >= 0; ) {
        path.append('m').append(start - end);
        end = row.indexOf('0', start);
        path.append(" 0h").append(end - start);
      }
    }
    return "<svg viewBox='0 0 %1$s %1$s'><path stroke='#000' d='%2$s'/></svg>"
        .formatted(rows.size(), path);
  }
}
