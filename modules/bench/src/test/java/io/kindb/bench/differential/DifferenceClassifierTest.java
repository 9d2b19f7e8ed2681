package io.kindb.bench.differential;

import static io.kindb.bench.differential.ForeignKeySpec.CASCADE;
import static io.kindb.bench.differential.ForeignKeySpec.NO_ACTION;
import static io.kindb.bench.differential.ForeignKeySpec.RESTRICT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each rule explains its own kind of difference, and not a defect that resembles it. */
class DifferenceClassifierTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  private static final ColumnSpec ID = new ColumnSpec("id", ValueType.INTEGER, true, "");
  private static final ColumnSpec OWNER = new ColumnSpec("owner_id", ValueType.INTEGER, false, "");
  private static final ColumnSpec LINK = new ColumnSpec("link_id", ValueType.INTEGER, false, "");
  private static final List<TableSpec> TABLES =
      Stream.of("a", "b", "c")
          .map(name -> new TableSpec(name, List.of(ID, OWNER, LINK), List.of(ID), List.of()))
          .toList();
  private static final String CHAIN_ROWS =
      "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1, 1); INSERT INTO c VALUES (1, 1, 1)";
  private static final TestStatement DELETE_ROOT = new TestStatement.Delete("a", "id = 1", "");

  @Test
  void anotherSqlStateIsExplainedOnlyIfItsConstraintIsViolatedToo() throws Exception {
    String rows = "INSERT INTO a VALUES (1)";
    var insert = new TestStatement.Insert("a", List.of("(1)", "(NULL)"), "");

    assertThat(classifyDifference(List.of(), rows, insert, createFailure("23502")))
        .contains(Explanation.SEVERAL_VIOLATIONS);
    assertThat(classifyDifference(List.of(), rows, insert, createFailure("23503"))).isEmpty();
  }

  @Test
  void shiftOfKeysDependsOnRowOrder() throws Exception {
    String rows = "INSERT INTO a VALUES (1), (2)";
    var update = new TestStatement.Update("a", "id = id + 1", "true", "");

    assertThat(classifyDifference(List.of(), rows, update, createSuccess(2, "2", "3")))
        .contains(Explanation.ROW_OR_TRIGGER_ORDER);
    assertThat(classifyDifference(List.of(), rows, update, createSuccess(2, "2", "4"))).isEmpty();
  }

  @Test
  void upsertMayTakeAKeyThatALaterTupleFrees() throws Exception {
    String rows = "INSERT INTO a VALUES (1), (2)";
    var upsert =
        new TestStatement.Insert(
            "a", List.of("(1)", "(2)"), " ON CONFLICT (id) DO UPDATE SET id = a.id + 1");

    assertThat(classifyDifference(List.of(), rows, upsert, createSuccess(2, "2", "3")))
        .contains(Explanation.ROW_OR_TRIGGER_ORDER);
    assertThat(classifyDifference(List.of(), rows, upsert, createSuccess(2, "1", "3"))).isEmpty();
  }

  @Test
  void updateMayReportTheViolationOfAnyOfItsRows() throws Exception {
    var foreignKeys = List.of(createForeignKey("b", OWNER, "a", RESTRICT));
    String rows = "INSERT INTO a VALUES (1), (2); INSERT INTO b VALUES (1, 2)";
    var update = new TestStatement.Update("a", "id = 3", "true", "");

    assertThat(classifyDifference(foreignKeys, rows, update, createFailure("23503")))
        .contains(Explanation.SEVERAL_VIOLATIONS);
    assertThat(classifyDifference(foreignKeys, rows, update, createFailure("23502"))).isEmpty();
  }

  @Test
  void noActionMayWaitForADeeperCascadeButRestrictMayNot() throws Exception {
    assertThat(
            classifyDifference(createDiamond(NO_ACTION), CHAIN_ROWS, DELETE_ROOT, createSuccess(1)))
        .contains(Explanation.CHECK_BEFORE_CASCADE);
    assertThat(
            classifyDifference(createDiamond(RESTRICT), CHAIN_ROWS, DELETE_ROOT, createSuccess(1)))
        .isEmpty();
  }

  @Test
  void restrictMayRefuseARowThatACascadeRemovesButNoActionMayNot() throws Exception {
    Function<String, List<ForeignKeySpec>> createSiblings =
        action ->
            List.of(
                createForeignKey("b", OWNER, "a", CASCADE),
                createForeignKey("c", OWNER, "a", CASCADE),
                createForeignKey("c", LINK, "b", action));

    assertThat(
            classifyDifference(
                createSiblings.apply(RESTRICT),
                CHAIN_ROWS,
                DELETE_ROOT,
                createViolation("c_link_id")))
        .contains(Explanation.CASCADE_BEFORE_RESTRICT);
    assertThat(
            classifyDifference(
                createSiblings.apply(RESTRICT),
                CHAIN_ROWS,
                DELETE_ROOT,
                createViolation("c_owner_id")))
        .isEmpty();
    assertThat(
            classifyDifference(
                createSiblings.apply(NO_ACTION),
                CHAIN_ROWS,
                DELETE_ROOT,
                createViolation("c_link_id")))
        .isEmpty();
  }

  @Test
  void setNullMayRefuseBehindAnotherViolationButNoActionMayNot() throws Exception {
    Function<String, List<ForeignKeySpec>> createKeys =
        action ->
            List.of(
                createForeignKey("b", OWNER, "a", CASCADE),
                createForeignKey("b", LINK, "a", RESTRICT),
                createForeignKey("c", OWNER, "a", CASCADE),
                createForeignKey("c", ID, "b", action));
    String rows = CHAIN_ROWS + "; INSERT INTO b VALUES (2, NULL, 1)";

    assertThat(
            classifyDifference(
                createKeys.apply("SET NULL"), rows, DELETE_ROOT, createNullViolation("c", "id")))
        .contains(Explanation.CASCADE_BEFORE_RESTRICT);
    assertThat(
            classifyDifference(
                createKeys.apply("SET NULL"), rows, DELETE_ROOT, createNullViolation("b", "id")))
        .isEmpty();
    assertThat(
            classifyDifference(
                createKeys.apply(NO_ACTION), rows, DELETE_ROOT, createNullViolation("c", "id")))
        .isEmpty();
  }

  @Test
  void alterationMayReportTheViolationOfAnyStoredRow() throws Exception {
    try (var connection = new TestConnection(POSTGRES.getDatabase(), 0)) {
      connection.executeSql(
          "BEGIN; CREATE TABLE altered (id int); INSERT INTO altered VALUES (1), (1)");
      var probe = new AlterationProbe(connection, "ALTER TABLE altered ADD PRIMARY KEY (id)");

      assertThat(probe.isHiddenViolation("23502")).isFalse();
      connection.executeSql("INSERT INTO altered VALUES (NULL)");
      assertThat(probe.isHiddenViolation("23502")).isTrue();
      assertThat(connection.queryRows("SELECT * FROM altered")).hasSize(3);
    }
  }

  @Test
  void refusalIsExplainedOnlyIfTheReferenceConfirmsItsCause() throws Exception {
    try (var connection = new TestConnection(POSTGRES.getDatabase(), 0);
        var idleConnection = new TestConnection(POSTGRES.getDatabase(), 0)) {
      connection.executeSql(
          "BEGIN; CREATE TABLE refused (id numeric PRIMARY KEY, same numeric, other int CHECK (other > 0))");
      var probe = new RefusalProbe(connection, idleConnection, "refused", /* hasQueried= */ true);

      assertThat(findRefusal(probe, "other", "a foreign key from"))
          .contains(Explanation.REFUSED_KEY_TYPES);
      assertThat(findRefusal(probe, "same", "a foreign key from")).isEmpty();
      assertThat(findRefusal(probe, "other", "ON DELETE SET NULL on"))
          .contains(Explanation.REFUSED_SET_NULL);
      assertThat(findRefusal(probe, "same", "ON DELETE SET NULL on")).isEmpty();
      assertThat(findRefusal(probe, "other", "DROP COLUMN")).isEmpty();
      assertThat(findRefusal(probe, "other", "under REPEATABLE READ")).isEmpty();
      connection.executeSql("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(findRefusal(probe, "other", "under REPEATABLE READ"))
          .contains(Explanation.REFUSED_AFTER_SNAPSHOT);
    }
  }

  private static Optional<Explanation> findRefusal(
      RefusalProbe probe, String column, String message) throws Exception {
    return probe.findRefusal(
        new TestStatement.SchemaChange(
            "ALTER TABLE refused ADD FOREIGN KEY (%s) REFERENCES refused ON DELETE SET NULL"
                .formatted(column)),
        new Outcome.Failure("0A000", message, "", "", ""));
  }

  private static List<ForeignKeySpec> createDiamond(String action) {
    return List.of(
        createForeignKey("b", OWNER, "a", CASCADE),
        createForeignKey("c", OWNER, "b", CASCADE),
        createForeignKey("c", LINK, "a", action));
  }

  private static ForeignKeySpec createForeignKey(
      String table, ColumnSpec column, String parent, String onDelete) {
    return new ForeignKeySpec(
        table + "_" + column.name(),
        table,
        List.of(column),
        parent,
        List.of(ID),
        false,
        onDelete,
        NO_ACTION,
        "");
  }

  private static Difference.Effect createFailure(String sqlState) {
    return new Difference.Effect(new Outcome.Failure(sqlState, "", "", "", ""), null);
  }

  private static Difference.Effect createViolation(String constraint) {
    return new Difference.Effect(new Outcome.Failure("23503", "", "", "", constraint), null);
  }

  private static Difference.Effect createNullViolation(String table, String column) {
    return new Difference.Effect(new Outcome.Failure("23502", "", table, column, ""), null);
  }

  /** Returns an effect after which only table a has rows. */
  private static Difference.Effect createSuccess(int rowCount, String... remainingIds) {
    List<ResultRow> rows =
        Stream.of(remainingIds).map(id -> new ResultRow(Arrays.asList(id, null, null))).toList();
    return new Difference.Effect(
        new Outcome.RowCount(rowCount),
        new Contents(new TreeMap<>(Map.of("a", rows, "b", List.of(), "c", List.of()))));
  }

  private static Optional<Explanation> classifyDifference(
      List<ForeignKeySpec> foreignKeys,
      String rowsSql,
      TestStatement statement,
      Difference.Effect subject)
      throws Exception {
    var schema = new SchemaSpec(TABLES, foreignKeys, List.of(), List.of());
    try (var connection = new TestConnection(POSTGRES.getDatabase(), 0)) {
      connection.executeSql(schema.formatDrop());
      connection.executeSql(String.join("; ", schema.formatCreate()) + "; " + rowsSql);
      Contents before = Contents.readFrom(connection, schema);
      var reference =
          new Difference.Effect(
              statement.executeOn(connection), Contents.readFrom(connection, schema));
      assertThat(reference.matchesEffect(subject)).isFalse();
      var difference = new Difference(statement, List.of(), before, reference, subject);
      return new DifferenceClassifier(connection, schema, difference).findExplanation();
    }
  }
}
