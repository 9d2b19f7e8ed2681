package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Rows with enum, array, json, interval and time columns, while the enum gains labels and the table
 * gains and loses plain, partial, expression and GIN indexes. Each row repeats its label in the
 * first three, and labels sort as their texts do, so every query can check its own snapshot.
 */
final class DocumentWorkload implements Workload {
  private static final int DOCUMENT_COUNT = 40;
  private static final int AUTHOR_COUNT = 4;
  private static final int SLUG_COUNT = 30;
  private static final int RANK_COUNT = 6;
  private static final String LAST_LABEL = "l999";

  /** Each statement is idempotent. */
  private static final List<String> SCHEMA_CHANGES =
      List.of(
          "CREATE INDEX IF NOT EXISTS documents_state ON documents (state)",
          "DROP INDEX IF EXISTS documents_state",
          "CREATE INDEX IF NOT EXISTS documents_tags ON documents (tags)",
          "DROP INDEX IF EXISTS documents_tags",
          "CREATE INDEX IF NOT EXISTS documents_estimate ON documents (estimate, due)",
          "DROP INDEX IF EXISTS documents_estimate",
          "CREATE INDEX IF NOT EXISTS documents_body ON documents ((body ->> 'state'))",
          "DROP INDEX IF EXISTS documents_body",
          "CREATE INDEX IF NOT EXISTS documents_unassigned ON documents (slug) WHERE author_id IS NULL",
          "DROP INDEX IF EXISTS documents_unassigned",
          "CREATE UNIQUE INDEX IF NOT EXISTS documents_assigned ON documents (author_id, upper(slug)) WHERE author_id IS NOT NULL AND NOT archived",
          "DROP INDEX IF EXISTS documents_assigned",
          """
          CREATE SCHEMA IF NOT EXISTS archive;
          CREATE TABLE IF NOT EXISTS archive.documents (id serial PRIMARY KEY, state document_state,
            author_id int REFERENCES authors ON DELETE CASCADE);
          INSERT INTO archive.documents (state) VALUES ('l000')""",
          "DROP SCHEMA IF EXISTS archive CASCADE");

  private static final List<String> INDEX_DEFINITIONS =
      List.of(
          "CREATE INDEX IF NOT EXISTS documents_estimate ON documents (estimate, due) WITH (ordered = true)",
          "CREATE INDEX IF NOT EXISTS documents_unassigned ON documents (slug) WITH (ordered = true) WHERE author_id IS NULL",
          "CREATE INDEX IF NOT EXISTS documents_tags ON documents USING gin (tags)",
          "CREATE INDEX IF NOT EXISTS documents_tags ON documents USING gin (author_id, tags, slug gin_trgm_ops)",
          "CREATE INDEX IF NOT EXISTS documents_body ON documents USING gin (parent_id, (body::jsonb)) WHERE NOT archived",
          "CREATE INDEX IF NOT EXISTS documents_body ON documents USING gin (to_tsvector('simple', slug || ' ' || tags[1]))",
          "ALTER TABLE ranks DROP CONSTRAINT ranks_rank_key, ADD CONSTRAINT ranks_rank_key UNIQUE (rank) INITIALLY DEFERRED");

  private static final Set<SqlState> WRITE_ERRORS =
      Set.of(SqlState.FOREIGN_KEY_VIOLATION, SqlState.UNIQUE_VIOLATION);

  private final Choices choices;
  private final RunStatistics statistics;
  private final NavigableSet<String> acknowledgedLabels =
      new TreeSet<>(List.of("l000", LAST_LABEL));

  /** The label that is being added, or the last one that was. */
  private String newestLabel = LAST_LABEL;

