package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.spill.SpillFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sequence of rows in the temporary file of a statement. */
final class SpilledRun {
  private final Frame frame;
  private final List<SpillFile.Block> blocks = new ArrayList<>();
  private long maxBlockBytes;

  private SpilledRun(Frame frame) {
    this.frame = frame;
  }

  /**
   * Writes {@code source} in blocks that take about {@code blockBytes} of heap or less. {@code
   * blockListener} receives the last row of each.
   */
  static Promise<SpilledRun> writeRun(
      Frame frame, RowSource source, int blockBytes, Consumer<@Nullable Object[]> blockListener) {
    var run = new SpilledRun(frame);
    return source
        .forEachBatch(
            batch ->
                Batches.forEachSerially(
                    splitRows(batch, RowWindow.TARGET_BYTES),
                    rows -> {
                      List<List<@Nullable Object[]>> rowLists = splitRows(rows, blockBytes);
                      rowLists.forEach(block -> blockListener.accept(block.getLast()));
                      return frame
                          .getExecution()
                          .getSpillFile()
                          .appendBlocks(rowLists)
                          .map(run::addBlocks);
                    }))
        .map(_ -> run);
  }

  private static List<List<@Nullable Object[]>> splitRows(
      List<@Nullable Object[]> rows, long partBytes) {
    var parts = new ArrayList<List<@Nullable Object[]>>();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= rows.size(); end++) {
      byteCount += HeapSizes.estimateRowBytes(rows.get(end - 1));
      if (byteCount >= partBytes || end == rows.size()) {
        parts.add(rows.subList(start, end));
        start = end;
        byteCount = 0;
      }
    }
    return parts;
  }

  private Unit addBlocks(List<SpillFile.Block> newBlocks) {
    blocks.addAll(newBlocks);
    newBlocks.forEach(block -> maxBlockBytes = Math.max(maxBlockBytes, block.heapBytes()));
    return Unit.VALUE;
  }

  long getMaxBlockBytes() {
    return maxBlockBytes;
  }

  /**
   * Reads the blocks from {@code startIndex} up to {@code endIndex} or the end. The caller reserves
   * their memory.
   */
  RowSource openBlocks(int startIndex, int endIndex) {
    Iterator<SpillFile.Block> remaining =
        blocks.subList(startIndex, Math.min(endIndex, blocks.size())).iterator();
    return () ->
        remaining.hasNext()
            ? frame.getExecution().getSpillFile().readBlock(remaining.next())
            : RowSource.EMPTY.readBatch();
  }
}
