package org.driftpost.replay.fault;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.jspecify.annotations.Nullable;

/** A worker's device in a {@link ConversationRun}, and what the checkers expect it to know. */
final class Phone implements Device.Observer {
  record Backup(
      FaultyStorage storage,
      Set<Phone> peers,
      Set<Phone> distrusted,
      Set<String> blockedOwners,
      Set<Post> shownPosts,
      Map<Post, Post.Snapshot> ownPosts,
      Set<Set<Phone>> introducedPairs) {}

  final Device device;

  /** The contact name of the worker, which a replacement device keeps. */
  final String owner;

  /** The devices to which it must have, or get, a working channel. Symmetric. */
  final Set<Phone> peers = new LinkedHashSet<>();

  /** The devices that it has blocked, or knows to be replaced. */
  final Set<Phone> distrusted = new LinkedHashSet<>();

  /** The workers whom it has blocked. No group connects it to their next device either. */
  final Set<String> blockedOwners = new HashSet<>();

  /** The devices whose latest block has no replicated unblock, so that a replica may return it. */
  final Set<Phone> formerlyBlocked = new LinkedHashSet<>();

  /** The devices that its present disk has unblocked since the last convergence. */
  final Set<Phone> recentlyUnblocked = new HashSet<>();

  /** The devices whose unblock has had a convergence to reach the replicas. */
  final Set<Phone> durablyUnblocked = new LinkedHashSet<>();

  /** The next devices of those workers that were introduced to it, and must stay unconnected. */
  final Set<Phone> blockedSuccessors = new LinkedHashSet<>();

  /** The devices to which a block or a second invitation has given it another session. */
  final Set<Phone> reconnectedPeers = new HashSet<>();

  /** The messages in its inbox at the last check. */
  Set<Post> inbox = new HashSet<>();

  /** The messages that its present disk has shown, deleted ones included. */
  final Set<Post> shownPosts = new HashSet<>();

  @Nullable Backup backup;

  /** Whether another device has replaced this one. It keeps running, as a stolen phone does. */
  boolean replaced;

  /** The time of the latest restore, or 0. */
  long restoreMillis;

  boolean changed;

  Phone(Device device, String owner) {
    this.device = device;
    this.owner = owner;
    device.observers.add(this);
  }

  @Override
  public void onMessengerChanged() {
    changed = true;
  }

  @Override
  public void onStoreOpened() {
    changed = true;
  }

  /** Removes the suffix with which a node makes a name unique. */
  static String getBaseName(String name) {
    return name.split("-", 2)[0];
  }

  /** Returns the messenger for reading. A change goes through {@link #change}. */
  Messenger getMessenger() {
    // After a failed write, this call reloads the node, where the next fault can occur.
    device.retryCall(Node::getMessenger);
    return device.getMessenger();
  }

  /** Applies {@code action}, again after each crash. Returns false if the node refuses it. */
  boolean change(Consumer<Messenger> action) {
    changed = true;
    return device.retryCall(node -> action.accept(node.getMessenger()));
  }

  List<Contact> listContacts(String baseName) {
    return getMessenger().listContacts().stream()
        .filter(contact -> getBaseName(contact.name()).equals(baseName))
        .toList();
  }

  @Nullable Contact findGroup(GroupModel group) {
    return listContacts(group.name).stream().findFirst().orElse(null);
  }

  /** Returns the owners that this device lists as the other members of {@code group}. */
  Set<String> getRoster(GroupModel group) {
    Set<String> owners = new TreeSet<>();
    for (long id : listMemberIds(group)) {
      owners.add(getBaseName(Objects.requireNonNull(getMessenger().findContact(id)).name()));
    }
    return owners;
  }

  List<Long> listMemberIds(GroupModel group) {
    Contact contact = findGroup(group);
    return contact == null ? List.of() : Objects.requireNonNull(contact.group()).memberIds();
  }

  /** Returns the accepted contact that has the key of {@code other}, as safety numbers show. */
  @Nullable Contact findConnected(Phone other) {
    for (Contact own : listContacts(other.owner)) {
      for (Contact reverse : other.listContacts(owner)) {
        if (own.state() != Contact.State.INTRODUCED
            && reverse.state() != Contact.State.INTRODUCED
            && own.safetyNumber() != null
            && own.safetyNumber().equals(reverse.safetyNumber())) {
          return own;
        }
      }
    }
    return null;
  }

  /**
   * A second invitation renames a contact. If a restored invitation holds {@code baseName}, a team
   * connects that worker under another name.
   */
  String getContactName(String baseName) {
    Contact named = getMessenger().findContact(baseName);
    if (named == null) {
      return listContacts(baseName).stream()
          .min(Comparator.comparing(Contact::hasInvitation))
          .map(Contact::name)
          .orElse(baseName);
    }
    for (Phone peer : peers) {
      Contact connected = peer.owner.equals(baseName) ? findConnected(peer) : null;
      if (connected != null && named.state() == Contact.State.INVITED) {
        return connected.name();
      }
    }
    return baseName;
  }

  boolean isEstablished(Phone other) {
    return Stream.of(findConnected(other), other.findConnected(this))
        .allMatch(contact -> contact != null && contact.state() == Contact.State.ESTABLISHED);
  }

  boolean mayConnect(Phone other) {
    return !owner.equals(other.owner)
        && !replaced
        && !other.replaced
        && !distrusted.contains(other)
        && !other.distrusted.contains(this);
  }

  /** Through a team or an introduction, which a block of an earlier device prevents too. */
  boolean mayConnectIndirectly(Phone other) {
    return mayConnect(other)
        && !blockedOwners.contains(other.owner)
        && !other.blockedOwners.contains(owner);
  }

  void recordIntroduction(Phone other) {
    if (blockedOwners.contains(other.owner)
        && !distrusted.contains(other)
        && listContacts(other.owner).isEmpty()) {
      blockedSuccessors.add(other);
    }
  }

  void addPeer(Phone other) {
    peers.add(other);
    other.peers.add(this);
  }

  void removePeer(Phone other) {
    peers.remove(other);
    other.peers.remove(this);
  }

  List<String> describeContacts() {
    return getMessenger().listContacts().stream()
        .map(contact -> contact.name() + " " + contact.state() + " " + contact.problem())
        .toList();
  }

  @Override
  public String toString() {
    return device.name;
  }
}
