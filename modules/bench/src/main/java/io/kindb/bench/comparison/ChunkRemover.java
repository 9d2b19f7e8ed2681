package io.kindb.bench.comparison;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Shortens a failing script by removing ever smaller chunks of it. The last element stays. */
public final class ChunkRemover {
  /** A failing script that replays can shorten. */
  public interface Reduction<T> {
    List<T> getScript();

    /** Replays {@code candidate}, and adopts the result if it fails in the same way. */
    void tryScript(List<T> candidate) throws SQLException;
  }

  private ChunkRemover() {}

  /** Goes backwards, so that an element's dependants are removed before the element is tried. */
  public static <T> void removeChunks(Reduction<T> reduction) throws SQLException {
    for (int size = Integer.highestOneBit(reduction.getScript().size()); size > 0; size /= 2) {
      for (int end = reduction.getScript().size() - 1;
          end > 0;
          end = Math.min(end - size, reduction.getScript().size() - 1)) {
        var candidate = new ArrayList<>(reduction.getScript());
        candidate.subList(Math.max(0, end - size), end).clear();
        reduction.tryScript(candidate);
      }
    }
  }
}
