package io.kindb.simulator.runtime;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSize;
import io.kindb.storage.StorageSnapshot;
import io.kindb.storage.memory.TieredSession;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory. A crash keeps the content as of the last flush, plus a random prefix of each
 * session's later submitted writes. Each session has the memory tier that it has on a real node.
 * Below it, a changing part of the keys is on the disk only.
 */
public final class SimulatedStorage implements Storage {
  private record Write(long sequence, UnaryOperator<ImmutableTree> change) {}

  /** After this time, other keys are on the disk only. */
  private static final long RESIDENCY_MILLIS = 200;

  private static final int MAX_LOAD_COUNT = 8;

  private final SortedMap<Integer, Session> sessionsByLoopIndex = new TreeMap<>();
  private final Map<Integer, StorageSession> tieredSessionsByLoopIndex = new HashMap<>();
  private final long sessionTierBytes;
  private final IntSupplier missPercent;
  private final Runnable loadListener;
  private ImmutableTree content;
  private ImmutableTree durableContent;
  private long writeCount;

  SimulatedStorage(
      ImmutableTree content,
      long sessionTierBytes,
      IntSupplier missPercent,
      Runnable loadListener) {
    this.loadListener = loadListener;
    this.sessionTierBytes = sessionTierBytes;
    this.missPercent = missPercent;
    this.content = content;
    this.durableContent = content;
  }

  @Override
  public StorageSession getSession(EventLoop loop) {
    return tieredSessionsByLoopIndex.computeIfAbsent(loop.getIndex(), _ -> createSession(loop));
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
  public StorageSize measureSize() {
    return new StorageSize(content.getSizeBytes(), content.getSizeBytes());
  }

  @Override
  public long estimateRangeBytes(byte[] startKey, byte[] endKey) {
    return content.getSizeBytes() - content.deleteRange(startKey, endKey).getSizeBytes();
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

  /** The tier's memory is on the heap, because a crashed process releases nothing. */
  private StorageSession createSession(EventLoop loop) {
    var session = new Session(loop);
    sessionsByLoopIndex.put(loop.getIndex(), session);
    return new TieredSession(loop, session, sessionTierBytes, ByteBuffer::allocate, MAX_LOAD_COUNT);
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

  private final class Session implements DiskSession {
    private final class TreeReader implements DiskReader {
      private final ImmutableTree tree;
      private final Runnable readListener;

      TreeReader(ImmutableTree tree, Runnable readListener) {
        this.tree = tree;
        this.readListener = readListener;
      }

      @Override
      public byte @Nullable [] get(byte[] key, boolean mayBlock) {
        if (!mayBlock && !isResident(key)) {
          return MISS;
        }
        readListener.run();
        return tree.get(key);
      }

      @Override
      public boolean scan(
          byte[] startKey,
          byte[] endKey,
          boolean descending,
          boolean mayBlock,
          StorageReader.Visitor visitor) {
        boolean[] isComplete = {mayBlock || isResident(descending ? endKey : startKey)};
        if (isComplete[0]) {
          tree.scan(
              startKey,
              endKey,
              descending,
              (key, value) -> {
                isComplete[0] = mayBlock || isResident(key);
                return isComplete[0] && visitor.visit(key, value);
              });
        }
        if (isComplete[0]) {
          readListener.run();
        }
        return isComplete[0];
      }
    }

    private final EventLoop loop;
    private final List<Write> submittedWrites = new ArrayList<>();
    private final SortedMap<Integer, List<Write>> batchesByGroupId = new TreeMap<>();

    Session(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public byte @Nullable [] get(byte[] key, boolean mayBlock) {
      return new TreeReader(content, () -> {}).get(key, mayBlock);
    }

    @Override
    public boolean scan(
        byte[] startKey,
        byte[] endKey,
        boolean descending,
        boolean mayBlock,
        StorageReader.Visitor visitor) {
      return new TreeReader(content, () -> {})
          .scan(startKey, endKey, descending, mayBlock, visitor);
    }

    /** The loader sees no later write, which is the worst case. */
    @Override
    public Loader getLoader() {
      var reader = new TreeReader(content, loadListener);
      return reads -> reads.accept(reader);
    }

    @Override
    public long estimateGroupBytes(int groupId) {
      return SimulatedStorage.this.estimateGroupBytes(groupId);
    }

    @Override
    public void submitKey(byte[] key) {
      submitGroup(Storage.getGroupId(key));
    }

    @Override
    public void submitRange(byte[] startKey, byte[] endKey) {
      IntStream.rangeClosed(Storage.getGroupId(startKey), Storage.getGroupId(endKey))
          .forEach(this::submitGroup);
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
      submitRange(startKey, endKey);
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
    public GroupLoader openGroupLoader(int groupId) {
      return new GroupLoader() {
        private final ByteArrayOutputStream file = new ByteArrayOutputStream();

        @Override
        public void addFilePart(byte[] part) {
          file.writeBytes(part);
        }

        @Override
        public void put(byte[] key, byte[] value) {
          Session.this.put(key, value);
        }

        @Override
        public void finish() {
          SimulatedExporter.putPairs(file.toByteArray(), this);
          submitGroup(groupId);
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public StorageSnapshot createSnapshot(int groupId) {
      return content;
    }

    private boolean isResident(byte[] key) {
      int percent = missPercent.getAsInt();
      long period = loop.getMonotonicMillis() / RESIDENCY_MILLIS;
      return percent == 0
          || Math.floorMod(
                  HashCommon.murmurHash3((period << Integer.SIZE) ^ Arrays.hashCode(key)), 100)
              >= percent;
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
