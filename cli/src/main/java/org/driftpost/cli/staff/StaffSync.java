package org.driftpost.cli.staff;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.driftpost.cli.CommandSupport;
import org.driftpost.cli.node.NodeSession;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.model.RefusedException;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.StaffHandlers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sync",
    description =
        "Make this office match a spreadsheet: cards, teams, lists, supervisors and departures.")
final class StaffSync implements Callable<Integer> {
  /** A stored row, with the URI of its unused card. */
  private record Worker(StaffEntry entry, @Nullable String card, boolean hasLeftGroup) {}

  private static final int MAX_SHOWN_ADDITION_COUNT = 50;

  @Mixin private NodeSession node;

  @Parameters(
      paramLabel = "STAFF.csv",
      description =
          "All staff, with the columns id, name and village, and optionally team, supervisor and lists.")
  private Path sheetFile;

  @Option(
      names = "--cards",
      paramLabel = "DIR",
      description =
          "Write printable pages there, for the unused cards that it lacks. Keep it private.")
  private @Nullable Path cardDirectory;

  @Option(names = "--dry-run", description = "Show the changes, and make none.")
  private boolean dryRun;

  @Option(
      names = "--yes",
      description = "Ask nothing, even if a tenth of the staff would be removed.")
  private boolean confirmed;

  @Override
  public Integer call() throws IOException {
    // For a large staff, reading the sheet takes about as long as opening the node.
    CompletableFuture<StaffSheet> reading =
        CompletableFuture.supplyAsync(() -> new StaffSheet(sheetFile));
    JsonNode office = node.execute(Route.GET_OFFICE);
    checkState(office);
    List<Worker> workers = listWorkers();
    StaffSheet sheet = waitForSheet(reading);
    StaffPlan plan = createPlan(sheet, workers);
    printPlan(plan, sheet);
    ObjectNode summary =
        createObject()
            .put("added", plan.added().size())
            .put("changed", plan.changed().size())
            .put("removed", plan.departed().size())
            .put("dry_run", dryRun);
    String counts =
        "%s added, %s changed, %s removed"
            .formatted(plan.added().size(), plan.changed().size(), plan.departed().size());

    if (dryRun) {
      node.printRecord(summary, "This was a dry run: " + counts + ", had it been applied.");
      return ExitCode.OK;
    }
    if (office.path("state").asText().equals("awaiting_sync")) {
      node.printDiagnostic(
          "warning: this office has restored a backup; run 'contact replace' again for each phone or card that was lost or stolen since, and hand out its new card, also to a worker who already has a new phone");
    }
    confirmPlan(plan, counts);
    CardFiles cardFiles = cardDirectory == null ? null : new CardFiles(cardDirectory);
    if (!plan.isEmpty() || !office.path("state").asText().equals("active")) {
      applyPlan(plan);
      workers = listWorkers();
    }
    List<CardFiles.Card> cards = listCards(workers);
    node.releaseNode();
    if (cardFiles != null) {
      printCards(cardFiles.writeNewCards(office.path("name").asText(), cards));
    }
    node.printRecord(
        summary.put("unused_card_count", cards.size()),
        "Synced: "
            + counts
            + ". Unused cards: "
            + cards.size()
            + (cardFiles == null && !cards.isEmpty() ? "; --cards DIR writes them." : "."));
    return ExitCode.OK;
  }

  private void printCards(CardFiles.Result result) {
    result
        .countsByPage()
        .forEach((page, count) -> node.printText("New cards to print: " + count + " in " + page));
    if (!result.corrected().isEmpty()) {
      node.printDiagnostic(
          "warning: destroy the printed cards of these IDs, which still work and show outdated text; if another person has one, run 'contact replace': "
              + result.corrected().stream()
                  .map(card -> card.entry().id())
                  .collect(Collectors.joining(", ")));
    }
  }