  DocumentWorkload(Choices choices, RunStatistics statistics) {
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query(
        """
        CREATE TYPE document_state AS ENUM ('l000', '%s');
        CREATE TABLE authors (id int PRIMARY KEY);
        CREATE TABLE documents (id int PRIMARY KEY, author_id int REFERENCES authors ON DELETE SET NULL,
          parent_id int REFERENCES documents ON DELETE CASCADE, slug text NOT NULL,
          archived boolean NOT NULL, state document_state NOT NULL, tags text[] NOT NULL, body json NOT NULL,
          estimate interval NOT NULL, due time NOT NULL);
        CREATE UNIQUE INDEX documents_slug ON documents (lower(slug)) WHERE NOT archived"""
            .formatted(LAST_LABEL));
    connection.query(
        "CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE, previous int); INSERT INTO ranks SELECT i, i FROM generate_series(0, %d) i"
            .formatted(RANK_COUNT - 1));
    connection.query(INDEX_DEFINITIONS.getLast());
    connection.query(choices.drawElement(INDEX_DEFINITIONS));
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(2, 600, this::writeRows),
        new ClientRole(1, 600, this::checkRows),
        new ClientRole(2, 1_500, this::swapRanks),
        new ClientRole(1, 4_000, this::changeSchema));
  }

  private Promise<Unit> writeRows(Client client) {
    String label = drawLabel();
    boolean labelExists = acknowledgedLabels.contains(label);
    int id = choices.drawIndex(DOCUMENT_COUNT);
    String sql =
        switch (choices.drawIndex(10)) {
          case 0 -> "DELETE FROM documents WHERE id = " + id;
          case 1 -> "DELETE FROM authors WHERE id = " + choices.drawIndex(AUTHOR_COUNT);
          case 2 ->
              "INSERT INTO authors SELECT generate_series(0, %d) ON CONFLICT DO NOTHING"
                  .formatted(AUTHOR_COUNT - 1);
          case 3, 4 ->
              "UPDATE documents SET %s WHERE id = %d"
                  .formatted(
                      choices.drawText(
                          "archived = NOT archived", "slug = " + drawSlug(), "slug = upper(slug)"),
                      id);
          case 5 ->
              formatInsert(id, label)
                  + " ON CONFLICT (lower(slug)) WHERE NOT archived DO UPDATE SET archived = true";
          default ->
              formatInsert(id, label)
                  + " ON CONFLICT (id) DO UPDATE SET state = excluded.state, tags = excluded.tags, body = excluded.body";
        };
    return client
        .execute(sql)
        .map(
            result -> {
              boolean isExpected =
                  result.isTransientFailure()
                      || WRITE_ERRORS.contains(result.getSqlState())
                      || (!labelExists
                          && result.getSqlState() == SqlState.INVALID_TEXT_REPRESENTATION);
              if (!isExpected) {
                result.requireSuccess();
              }
              return Unit.VALUE;
            });
  }

  /** Swaps two ranks in separate statements, or leaves a duplicate that the commit must refuse. */
  private Promise<Unit> swapRanks(Client client) {
    int first = choices.drawIndex(RANK_COUNT);
    int second = choices.drawIndex(RANK_COUNT);
    String sql =
        choices.drawChance(30)
            ? "UPDATE ranks SET rank = %d WHERE id = %d; SELECT 1"
                .formatted(choices.drawIndex(RANK_COUNT + 2), first)
            :
"""
UPDATE ranks SET previous = rank WHERE id = %1$d;
UPDATE ranks SET rank = (SELECT rank FROM ranks WHERE id = %2$d) WHERE id = %1$d;
UPDATE ranks SET rank = (SELECT previous FROM ranks WHERE id = %1$d) WHERE id = %2$d"""
                .formatted(first, second);
    return client
        .execute(sql)
        .map(
            result -> {
              if (!result.isTransientFailure()
                  && (result.error() == null
                      || result.getSqlState() != SqlState.UNIQUE_VIOLATION)) {
                result.requireSuccess();
              }
              return Unit.VALUE;
            });
  }

  private String formatInsert(int id, String label) {
    return "INSERT INTO documents VALUES (%d, %s, %s, %s, false, '%5$s', '{%5$s,NULL}', '{\"state\": \"%5$s\"}', '%6$s', '%6$s'::interval)"
        .formatted(
            id,
            choices.drawText("NULL", Integer.toString(choices.drawIndex(AUTHOR_COUNT))),
            id == 0 || choices.drawChance(40) ? "NULL" : Integer.toString(choices.drawIndex(id)),
            drawSlug(),
            label,
            choices.drawText("1 day", "24:00", "-01:30", "2 days -24:00"));
  }

  private Promise<Unit> checkRows(Client client) {
    String sql = drawCheck();
    return client
        .execute(sql)
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                for (List<@Nullable Object> row : result.requireSuccess().rows()) {
                  checkInvariant(
                      Objects.equals(row.getFirst(), row.getLast()),
                      "%s returned the different values %s",
                      sql,
                      row);
                }
                statistics.countEvent("statement: SELECT of enums, arrays and json");
              }
              return Unit.VALUE;
            });
  }

  /** Returns a query whose two columns must be equal in each row. */
  private String drawCheck() {
    String label = choices.drawElement(List.copyOf(acknowledgedLabels));
    return switch (choices.drawIndex(10)) {
      case 0 -> "SELECT ARRAY[state::text, body ->> 'state', NULL], tags[1] || tags FROM documents";
      case 1 ->
          "SELECT json_agg(id ORDER BY state, id), json_agg(id ORDER BY tags, id) FROM documents";
      case 2 ->
          "SELECT count(*), count(DISTINCT lower(slug)) FROM (SELECT * FROM documents OFFSET 0) d WHERE NOT archived";
      case 5 ->
          """
          WITH RECURSIVE tree AS (
            SELECT id FROM documents d WHERE NOT EXISTS (SELECT FROM documents WHERE id = d.parent_id)
            UNION ALL SELECT d.id FROM tree JOIN documents d ON d.parent_id = tree.id)
          SELECT ARRAY(SELECT id FROM tree ORDER BY id), ARRAY(SELECT id FROM documents ORDER BY id)""";
      case 6 ->
          """
          DECLARE document_cursor CURSOR FOR SELECT state::text, tags[1] FROM documents ORDER BY id;
          MOVE %d IN document_cursor; FETCH ALL FROM document_cursor"""
              .formatted(1 + choices.drawIndex(DOCUMENT_COUNT));
      case 8 -> "SELECT count(*), count(DISTINCT rank) FROM ranks";
      case 7 -> formatComparison(drawSearch(label));
      case 3, 4 ->
          formatComparison(
              choices
                  .drawText("state >= '%s'", "tags = '{%s,NULL}'", "body ->> 'state' = '%s'")
                  .formatted(label));
      default ->
          formatComparison(
              choices.drawText(
                  "NOT archived",
                  "lower(slug) = " + drawSlug() + " AND NOT archived",
                  "estimate = '1 day' AND due < '12:00'",
                  "estimate < '24:00'",
                  "author_id IS NULL",
                  "author_id IS NOT NULL AND NOT archived"));
    };
  }

  private String drawSearch(String label) {
    return choices
        .drawText(
            "tags @> '{%1$s}'",
            "author_id = %2$d AND tags && '{%1$s,l000}'",
            "author_id IN (0, %2$d) AND slug ILIKE 's1%%'",
            "parent_id = %2$d AND NOT archived AND body::jsonb ? 'state'",
            "to_tsvector('simple', slug || ' ' || tags[1]) @@ 's1:* | %1$s'")
        .formatted(label, choices.drawIndex(AUTHOR_COUNT));
  }

  /** OFFSET keeps {@code condition} out of the second scan, which therefore uses no index. */
  private static String formatComparison(String condition) {
    return """
        WITH visible AS (SELECT * FROM documents)
        SELECT ARRAY(SELECT id FROM (SELECT * FROM visible) d WHERE %1$s ORDER BY id),
          ARRAY(SELECT id FROM (SELECT * FROM documents OFFSET 0) d WHERE %1$s ORDER BY id)"""
        .formatted(condition);
  }

  private Promise<Unit> createIndex(Client client) {
    String sql = choices.drawElement(INDEX_DEFINITIONS);
    return client
        .changeSchema(sql)
        .map(
            result -> {
              statistics.countSchemaChange(sql, result.requireSuccess());
              return Unit.VALUE;
            });
  }

  private Promise<Unit> changeSchema(Client client) {
    if (choices.drawChance(35)) {
      return createIndex(client);
    }
    String label = "l%03d".formatted(choices.drawIndex(999));
    if (choices.drawChance(50) || acknowledgedLabels.contains(label)) {
      return client.applySchemaChange(choices.drawElement(SCHEMA_CHANGES), statistics);
    }
    newestLabel = label;
    String sql =
        "ALTER TYPE document_state ADD VALUE IF NOT EXISTS '%s' BEFORE '%s'"
            .formatted(label, acknowledgedLabels.higher(label));
    return client
        .applySchemaChange(sql, statistics)
        .map(
            _ -> {
              acknowledgedLabels.add(label);
              return Unit.VALUE;
            });
  }

  private String drawLabel() {
    return choices.drawChance(50)
        ? newestLabel
        : choices.drawElement(List.copyOf(acknowledgedLabels));
  }

  private String drawSlug() {
    return "'s" + choices.drawIndex(SLUG_COUNT) + "'";
  }
}
