package io.kindb.transaction.undo;

import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What an undo has restored and skipped, or would, by table and reason. */
public final class UndoReport {
  public static final int MAX_KEY_COUNT = 100;

  /** Unlike the order in which responses and batches finish, it is the same in every run. */
  private static final Comparator<Position> POSITION_ORDER =
      Comparator.<Position>comparingInt(position -> position.page().partitionId())
          .thenComparingLong(position -> position.page().pageId())
          .thenComparingInt(Position::index);

  private record Position(UndoItem.PageAddress page, int index) {}

  /** What happens to a deleted row or a nulled reference. */
  public enum Outcome {
    RESTORED,
    ALREADY_RESTORED,
    SKIPPED
  }

  /**
   * The changes that are counted together.
   *
   * @param reason empty unless they are skipped
   */
  public record Category(int tableId, boolean isReference, Outcome outcome, String reason) {}

  /** The number of changes in a category, and the primary keys of the first skipped ones. */
  public static final class Tally {
    private final SortedMap<Position, List<Object>> keysByPosition = new TreeMap<>(POSITION_ORDER);
    private long count;

    public long getCount() {
      return count;
    }

    public List<List<Object>> getKeys() {
      return List.copyOf(keysByPosition.values());
    }
  }

  private final SortedMap<Category, Tally> talliesByCategory =
      new TreeMap<>(
          Comparator.comparing(Category::outcome)
              .thenComparing(Category::isReference)
              .thenComparingInt(Category::tableId)
              .thenComparing(Category::reason));

  public SortedMap<Category, Tally> getTallies() {
    return talliesByCategory;
  }

  /** {@code keyValues} is null unless the change is skipped and its key is known. */
  void addChange(Category category, UndoItem item, @Nullable List<Object> keyValues) {
    Tally tally = talliesByCategory.computeIfAbsent(category, _ -> new Tally());
    tally.count++;
    if (keyValues != null) {
      tally.keysByPosition.put(new Position(item.page(), item.index()), keyValues);
      if (tally.keysByPosition.size() > MAX_KEY_COUNT) {
        tally.keysByPosition.pollLastEntry();
      }
    }
  }
}
