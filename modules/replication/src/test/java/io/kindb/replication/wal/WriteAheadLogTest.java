package io.kindb.replication.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.ReplicationOptions;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteAheadLogTest {
  private static final int SALT = 7;
  private static final int SEGMENT_BYTES = 200;
  private static final ReplicationOptions OPTIONS =
      new ReplicationOptions(SEGMENT_BYTES, 1_000, 1_000, 0, 100, 700, 100, 1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode(2);
  private final Disk disk = node.getDisk();
  private final List<String> recoveredTexts = new ArrayList<>();
  private WriteAheadLog wal;
  private WalWriter writer;

  @Test
  void backlogIsLimitedByTheMemoryBudget() {
    restart(disk, 0);
    int recordCount = 0;
    while (!writer.isBacklogged()) {
      writer.beginRecord();
      writer.finishRecord(new byte[1 << 20]);
      recordCount++;
    }
    assertThat((long) recordCount << 20)
        .isEqualTo(node.getProcess().getMemoryBudget().getCapacityBytes() / 8);
  }

  @Test
  void recoversRecordsOfAllSizesAcrossSegments() {
    restart(disk, 0);
    List<String> texts = List.of("a", "b".repeat(150), "c".repeat(5 * SEGMENT_BYTES), "", "e");
    List<Long> positions = texts.stream().map(this::appendDurably).toList();
    restart(disk, 0);
    assertThat(recoveredTexts).isEqualTo(texts);
    assertThat(positions).map(position -> wal.readRecord(position).readString()).isEqualTo(texts);
  }

  @Test
  void retainedSegmentsHoldNoOpenFile() {
    var openCount = new AtomicInteger();
    Disk countingDisk = createCountingDisk(openCount);
    restart(countingDisk, 0);
    List<String> texts =
        IntStream.range(0, 100).mapToObj(index -> "a".repeat(150) + index).toList();
    List<Long> positions = texts.stream().map(this::appendDurably).toList();
    assertThat(disk.listFiles("wal")).hasSize(100);
    assertThat(openCount).hasValue(1);

    assertThat(positions).map(position -> wal.readRecord(position).readString()).isEqualTo(texts);
    assertThat(openCount).hasValue(1 + SegmentFiles.MAX_IDLE_READER_COUNT);
    wal.close();
    restart(countingDisk, 0);
    assertThat(openCount).hasValue(0);

    positions.forEach(wal::readRecord);
    wal.reclaimSegments(positions.getLast());
    assertThat(openCount).hasValue(1);
  }

  @Test
  void recoversOneFrameOfCopiedAndAttachedPayloads() {
    restart(disk, 0);
    List<String> texts = List.of("a", "b".repeat(5_000), "c".repeat(300_000), "d");
    texts.forEach(text -> append(writer, text));
    simulation.runUntil(() -> wal.getDurablePosition() > 0);

    restart(disk, 0);

    assertThat(recoveredTexts).isEqualTo(texts);
  }

  @Test
  void extendsFileAheadOfItsFrames() {
    restart(disk, 0);

    appendDurably("a");

    assertThat(disk.openFile("wal/000000.wal").getSizeBytes()).isEqualTo(SEGMENT_BYTES);
  }

  @Test
  void recordsOfTwoLoopsShareOneFrame() {
    restart(disk, 0);
    long firstPosition = append(writer, "a");
    long secondPosition =
        append(
            new WalWriter(wal, node.getProcess().getStorage(), node.getProcess().getEventLoop(1)),
            "b");
    simulation.runFor(10);
    assertThat(wal.getDurablePosition())
        .isEqualTo(FrameFormat.HEADER_BYTES + 2 * (secondPosition - firstPosition));
  }

  @Test
  void dropsALastFrameThatIsTornAtAnyByteAndAppendsInItsPlace() {
    restart(disk, 0);
    appendDurably("kept");
    long frameStart = wal.getDurablePosition();
    for (long offset = frameStart; offset < frameStart + 34; offset++) {
      appendDurably("torn");
      flipByte("wal/000000.wal", offset);
      restart(disk, 0);
      assertThat(recoveredTexts).containsExactly("kept");
    }
    appendDurably("new");
    restart(disk, 0);
    assertThat(recoveredTexts).containsExactly("kept", "new");
  }

  @Test
  void refusesCorruptionOfAnyByteBeforeTheLastFrame() {
    restart(disk, 0);
    for (int i = 0; i < 8; i++) {
      appendDurably("0123456789");
    }
    for (String name : List.of("wal/000000.wal", "wal/000001.wal")) {
      for (int offset = 0; offset < 80; offset++) {
        flipByte(name, offset);
        assertThatThrownBy(() -> restart(disk, 0)).isInstanceOf(InvalidStoreException.class);
        flipByte(name, offset);
      }
    }
  }

  @Test
  void refusesToReadACorruptRecord() {
    restart(disk, 0);
    long position = appendDurably("text");
    flipByte("wal/000000.wal", position + FrameFormat.RECORD_HEADER_BYTES);
    assertThatThrownBy(() -> wal.readRecord(position)).isInstanceOf(InvalidStoreException.class);
  }

  @Test
  void reusesSegmentsWithoutRecoveringTheirOldRecords() {
    restart(disk, 0);
    long firstPosition = appendDurably("old");
    for (int i = 0; i < 100; i++) {
      appendDurably("old");
      wal.reclaimSegments(wal.getDurablePosition());
    }
    long checkpointPosition = wal.getDurablePosition();
    appendDurably("new");
    assertThat(wal.readRecord(firstPosition)).isNull();
    assertThat(disk.listFiles("wal")).hasSize(2);
    restart(disk, checkpointPosition);
    assertThat(recoveredTexts).containsExactly("new");
  }

  @Test
  void failedSyncStopsTheNodeAndAcknowledgesNothing() {
    restart(createDiskWithFailingSync(), 0);
    var durable = new Promise<Unit>();
    append(writer, "lost");
    writer.runWhenDurable(() -> durable.complete(Unit.VALUE));
    assertThatThrownBy(() -> simulation.runFor(10)).hasMessageContaining("No space left");
    assertThat(durable.isDone()).isFalse();
    assertThat(wal.getDurablePosition()).isZero();
  }

  /** A frame that one recovery has read must survive the next crash too. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomCrashesKeepAPrefixWithEveryAcknowledgedRecord(long seed) {
    var random = new SplittableRandom(seed);
    restart(disk, 0);
    for (int round = 0; round < 150; round++) {
      var appendedTexts = new ArrayList<>(recoveredTexts);
      var durableTexts = new ArrayList<>(recoveredTexts);
      for (int count = random.nextInt(6); count > 0; count--) {
        String text =
            round + "x".repeat(random.nextInt(random.nextBoolean() ? 20 : 3 * SEGMENT_BYTES));
        appendedTexts.add(text);
        append(writer, text);
        writer.runWhenDurable(() -> durableTexts.add(text));
        simulation.runFor(random.nextInt(2));
      }
      if (random.nextInt(3) > 0) {
        node.crash();
      }
      restart(disk, 0);
      assertThat(recoveredTexts)
          .hasSizeBetween(durableTexts.size(), appendedTexts.size())
          .isEqualTo(appendedTexts.subList(0, recoveredTexts.size()));
    }
  }

  private void restart(Disk walDisk, long replayPosition) {
    node.kill();
    EventLoop loop = node.start().getEventLoop(0);
    recoveredTexts.clear();
    wal =
        WriteAheadLog.open(
            walDisk,
            OPTIONS,
            SALT,
            replayPosition,
            /* isTruncationAccepted= */ false,
            (_, content) -> recoveredTexts.add(content.readString()));
    writer = new WalWriter(wal, node.getProcess().getStorage(), loop);
  }

  private static long append(WalWriter target, String text) {
    target.beginRecord().writeVarInt(text.length());
    return target.finishRecord(text.getBytes(StandardCharsets.UTF_8));
  }

  private long appendDurably(String text) {
    long position = append(writer, text);
    var durable = new Promise<Unit>();
    writer.runWhenDurable(() -> durable.complete(Unit.VALUE));
    simulation.await(durable);
    return position;
  }

  private void flipByte(String name, long offset) {
    Disk.DiskFile file = disk.openFile(name);
    file.write(offset, new byte[] {(byte) ~file.read(offset, 1)[0]}, 0, 1);
  }

  private Disk createCountingDisk(AtomicInteger openCount) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              return result instanceof Disk.DiskFile file ? countFile(file, openCount) : result;
            });
  }

  private static Object countFile(Disk.DiskFile file, AtomicInteger openCount) {
    openCount.incrementAndGet();
    return Proxy.newProxyInstance(
        Disk.class.getClassLoader(),
        new Class<?>[] {Disk.DiskFile.class},
        (_, method, arguments) -> {
          openCount.addAndGet(method.getName().equals("close") ? -1 : 0);
          return method.invoke(file, arguments);
        });
  }

  private Disk createDiskWithFailingSync() {
    Disk.DiskFile file =
        createProxy(
            Disk.DiskFile.class,
            methodName -> {
              if (methodName.equals("sync")) {
                throw new UncheckedIOException(new IOException("No space left on device"));
              }
              return methodName.equals("getSizeBytes") ? 0L : null;
            });
    return createProxy(Disk.class, methodName -> methodName.equals("openFile") ? file : List.of());
  }

  private static <T> T createProxy(Class<T> type, Function<String, Object> resultByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultByMethodName.apply(method.getName())));
  }
}
