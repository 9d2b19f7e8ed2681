package io.kindb.simulator.runtime;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import io.kindb.storage.cache.CachingSession;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory. A crash keeps the content as of the last flush, plus a random prefix of each
 * session's later submitted writes. Each session has the cache that it has on a real node.
 */
public final class SimulatedStorage implements Storage {
  private record Write(long sequence, UnaryOperator<ImmutableTree> change) {}

  private final SortedMap<Integer, Session> sessionsByLoopIndex = new TreeMap<>();
  private final Map<Integer, StorageSession> cachedSessionsByLoopIndex = new HashMap<>();
  private final long sessionCacheBytes;
  private ImmutableTree content;
  private ImmutableTree durableContent;
  private long writeCount;

  SimulatedStorage(ImmutableTree content, long sessionCacheBytes) {
    this.sessionCacheBytes = sessionCacheBytes;
    this.content = content;
    this.durableContent = content;
  }

  @Override
  public StorageSession getSession(EventLoop loop) {
    return cachedSessionsByLoopIndex.computeIfAbsent(loop.getIndex(), this::createSession);
  }

  @Override
  public void flush() {
    Collection<Session> sessions = sessionsByLoopIndex.values();
    boolean allSubmitted =
        sessions.stream().allMatch(session -> session.batchesByGroupId.isEmpty());
    durableContent =
        allSubmitted ? content : applyPrefixes(session -> session.submittedWrites.size());
    sessions.forEach(session -> session.submittedWrites.clear());
  }

  @Override
  public void close() {}

  ImmutableTree getDurableContent() {
    return durableContent;
  }

  ImmutableTree computeContentAfterCrash(RandomGenerator random) {
    return applyPrefixes(
        session -> random.nextInt(4) == 0 ? 0 : random.nextInt(session.submittedWrites.size() + 1));
  }

  /** The cache's memory is on the heap, because a crashed process releases nothing. */
  private StorageSession createSession(int loopIndex) {
    var session = new Session();
    sessionsByLoopIndex.put(loopIndex, session);
    return new CachingSession(
        session,
        sessionCacheBytes,
        (sizeBytes, _) -> MemorySegment.ofArray(new long[(int) (sizeBytes / Long.BYTES)]));
  }

  private ImmutableTree applyPrefixes(Function<Session, Integer> prefixLength) {
    var writes = new ArrayList<Write>();
    for (Session session : sessionsByLoopIndex.values()) {
      writes.addAll(session.submittedWrites.subList(0, prefixLength.apply(session)));
    }
    writes.sort(Comparator.comparingLong(Write::sequence));
    ImmutableTree result = durableContent;
    for (Write write : writes) {
      result = write.change().apply(result);
    }
    return result;
  }

  private final class Session implements StorageSession {
    private final List<Write> submittedWrites = new ArrayList<>();
    private final SortedMap<Integer, List<Write>> batchesByGroupId = new TreeMap<>();

    @Override
    public byte @Nullable [] get(byte[] key) {
      return content.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      content.scan(startKey, endKey, descending, visitor);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      byte[] keyCopy = key.clone();
      byte[] valueCopy = value.clone();
      addWrite(key, tree -> tree.put(keyCopy, valueCopy));
    }

    @Override
    public void delete(byte[] key) {
      byte[] keyCopy = key.clone();
      addWrite(key, tree -> tree.deleteRange(keyCopy, Bytes.computeSuccessor(keyCopy)));
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      byte[] startKeyCopy = startKey.clone();
      byte[] endKeyCopy = endKey.clone();
      for (int groupId = Storage.getGroupId(startKey);
          groupId <= Storage.getGroupId(endKey);
          groupId++) {
        submitGroup(groupId);
      }
      addWrite(startKey, tree -> tree.deleteRange(startKeyCopy, endKeyCopy));
      submitGroup(Storage.getGroupId(startKey));
    }

    @Override
    public void submit() {
      batchesByGroupId.values().forEach(submittedWrites::addAll);
      batchesByGroupId.clear();
    }

    @Override
    public void submitGroup(int groupId) {
      List<Write> batch = batchesByGroupId.remove(groupId);
      if (batch != null) {
        submittedWrites.addAll(batch);
      }
    }

    @Override
    public StorageSnapshot createSnapshot(int groupId) {
      return content;
    }

    /** A third of the writes submit their batch, so some batches are early and some are late. */
    private void addWrite(byte[] key, UnaryOperator<ImmutableTree> change) {
      int groupId = Storage.getGroupId(key);
      batchesByGroupId
          .computeIfAbsent(groupId, _ -> new ArrayList<>())
          .add(new Write(writeCount++, change));
      content = change.apply(content);
      if (writeCount % 3 == 0) {
        submitGroup(groupId);
      }
    }
  }
}
