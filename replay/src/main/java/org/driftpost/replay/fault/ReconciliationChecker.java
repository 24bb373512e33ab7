package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;

/**
 * What a node does and shows follows from its stored records alone: a full reconciliation changes
 * nothing, and a node that is loaded from an image of its disk shows the same.
 */
record ReconciliationChecker(Device device) implements Device.Observer {
  @Override
  public void checkRecoveredNode(Node node) {
    // The check commits what was pending, whereas a start must work on a full disk.
    if (!device.storage.hasSpaceLimit()) {
      checkFullPass(node, "a reload");
    }
  }

  /** Call it while no fault is scheduled. */
  void checkAfterStep(boolean comparesImage) {
    device.callNode(
        node -> {
          checkFullPass(node, "a step");
          if (comparesImage) {
            checkImage(node);
          }
        });
  }

  private void checkFullPass(Node node, String event) {
    device.context.count(Statistic.FULL_RECONCILIATIONS);
    failIf(
        !node.checkReconciled(),
        "reconciliation",
        "a full pass changes %s after %s",
        device,
        event);
  }

  private void checkImage(Node node) {
    device.context.count(Statistic.DISK_IMAGES_COMPARED);
    List<String> running = describeState(node.getMessenger());
    List<String> loaded = describeState(device.openNodeImage().getMessenger());
    if (!loaded.equals(running)) {
      List<String> common = running.stream().filter(loaded::contains).toList();
      running.removeAll(common);
      loaded.removeAll(common);
      throw new Violation(
          "reconciliation", "%s shows %s, and after a reload %s", device, running, loaded);
    }
  }

  private static List<String> describeState(Messenger messenger) {
    List<String> lines = new ArrayList<>();
    messenger.listContacts().forEach(contact -> lines.add(contact.toString()));
    messenger.listBlockedContacts().forEach(contact -> lines.add(contact.toString()));
    for (SentMessage sent : messenger.listOutbox(null, Integer.MAX_VALUE)) {
      lines.add(
          List.of(sent.id(), sent.state(), sent.canResend(), messenger.listRecipients(sent.id()))
              .toString());
    }
    for (ReceivedMessage each : messenger.listInbox(null, Integer.MAX_VALUE)) {
      lines.add(
          List.of(each.id(), each.from(), each.author(), each.orderKey(), each.possibleDuplicate())
              .toString());
    }
    Collections.sort(lines);
    return lines;
  }
}
