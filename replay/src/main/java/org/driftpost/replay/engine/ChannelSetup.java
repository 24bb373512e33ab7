package org.driftpost.replay.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.replay.disk.ChunkPool;

/** Gives a new node its channels and lists. A contact's name is its node number. */
final class ChannelSetup {
  private static final int SECRET_BYTES = 32;

  private static final String LIST_PREFIX = "list ";

  private ChannelSetup() {}

  static String getListName(int owner) {
    return LIST_PREFIX + owner;
  }

  /** Returns the node that writes as the contact or the list {@code name}. */
  static int parseSender(String name) {
    return Integer.parseInt(
        name.startsWith(LIST_PREFIX) ? name.substring(LIST_PREFIX.length()) : name);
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
        createInvitations(copy.createNode().getMessenger(), inviter, settings)
            .forEach((peer, uri) -> nodes.get(peer).invitations().put(inviter.index(), uri));
        copy.eraseDisk();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void addChannels(Messenger messenger, NodeSpec spec, RunSettings settings) {
    createInvitations(messenger, spec, settings);
    spec.invitations().forEach((peer, uri) -> messenger.acceptInvitation(peer.toString(), uri));
    for (int index = 0; index < spec.contacts().length; index++) {
      int peer = spec.contacts()[index];
      int lower = Math.min(spec.index(), peer);
      int upper = Math.max(spec.index(), peer);
      if (!isInvited(lower, upper, settings)) {
        byte[] secret =
            Seeds.createRandom(settings.seed(), Seeds.Purpose.CHANNEL, lower, upper)
                .nextBytes(SECRET_BYTES);
        messenger.importChannel(
            Integer.toString(peer),
            secret,
            lower == spec.index(),
            spec.contactZones()[index],
            VirtualClock.START_SECONDS);
      }
    }
    if (spec.listMembers().length > 0) {
      messenger.importOwnedList(
          getListName(spec.index()),
          createListSecret(spec.index(), settings),
          Arrays.stream(spec.listMembers()).mapToObj(Integer::toString).toList(),
          VirtualClock.START_SECONDS);
    }
    for (int owner : spec.listOwners()) {
      messenger.importJoinedList(
          getListName(owner),
          Integer.toString(owner),
          createListSecret(owner, settings),
          VirtualClock.START_SECONDS);
    }
  }

  private static byte[] createListSecret(int owner, RunSettings settings) {
    return Seeds.createRandom(settings.seed(), Seeds.Purpose.CHANNEL, owner, owner)
        .nextBytes(SECRET_BYTES);
  }

  /** Returns the invitations by contact. The node with the lower number invites. */
  private static Map<Integer, String> createInvitations(
      Messenger messenger, NodeSpec spec, RunSettings settings) {
    Map<Integer, String> invitations = new TreeMap<>();
    for (int peer : spec.contacts()) {
      if (peer > spec.index() && isInvited(spec.index(), peer, settings)) {
        invitations.put(peer, messenger.createInvitation(Integer.toString(peer)));
      }
    }
    return invitations;
  }

  private static boolean isInvited(int lower, int upper, RunSettings settings) {
    return Seeds.createRandom(settings.seed(), Seeds.Purpose.INVITATION, lower, upper).nextDouble()
        < settings.devices().invitedShare();
  }
}
