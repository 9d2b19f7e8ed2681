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
import java.util.function.Consumer;

/**
 * The references without a parent that NOT VALID foreign keys allow, and that no cascade removes.
 *
 * <p>One snapshot cannot tell them from unfinished cascade steps. But a NOT VALID key accepts no
 * new ones, so a key that has no orphans at one snapshot is dangling at no later one. The other
 * keys are <i>candidates</i>. The dump keeps their rows if they still have orphans after the
 * running cascades have ended, and otherwise takes a new snapshot, with fewer candidates.
 *
 * <p>Clients that keep deleting dangling rows would fail every such confirmation. So earlier
 * surveys count instead, if no candidate has gained rows and no running cascade can reach the
 * parent table.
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
  private final Map<SurveyId, CandidateKeys> candidatesById = new HashMap<>();
  private Set<Long> cascadeRootOids = Set.of();

  DanglingReferences(ConnectionSource source, Progress progress) {
    this.source = source;
    this.progress = progress;
  }

  /** Must directly follow the start of {@code snapshot}, since the view shows the newest state. */
  void recordRunningCascades(SnapshotReader snapshot) throws SQLException {
    cascadeRootOids = Set.of();
    if (candidatesById.isEmpty()) {
      return;
    }
    Set<String> rootNames =
        Set.copyOf(
            snapshot.queryStrings("SELECT table_name FROM kindb.cascades WHERE error IS NULL"));
    if (!rootNames.isEmpty()) {
      Map<Long, String> namesByOid =
          snapshot.queryMap(
              "SELECT oid, relname FROM pg_catalog.pg_class",
              row -> row.getLong(1),
              row -> row.getString(2));
      // An unknown name can be that of any table, after a rename.
      if (namesByOid.values().containsAll(rootNames)) {
        namesByOid.values().retainAll(rootNames);
      }
      cascadeRootOids = namesByOid.keySet();
    }
  }

  /** Passes the keys of {@code reference} that have orphans, but are no candidates. */
  void surveyReference(
      DumpReference reference, OrphanFinder finder, Consumer<String> doomedKeyConsumer)
      throws SQLException, IOException {
    var id = new SurveyId(reference);
    if (reference.validated()) {
      candidatesById.remove(id);
      finder.findOrphans(reference, doomedKeyConsumer::accept);
    } else {
      candidatesById
          .computeIfAbsent(id, _ -> new CandidateKeys())
          .surveySnapshot(reference, finder, doomedKeyConsumer);
    }
  }

  /**
   * Fails with SQLSTATE 40001 unless other snapshots confirm all candidates of {@code references}.
   */
  void confirmCandidates(List<DumpReference> references)
      throws SQLException, IOException, InterruptedException {
    Set<Long> cascadingOids = findCascadingTables(references);
    var unconfirmedById = new HashMap<SurveyId, CandidateKeys>();
    for (DumpReference reference : references) {
      var id = new SurveyId(reference);
      CandidateKeys candidates = candidatesById.get(id);
      if (candidates != null
          && !candidates.isEmpty()
          && (candidates.getStableSurveyCount() <= CONFIRMATION_COUNT
              || cascadingOids.contains(id.parentOid()))) {
        unconfirmedById.put(id, candidates);
      }
    }
    for (int index = 0; index < CONFIRMATION_COUNT && !unconfirmedById.isEmpty(); index++) {
      if (!confirmAtLaterSnapshot(unconfirmedById)) {
        throw new SQLException(
            "rows without a parent under a NOT VALID key have changed since the snapshot", "40001");
      }
    }
  }

  /** Returns the OIDs of the tables from which the recorded cascades can delete rows. */
  private Set<Long> findCascadingTables(List<DumpReference> references) {
    var oids = new HashSet<>(cascadeRootOids);
    boolean hasGrown = true;
    while (hasGrown) {
      hasGrown = false;
      for (DumpReference reference : references) {
        if (reference.isCascade() && oids.contains(reference.parent().oid())) {
          hasGrown |= oids.add(reference.child().oid());
        }
      }
    }
    return oids;
  }

  private boolean confirmAtLaterSnapshot(Map<SurveyId, CandidateKeys> unconfirmedById)
      throws SQLException, IOException, InterruptedException {
    try (Connection connection = source.openConnection()) {
      awaitRunningCascades(connection);
      var snapshot = new SnapshotReader(connection);
      var finder = new OrphanFinder(snapshot, progress);
      int confirmedCount = 0;
      for (DumpReference reference : new SchemaReader(snapshot).listReferences()) {
        CandidateKeys candidates = unconfirmedById.get(new SurveyId(reference));
        if (candidates != null
            && !reference.validated()
            && !candidates.surveySnapshot(reference, finder, _ -> {})) {
          confirmedCount++;
        }
      }
      return confirmedCount == unconfirmedById.size();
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