  private List<Worker> listWorkers() {
    List<Worker> workers = new ArrayList<>();
    for (JsonNode row : node.execute(Route.LIST_STAFF)) {
      workers.add(
          new Worker(
              StaffHandlers.toEntry((ObjectNode) row),
              row.path("card").textValue(),
              row.path("has_left_group").asBoolean()));
    }
    return workers;
  }

  private static StaffSheet waitForSheet(CompletableFuture<StaffSheet> reading) {
    try {
      return reading.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void printPlan(StaffPlan plan, StaffSheet sheet) {
    plan.formatLines(dryRun ? Integer.MAX_VALUE : MAX_SHOWN_ADDITION_COUNT)
        .forEach(node::printText);
    node.printText(plan.formatTotals());
    if (!sheet.getIgnoredLabels().isEmpty()) {
      node.printText("Ignored columns: " + String.join(", ", sheet.getIgnoredLabels()));
    }
    plan.listRisks().forEach(risk -> node.printDiagnostic("warning: " + risk));
  }

  private static void checkState(JsonNode office) {
    String state = office.path("state").asText();
    if (state.equals("unlisted")) {
      throw new RefusedException(
          "the network file does not name this node as an office; the operator runs 'driftpost network add-office NAME "
              + office.path("key").asText()
              + "', and this node then needs that update");
    } else if (state.equals("revoked")) {
      throw new RefusedException(
          "the operator has revoked this office; another node must take over");
    }
  }

  private static StaffPlan createPlan(StaffSheet sheet, List<Worker> workers) {
    List<StaffEntry> stored = new ArrayList<>();
    Set<String> leaverIds = new HashSet<>();
    for (Worker worker : workers) {
      stored.add(worker.entry());
      if (worker.hasLeftGroup()) {
        leaverIds.add(worker.entry().id());
      }
    }
    return StaffPlan.compare(stored, leaverIds, sheet.listRows(stored));
  }

  /** Without a terminal, only a risk needs --yes. */
  private void confirmPlan(StaffPlan plan, String counts) throws IOException {
    if (confirmed
        || plan.isEmpty()
        || (plan.listRisks().isEmpty() && !CommandSupport.isInteractive())) {
      return;
    }
    node.releaseNode();
    if (!node.askForConfirmation(counts + ". Apply this?")) {
      throw new RefusedException(
          "nothing was changed; if the sheet is right and complete, give --yes");
    }
  }

  /** Departures come first, so that a kill leaves nobody with access for longer than needed. */
  private void applyPlan(StaffPlan plan) {
    executeInBatches(Route.REMOVE_STAFF, "ids", plan.departed(), entry -> new TextNode(entry.id()));
    executeInBatches(Route.PUT_STAFF, "renames", plan.renames(), StaffHandlers::toJson);
    executeInBatches(Route.PUT_STAFF, "rows", plan.listEntriesToPut(), StaffHandlers::toJson);
    node.execute(Route.FINISH_STAFF_SYNC);
  }

  private <T> void executeInBatches(
      Route route, String parameter, List<T> entries, Function<T, JsonNode> encoder) {
    for (int start = 0; start < entries.size(); start += StaffHandlers.MAX_ROW_COUNT) {
      ObjectNode request = createObject();
      entries.subList(start, Math.min(start + StaffHandlers.MAX_ROW_COUNT, entries.size())).stream()
          .map(encoder)
          .forEach(request.putArray(parameter)::add);
      node.execute(route, request);
    }
  }

  private static List<CardFiles.Card> listCards(List<Worker> workers) {
    List<CardFiles.Card> cards = new ArrayList<>();
    for (Worker worker : workers) {
      if (worker.card() != null) {
        cards.add(new CardFiles.Card(worker.entry(), worker.card()));
      }
    }
    cards.sort(
        Comparator.comparing(
            CardFiles.Card::entry,
            Comparator.comparing(StaffEntry::village)
                .thenComparing(StaffEntry::name)
                .thenComparing(StaffEntry::id)));
    return cards;
  }
}
