package io.kindb.cli.backup;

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
import java.util.stream.Collectors;

/**
 * The references without a parent that NOT VALID foreign keys allow, and that no cascade removes.
 *
 * <p>One snapshot cannot tell them from unfinished cascade steps. But a NOT VALID key accepts no
 * new ones, so a key that has no orphans at one snapshot is dangling at no later one. The other
 * keys are <i>candidates</i>. The dump keeps their rows if they still have orphans after the
 * running cascades have ended, and otherwise takes a new snapshot, with fewer candidates.
 */
final class DanglingReferences {
  /** One confirmation is wrong if the parent was created and deleted again just before it. */
  private static final int CONFIRMATION_COUNT = 3;

  private static final long POLL_MILLIS = 200;

  /** A rewrite, which can add dangling references, gives its table a new OID. */
  private record SurveyId(long constraintOid, long childOid, long parentOid) {
    SurveyId(DumpReference reference) {
      this(reference.oid(), reference.child().oid(), reference.parent().oid());
    }
  }

  private final ConnectionSource source;
  private final Progress progress;
  private final Map<SurveyId, Set<String>> candidatesById = new HashMap<>();

  DanglingReferences(ConnectionSource source, Progress progress) {
    this.source = source;
    this.progress = progress;
  }

  /**
   * Returns the candidates among {@code orphanKeys}, which are all keys of {@code reference}
   * without a parent at the newest snapshot. No other key is a candidate afterwards.
   */
  Set<String> selectCandidates(DumpReference reference, Set<String> orphanKeys) {
    var id = new SurveyId(reference);
    var candidates = new HashSet<>(reference.validated() ? Set.<String>of() : orphanKeys);
    candidates.retainAll(candidatesById.getOrDefault(id, orphanKeys));
    candidatesById.put(id, candidates);
    return candidates;
  }

  /**
   * Fails with SQLSTATE 40001 unless later snapshots confirm all candidates of {@code references}.
   */
  void confirmCandidates(List<DumpReference> references)
      throws SQLException, IOException, InterruptedException {
    var expectedKeysById = new HashMap<>(candidatesById);
    expectedKeysById
        .keySet()
        .retainAll(references.stream().map(SurveyId::new).collect(Collectors.toSet()));
    expectedKeysById.values().removeIf(Set::isEmpty);
    for (int index = 0; index < CONFIRMATION_COUNT && !expectedKeysById.isEmpty(); index++) {
      if (!surveyLaterSnapshot(expectedKeysById.keySet()).equals(expectedKeysById)) {
        throw new SQLException(
            "rows without a parent under a NOT VALID key have changed since the snapshot", "40001");
      }
    }
  }

  private Map<SurveyId, Set<String>> surveyLaterSnapshot(Set<SurveyId> ids)
      throws SQLException, IOException, InterruptedException {
    try (Connection connection = source.openConnection()) {
      awaitRunningCascades(connection);
      var snapshot = new SnapshotReader(connection);
      var finder = new OrphanFinder(snapshot, progress);
      var keysById = new HashMap<SurveyId, Set<String>>();
      for (DumpReference reference : new SchemaReader(snapshot).listReferences()) {
        var id = new SurveyId(reference);
        if (ids.contains(id)) {
          keysById.put(id, selectCandidates(reference, finder.findOrphans(reference)));
        }
      }
      return keysById;
    }
  }

  private void awaitRunningCascades(Connection connection)
      throws SQLException, InterruptedException {
    Set<String> cascades = listCascades(connection);
    if (!cascades.isEmpty()) {
      progress.printStep("Waiting for the running cascades");
    }
    while (!cascades.isEmpty()) {
      Thread.sleep(POLL_MILLIS);
      cascades.retainAll(listCascades(connection));
    }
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
