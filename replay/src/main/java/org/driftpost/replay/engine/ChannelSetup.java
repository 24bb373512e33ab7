package org.driftpost.replay.engine;

import static org.driftpost.replay.engine.VirtualClock.START_SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.replay.disk.ChunkPool;

/** Gives the new node of {@code spec} its channels and lists. A contact's name is its number. */
record ChannelSetup(NodeSpec spec, RunSettings settings) {
  private static final int SECRET_BYTES = 32;
  private static final String LIST_PREFIX = "list ";

  static String getListName(int owner) {
    return LIST_PREFIX + owner;
  }

  /** Returns the node that writes as the contact or the list {@code name}. */
  static int parseSender(String name) {
    return Integer.parseInt(name.replace(LIST_PREFIX, ""));
  }

  /**
   * Fills in each node's invitations. An inviter may run in another process, but its creation is
   * deterministic, so a temporary copy of it issues the same invitations.
   */
  static void distributeInvitations(List<NodeSpec> nodes, RunSettings settings) {
    CodeIssuer issuer = new CodeIssuer(settings);
    try (ChunkPool pool =
        new ChunkPool(Long.MAX_VALUE, Path.of(System.getProperty("java.io.tmpdir")))) {
      for (NodeSpec inviter : nodes) {
        ReplayDevice copy = new ReplayDevice(inviter, settings, issuer, pool);
        new ChannelSetup(inviter, settings)
            .createInvitations(copy.createNode().getMessenger())
            .forEach((peer, uri) -> nodes.get(peer).invitations().put(inviter.index(), uri));
        copy.disk.erase();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void addChannels(Messenger messenger) {
    int node = spec.index();
    createInvitations(messenger);
    spec.invitations().forEach((peer, uri) -> messenger.acceptInvitation(peer.toString(), uri));
    for (int index = 0; index < spec.contacts().length; index++) {
      int peer = spec.contacts()[index];
      if (!isInvited(Math.min(node, peer), Math.max(node, peer))) {
        byte[] secret = createSecret(Math.min(node, peer), Math.max(node, peer));
        int zone = spec.contactZones()[index];
        messenger.importChannel(Integer.toString(peer), secret, node < peer, zone, START_SECONDS);
      }
    }
    List<String> members = Arrays.stream(spec.listMembers()).mapToObj(Integer::toString).toList();
    if (!members.isEmpty()) {
      messenger.importOwnedList(
          getListName(node), createSecret(node, node), members, START_SECONDS);
    }
    for (int owner : spec.listOwners()) {
      messenger.importJoinedList(
          getListName(owner), Integer.toString(owner), createSecret(owner, owner), START_SECONDS);
    }
  }

  /** The secret of a list is that of a channel from its owner to itself. */
  private byte[] createSecret(int lower, int upper) {
    return RandomStream.CHANNEL.create(settings.seed(), lower, upper).nextBytes(SECRET_BYTES);
  }

  /** Returns the invitations by contact. The node with the lower number invites. */
  private Map<Integer, String> createInvitations(Messenger messenger) {
    Map<Integer, String> invitations = new TreeMap<>();
    for (int peer : spec.contacts()) {
      if (peer > spec.index() && isInvited(spec.index(), peer)) {
        invitations.put(peer, messenger.createInvitation(Integer.toString(peer)));
      }
    }
    return invitations;
  }

  private boolean isInvited(int lower, int upper) {
    return RandomStream.INVITATION.create(settings.seed(), lower, upper).nextDouble()
        < settings.devices().invitedShare();
  }
}
