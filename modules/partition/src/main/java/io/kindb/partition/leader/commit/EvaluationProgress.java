package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the evaluation of a prepare has come. A huge one continues in later turns of the event
 * loop, and its commit locks keep the conditions that it has checked true meanwhile.
 */
final class EvaluationProgress {
  /** The conditions and writes of one turn, which takes tens of milliseconds. */
  static final int MAX_TURN_ITEM_COUNT = 16_384;

  final boolean deletesTree;

  /** Whether the evaluation may take several turns. */
  final boolean isSliced;

  /** The keys of the {@link Write.DeleteRow}s among the counted writes. */
  final List<byte[]> deletedKeys = new ArrayList<>(0);

  /** Those of the counted writes, or null unless the change log needs them as they are. */
  @Nullable List<Mutation.BeforeImage> beforeImages;

  @Nullable DeleteStager stager;
  DeleteEvaluator.@Nullable SlicedDeletes slicedDeletes;

  /** That of the condition at {@link #checkedConditionCount}, if it needs several turns. */
  @Nullable EntryRangeCheck rangeCheck;

  int checkedConditionCount;
  int countedWriteCount;
  private int turnItemCount;
  private int turnCount;

  EvaluationProgress(PartitionRequest.Prepare request) {
    isSliced = request.conditions().size() + request.writes().size() > MAX_TURN_ITEM_COUNT;
    deletesTree =
        request.deleteIntent() != null
            && request.writes().stream().anyMatch(Write.DeleteTreeRow.class::isInstance);
  }

  /** Begins again after the evaluation has dropped its rows. The staged ones stay valid. */
  void restart() {
    checkedConditionCount = 0;
    rangeCheck = null;
    countedWriteCount = 0;
    deletedKeys.clear();
    slicedDeletes = null;
  }

  int getTurnCount() {
    return turnCount;
  }

  /** Returns whether the turn is the first. */
  boolean beginTurn() {
    turnItemCount = 0;
    return turnCount++ == 0;
  }

  /** Returns the end of the items from {@code startIndex} on that this turn handles. */
  int takeItems(int startIndex, int itemCount) {
    int takenCount =
        isSliced
            ? Math.min(itemCount - startIndex, MAX_TURN_ITEM_COUNT - turnItemCount)
            : itemCount - startIndex;
    turnItemCount += takenCount;
    return startIndex + takenCount;
  }
}
