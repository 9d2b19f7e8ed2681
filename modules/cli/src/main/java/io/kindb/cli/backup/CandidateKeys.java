package io.kindb.cli.backup;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.Consumer;

/** The keys of one NOT VALID foreign key that had orphans at every surveyed snapshot. */
final class CandidateKeys {
  private static final class RowCounts {
    long previous;
    long current;
  }

  private final Map<String, RowCounts> countsByKey = new Object2ObjectOpenHashMap<>();
  private int stableSurveyCount;

  boolean isEmpty() {
    return countsByKey.isEmpty();
  }

  /** Returns the number of the latest surveys between which no candidate has gained rows. */
  int getStableSurveyCount() {
    return stableSurveyCount;
  }

  /**
   * Removes the candidates without orphans at the snapshot of {@code finder}, and returns whether
   * there were any. Passes the orphans' other keys to {@code doomedKeyConsumer}.
   */
  boolean surveySnapshot(
      DumpReference reference, OrphanFinder finder, Consumer<String> doomedKeyConsumer)
      throws SQLException, IOException {
    countsByKey.values().forEach(counts -> counts.current = 0);
    finder.findOrphans(
        reference,
        key -> {
          RowCounts counts =
              stableSurveyCount == 0
                  ? countsByKey.computeIfAbsent(key, _ -> new RowCounts())
                  : countsByKey.get(key);
          if (counts == null) {
            doomedKeyConsumer.accept(key);
          } else {
            counts.current++;
          }
        });
    stableSurveyCount++;
    for (RowCounts counts : countsByKey.values()) {
      if (counts.current > counts.previous) {
        stableSurveyCount = 1;
      }
      counts.previous = counts.current;
    }
    return countsByKey.values().removeIf(counts -> counts.current == 0);
  }
}
