package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.model.StoreState;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** Lists the states of a store that holds files of several copies, and keeps one of them. */
public final class MixedStore implements Closeable {
  /** What a state holds. {@code lastMessageSeconds} is 0 without a message. */
  public record Content(
      Role role, int contactCount, int receivedCount, int sentCount, long lastMessageSeconds) {}

  /** {@code content} is null if no node opens from the state. */
  public record Candidate(StoreState state, @Nullable Content content) {}

  private final DirectoryLock lock;
  private final StoreFiles files;
  private final Clock clock;

  private MixedStore(DirectoryLock lock, StoreFiles files, Clock clock) {
    this.lock = lock;
    this.files = files;
    this.clock = clock;
  }

  /** Locks the directory until {@link #close}, and refuses one that is in use. */
  public static MixedStore open(DataDirectory directory, KeyWrapper wrapper, Clock clock)
      throws IOException {
    DirectoryLock lock = directory.tryLock();
    if (lock == null) {
      throw new RefusedException(
          "data directory " + directory.getPath() + " is in use; stop its daemon first");
    }
    try {
      return new MixedStore(lock, directory.openStore(wrapper), clock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the states, oldest first, and changes no file of the log. */
  public List<Candidate> listCandidates() throws IOException {
    return listCandidates(files, clock);
  }

  /** Deletes the other states. The next opening is a restore. */
  public void selectState(long id) throws IOException {
    List<Candidate> candidates = listCandidates();
    if (candidates.size() == 1 && !files.holdsSeveralCopies()) {
      throw new RefusedException("the store has only one state, so there is nothing to select");
    }
    if (candidates.stream().noneMatch(c -> c.state.id() == id && c.content != null)) {
      throw new RefusedException(
          "the store has no state " + id + " that opens; 'driftpost store states' lists them");
    }
    files.keepState(id);
  }

  /**
   * Keeps a relay's newest state, preferably a whole one, and returns false for any other node.
   * Nobody attends a relay, each state has its keys, and a restore drops what it carries anyway.
   */
  static boolean trySelectRelayState(StoreFiles files, Clock clock) throws IOException {
    Optional<StoreState> selected =
        listCandidates(files, clock).stream()
            .filter(candidate -> candidate.content != null && candidate.content.role == Role.RELAY)
            .map(Candidate::state)
            .max(Comparator.comparing(StoreState::whole).thenComparingLong(StoreState::id));
    if (selected.isPresent()) {
      files.keepState(selected.get().id());
    }
    return selected.isPresent();
  }

  private static List<Candidate> listCandidates(StoreFiles files, Clock clock) throws IOException {
    List<Candidate> candidates = new ArrayList<>();
    for (StoreState state : Node.listStoreStates(files.getStorage())) {
      Storage copy = new MemoryCopy(files.getStorage());
      Node.keepStoreState(copy, state.id());
      candidates.add(new Candidate(state, readContent(copy, clock)));
    }
    return candidates;
  }

  private static @Nullable Content readContent(Storage storage, Clock clock) {
    try (Node node = Node.open(StoredNode.createPlatform(storage, clock, NodeListener.NONE))) {
      Messenger messenger = node.getMessenger();
      List<ReceivedMessage> received = messenger.listInbox(null, Integer.MAX_VALUE);
      List<SentMessage> sent = messenger.listOutbox(null, Integer.MAX_VALUE);
      LongStream times =
          LongStream.concat(
              received.stream().mapToLong(ReceivedMessage::deliveredSeconds),
              sent.stream().mapToLong(SentMessage::createdSeconds));
      return new Content(
          node.getStatus().role(),
          messenger.listContacts().size(),
          received.size(),
          sent.size(),
          times.max().orElse(0));
    } catch (StorageException lacksRequiredRecords) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      files.close();
    }
  }
}
