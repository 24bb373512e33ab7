package org.driftpost.core.channel.contact;

import java.util.List;
import org.driftpost.core.channel.device.SendStream;

/**
 * What the mailbox needs to know about contacts and groups, which share the ID space of
 * conversations. Whatever changes an answer marks the affected conversations and devices.
 */
public interface Directory {
  /** The kinds of conversation. */
  enum Kind {
    PRIVATE,
    TEAM,
    LIST
  }

  /** Whether this node's messages in a conversation can leave. */
  enum Route {
    OPEN,
    /** They wait for the answer to an invitation. */
    NOT_CONNECTED,
    /** They wait for the owner's decision on the contact's problem. */
    HELD,
    /** They wait for the group's facts: this node's own membership, or those a restore has lost. */
    AWAITING_FACTS,
    /** They wait, because the contact writes to a restored copy of this node. */
    SUPERSEDED,
    /** They are refused: the invitation was used, or the creator has removed this node. */
    REFUSED,
    /** They are cancelled unless a copy has left: the contact or group was removed. */
    REMOVED
  }

  /**
   * What to do with a received message.
   *
   * @param conversationId 0 if it is not known
   */
  record Admission(Verdict verdict, long conversationId) {
    /** The possible decisions. */
    public enum Verdict {
      ACCEPT,
      /** Store it unacknowledged, and ask again when its author's device is marked. */
      HOLD,
      /** No later fact or command can make it valid. */
      REFUSE
    }
  }

  /**
   * A member that a group's message is for.
   *
   * @param subject identifies the member across its devices and memberships
   * @param deviceId its latest device, or 0
   * @param contactId 0 if it has no contact
   * @param isReachable whether a copy may go to that device now
   */
  record Recipient(
      long subject,
      long deviceId,
      long contactId,
      String name,
      Standing standing,
      boolean isReachable) {
    /** How the member's present state relates to the message's head. */
    public enum Standing {
      /** It has been a member ever since. */
      PRESENT,
      /** It has left, or was removed or blocked, or only an untrusted creator has added it. */
      GONE,
      /**
       * It is a member, but was gone in between, or its addition was unknown at the writing. Only a
       * resend reaches it.
       */
      MISSED
    }
  }

  /** Returns whether the conversation is known, also as a removed one or an alias. */
  boolean contains(long conversationId);

  /** Returns the contact that {@code conversationId} was merged into, or else the argument. */
  long resolveAlias(long conversationId);

  /** Returns the resolved ID, followed by those that were merged into it. */
  List<Long> listAliases(long conversationId);

  /** Returns the empty string for an unknown or erased name. */
  String getName(long conversationId);

  Kind getKind(long conversationId);

  /** Returns whether the conversation is unknown, or only its history remains. */
  boolean isRemoved(long conversationId);

  /** Returns the state of the messages that are already written. */
  Route getRoute(long conversationId);

  /** Throws a {@code RefusedException} unless the owner can write a new message or a resend. */
  void checkWritable(long conversationId);

  /** Returns the contact's device, the group's creator at a member, or 0. */
  long getDeviceId(long conversationId);

  /** Returns the stream of the contact's device or open invitation. The contact is writable. */
  SendStream getStream(long contactId);

  /** Stages the change that the caller has made to {@link #getStream}. */
  void saveStream(long contactId);

  /** Returns the resolved contacts and the groups whose messages can be due to the device. */
  List<Long> listConversations(long deviceId);

  Admission admitPrivate(long authorDeviceId);

  /** Returns what a group's message stores with each attempt. */
  GroupHead getHead(long groupId);

  /**
   * Returns the members that were active at {@code head}, and those that were missed: each device
   * once. A resend is for those of its own head whose subjects the first head has too.
   */
  List<Recipient> listRecipients(long groupId, GroupHead head);

  /** Returns whether the device is a present and reachable one of {@link #listRecipients}. */
  boolean isRecipient(long groupId, GroupHead head, long deviceId);

  /** Returns the subject whose present or else latest former device that is, or 0. */
  long getSubject(long groupId, long deviceId);

  /** Returns false while facts are missing that can add a recipient. */
  boolean isRosterComplete(long groupId, GroupHead head);

  /** Returns the {@code bindHash} of a copy that is sent under {@code head} on an open route. */
  long getBindHash(long groupId, GroupHead head);

  /** Returns the {@code digest} of a copy that is sealed now. */
  int getDigest(long groupId);

  /** Changes nothing. */
  Admission admitGroup(long authorDeviceId, long bindHash);

  /** Stages an exchange of facts if a received copy shows a difference. Call it once for each. */
  void compareFacts(long authorDeviceId, long bindHash, int digest);

  /** Returns the author of a message in the conversation; never the name of a held contact. */
  String getAuthorName(long conversationId, long authorDeviceId);
}
