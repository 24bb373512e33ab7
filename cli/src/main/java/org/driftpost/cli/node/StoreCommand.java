package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.driftpost.cli.CommandSupport;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.MixedStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "store",
    description = "Resolve a data directory in which one copy was written over another.")
public final class StoreCommand extends CommandSupport {
  @Command(name = "states", description = "List the states in the directory. Changes none.")
  void listStates(@Mixin NodeSession node) throws IOException {
    List<MixedStore.Candidate> candidates;
    DataDirectory directory = DataDirectory.find(node.options.getPath());
    try (MixedStore store =
        HostedNode.openMixedStore(
            directory.isWritable() ? directory : directory.toReadOnly(), node.options)) {
      candidates = store.listCandidates();
    }
    candidates.forEach(candidate -> printCandidate(node, candidate));
  }

  @Command(
      name = "select",
      description = {
        "Keep one state, and delete the others for good. The node then counts as restored.",
        "To read several states, copy the directory first, once for each."
      })
  void selectState(
      @Mixin NodeOptions options,
      @Parameters(paramLabel = "STATE", description = "Its number, from 'store states'.") long id)
      throws IOException {
    try (MixedStore store =
        HostedNode.openMixedStore(DataDirectory.find(options.getPath()), options)) {
      store.selectState(id);
    }
    printFormatted("Kept state %s. %s", id, BackupCommand.RESTORE_ADVICE);
  }

  private static void printCandidate(NodeSession node, MixedStore.Candidate candidate) {
    MixedStore.Content content = candidate.content();
    String condition =
        content == null ? "unreadable" : candidate.state().whole() ? "whole" : "incomplete";
    ObjectNode record =
        createObject().put("state", candidate.state().id()).put("condition", condition);
    String line = "State " + candidate.state().id() + ": " + condition;
    if (content != null) {
      long seconds = content.lastMessageSeconds();
      String lastMessage = seconds == 0 ? null : Instant.ofEpochSecond(seconds).toString();
      record
          .put("contact_count", content.contactCount())
          .put("received_count", content.receivedCount())
          .put("sent_count", content.sentCount())
          .put("last_message", lastMessage);
      line +=
          OutputLines.formatFields(
                  record,
                  "; contacts %s, received %s, sent %s",
                  "contact_count",
                  "received_count",
                  "sent_count")
              + (lastMessage == null ? "" : ", last message " + lastMessage);
    }
    node.printRecord(record, line);
  }
}
