package io.kindb.cli.backup;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The references without a parent that NOT VALID foreign keys allow, and that no cascade removes.
 *
 * <p>One snapshot cannot tell them from unfinished cascade steps. But a NOT VALID key accepts no
 * new ones. So they are surveyed at one snapshot, and the dump uses a later one, at which the
 * cascades of the first have ended. A reference that has lost its parent in between is a step.
 */
final class DanglingReferences {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long POLL_MILLIS = 200;

  /** A rewrite, which can add dangling references, gives its table a new OID. */
  private record SurveyId(long constraintOid, long childOid, long parentOid) {
    SurveyId(DumpReference reference) {
      this(reference.oid(), reference.child().oid(), reference.parent().oid());
    }
  }

  private final ConnectionSource source;
  private final Progress progress;
  private final Map<SurveyId, LongOpenHashSet> keyHashesById = new HashMap<>();
  private boolean mayIncludeSteps;

  DanglingReferences(ConnectionSource source, Progress progress) {
    this.source = source;
    this.progress = progress;
  }

  /**
   * Surveys those of {@code references} that are NOT VALID, once each. Fails with SQLSTATE 40001 if
   * it finds a row without a parent, since the dump then needs a later snapshot.
   */
  void surveyReferences(List<DumpReference> references, OrphanFinder finder)
      throws SQLException, IOException {
    for (DumpReference reference : references) {
      var id = new SurveyId(reference);
      if (!reference.validated() && !keyHashesById.containsKey(id)) {
        var keyHashes = new LongOpenHashSet();
        finder.findOrphans(reference, key -> keyHashes.add(HASHER.hashCharsToLong(key)));
        keyHashesById.put(id, keyHashes);
        mayIncludeSteps |= !keyHashes.isEmpty();
      }
    }
    if (mayIncludeSteps) {
      throw new SQLException(
          "rows without a parent under a NOT VALID key must be compared with a later snapshot",
          "40001");
    }
  }

  /** Waits for the cascades whose steps a survey may have found. Precedes each snapshot. */
  void awaitEarlierCascades() throws SQLException, InterruptedException {
    if (!mayIncludeSteps) {
      return;
    }
    try (Connection connection = source.openConnection()) {
      Set<String> cascades = listCascades(connection);
      if (!cascades.isEmpty()) {
        progress.printStep("Waiting for the running cascades");
      }
      while (!cascades.isEmpty()) {
        Thread.sleep(POLL_MILLIS);
        cascades.retainAll(listCascades(connection));
      }
    }
    mayIncludeSteps = false;
  }

  boolean containsKey(DumpReference reference, String key) {
    LongOpenHashSet keyHashes = keyHashesById.get(new SurveyId(reference));
    return !reference.validated()
        && keyHashes != null
        && keyHashes.contains(HASHER.hashCharsToLong(key));
  }

  /** Omits a cascade with a failing step, which must not prevent a backup. */
  private static Set<String> listCascades(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT catalog_version || ' ' || key FROM kindb.cascades WHERE error IS NULL")) {
      var cascades = new HashSet<String>();
      while (rows.next()) {
        cascades.add(rows.getString(1));
      }
      return cascades;
    }
  }
}
