package io.kindb.control.plan;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static io.kindb.catalog.ReferentialAction.RESTRICT;
import static io.kindb.catalog.ReferentialAction.SET_NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.CatalogEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each expected line is one version: the elements of table {@code t} that are of interest, then its
 * work.
 */
class SchemaChangePlannerTest {
  private Catalog catalog = Catalog.INITIAL;

  @BeforeEach
  void createTables() {
    applyChange(editor -> editor.createTable("p", "id").createTable("t", "id", "a", "b"));
  }

  @Test
  void unchangedCatalogNeedsNoVersion() {
    addKey(CASCADE);
    assertThat(planChange(editor -> editor)).isEmpty();
  }

  @Test
  void tableWithoutParentAppearsAndDisappearsInOneVersion() {
    assertThat(applyChange(editor -> editor.dropTable("t"))).containsExactly("absent");
    assertThat(
            applyChange(
                editor ->
                    editor.createTable("t", "id", "a").addForeignKey("k", "t.a", "t.id", CASCADE)))
        .containsExactly("REVERSE, k CASCADE");
  }

  @Test
  void childTableIsKnownToItsParentWhileItCannotBeWritten() {
    applyChange(editor -> editor.dropTable("t"));
    assertThat(
            applyChange(
                editor ->
                    editor.createTable("t", "id", "a").addForeignKey("k", "t.a", "p.id", CASCADE)))
        .containsExactly("t DELETE_ONLY, REVERSE, k CASCADE", "REVERSE, k CASCADE");
    assertThat(applyChange(editor -> editor.dropTable("t")))
        .containsExactly("t DELETE_ONLY, REVERSE, k CASCADE", "absent");
  }

  @Test
  void columnIsWriteOnlyBetweenAbsentAndPublic() {
    assertThat(applyChange(editor -> editor.addColumn("t", "c")))
        .containsExactly("c WRITE_ONLY", "");
    assertThat(applyChange(editor -> editor.dropColumn("t", "c")))
        .containsExactly("c WRITE_ONLY", "c DROPPED");
  }

  @Test
  void uniqueIndexIsBackfilledAndValidatedWhileWriteOnly() {
    assertThat(applyChange(editor -> editor.addIndex("t", "u", Index.Kind.UNIQUE, "a")))
        .containsExactly(
            "UNIQUE u DELETE_ONLY", "UNIQUE u WRITE_ONLY, Backfill, ValidateUnique", "UNIQUE u");
    assertThat(applyChange(editor -> editor.dropIndex("t", "u")))
        .containsExactly("UNIQUE u WRITE_ONLY", "UNIQUE u DELETE_ONLY", "");
  }

  @Test
  void rowConstraintsAreEnforcedBeforeTheyAreValidated() {
    assertThat(applyChange(editor -> editor.addCheck("t", "a").setNotNull("t", "b", true)))
        .containsExactly(
            "b NOT NULL NOT VALID, CHECK WRITE_ONLY, ValidateRows", "b NOT NULL, CHECK");
  }

  @Test
  void foreignKeyPassesThroughEveryStateInBothDirections() {
    assertThat(addKey(CASCADE))
        .containsExactly(
            "REVERSE DELETE_ONLY, k IGNORE DELETE_ONLY NOT VALID",
            "REVERSE WRITE_ONLY, k IGNORE WRITE_ONLY NOT VALID, Backfill",
            "REVERSE WRITE_ONLY, k GUARD GUARDED NOT VALID, ValidateReferences",
            "REVERSE, k CASCADE PUBLIC_STRICT",
            "REVERSE, k CASCADE");
    assertThat(applyChange(editor -> editor.dropForeignKey("k")))
        .containsExactly(
            "REVERSE, k CASCADE PUBLIC_STRICT",
            "REVERSE, k GUARD GUARDED",
            "REVERSE WRITE_ONLY, k IGNORE WRITE_ONLY",
            "REVERSE DELETE_ONLY, k IGNORE DELETE_ONLY",
            "");
  }

  @Test
  void notValidKeyIsValidatedLaterWithoutAGuard() {
    assertThat(
            applyChange(
                editor ->
                    editor.addForeignKey("k", "t.a", "p.id", CASCADE).setValidated("k", false)))
        .hasSize(5)
        .noneMatch(version -> version.contains("Validate"));
    assertThat(applyChange(editor -> editor.setValidated("k", true)))
        .containsExactly("REVERSE, k CASCADE NOT VALID, ValidateReferences", "REVERSE, k CASCADE");
  }

  @Test
  void replacingAKeyChangesItsActionWithoutAGapOrBackfill() {
    addKey(RESTRICT);
    assertThat(
            applyChange(
                editor -> editor.dropForeignKey("k").addForeignKey("k", "t.a", "p.id", CASCADE)))
        .containsExactly("REVERSE, k CASCADE after RESTRICT", "REVERSE, k CASCADE");
  }

  @Test
  void droppingTheOlderTwinChangesTheAction() {
    addKey(CASCADE);
    assertThat(applyChange(editor -> editor.addForeignKey("twin", "t.a", "p.id", SET_NULL)))
        .containsExactly("REVERSE, k CASCADE, twin IGNORE");
    assertThat(applyChange(editor -> editor.dropForeignKey("k")))
        .containsExactly("REVERSE, twin SET_NULL after CASCADE", "REVERSE, twin SET_NULL");
  }

  @Test
  void twinOfANotValidKeyIsValidatedThroughIt() {
    applyChange(
        editor -> editor.addForeignKey("k", "t.a", "p.id", CASCADE).setValidated("k", false));
    assertThat(
            applyChange(
                editor -> editor.dropForeignKey("k").addForeignKey("k", "t.a", "p.id", CASCADE)))
        .containsExactly("REVERSE, k CASCADE NOT VALID, ValidateReferences", "REVERSE, k CASCADE");
  }

  @Test
  void notNullOnASetNullColumnChangesTheAction() {
    addKey(SET_NULL);
    assertThat(applyChange(editor -> editor.setNotNull("t", "a", true)))
        .containsExactly(
            "a NOT NULL NOT VALID, REVERSE, k NOT_NULL_VIOLATION after SET_NULL",
            "a NOT NULL NOT VALID, REVERSE, k NOT_NULL_VIOLATION, ValidateRows",
            "a NOT NULL, REVERSE, k NOT_NULL_VIOLATION");
    assertThat(applyChange(editor -> editor.setNotNull("t", "a", false)))
        .containsExactly("REVERSE, k SET_NULL after NOT_NULL_VIOLATION", "REVERSE, k SET_NULL");
  }

  @Test
  void indexOnTheColumnsOfAKeySharesItsReverseIndex() {
    addKey(CASCADE);
    assertThat(applyChange(editor -> editor.addIndex("t", "i", Index.Kind.SECONDARY, "a")))
        .containsExactly("REVERSE i, k CASCADE");
    assertThat(applyChange(editor -> editor.dropForeignKey("k"))).last().isEqualTo("REVERSE i");
    assertThat(addKey(RESTRICT)).noneMatch(version -> version.contains("Backfill"));
    assertThat(applyChange(editor -> editor.dropIndex("t", "i")))
        .containsExactly("REVERSE, k RESTRICT");
  }

  @Test
  void truncatedTableIsReadOnlyAroundTheSwitchToNewIds() {
    addKey(CASCADE);
    Catalog base = catalog;
    Table oldTable = base.tables().getLast();
    List<RolloutStep> steps = planChange(editor -> editor.truncateTable("t"));
    assertThat(applySteps(steps))
        .containsExactly(
            "t READ_ONLY, REVERSE, k CASCADE",
            "t READ_ONLY, REVERSE, k CASCADE",
            "REVERSE, k CASCADE");
    assertThat(steps.get(1).delta().listDroppedRelationIds(base))
        .containsExactly(oldTable.id(), oldTable.indexes().getFirst().id());
    assertThat(steps.get(1).rollback()).isEmpty();
  }

  @Test
  void addedPrimaryKeyCopiesTheTableWhileNothingCanChangeIt() {
    applyChange(editor -> editor.dropTable("t"));
    applyChange(
        editor ->
            editor.createTable("t", "rowid", "a", "b").addForeignKey("k", "t.a", "p.id", CASCADE));
    assertThat(applyChange(editor -> editor.addPrimaryKey("t", "b")))
        .containsExactly(
            "t READ_ONLY, REVERSE, k CASCADE",
            "t READ_ONLY, REVERSE, k GUARD SUSPENDED, CopyRows, Backfill",
            "t READ_ONLY, rowid DROPPED, b NOT NULL, REVERSE, k GUARD SUSPENDED",
            "t READ_ONLY, rowid DROPPED, b NOT NULL, REVERSE, k CASCADE",
            "rowid DROPPED, b NOT NULL, REVERSE, k CASCADE");
    assertThat(catalog.tables())
        .hasSize(2)
        .last()
        .extracting(Table::primaryKeyColumnIds)
        .isEqualTo(List.of(2));
  }

  @Test
  void keyIsEnforcedOnlyWhileItsReferencedIndexIsComplete() {
    assertThat(
            applyChange(
                editor ->
                    editor
                        .addIndex("t", "u", Index.Kind.UNIQUE, "b")
                        .addForeignKey("k", "t.a", "t.b", CASCADE)))
        .startsWith(
            "UNIQUE u DELETE_ONLY, REVERSE DELETE_ONLY, k IGNORE DELETE_ONLY NOT VALID",
            "UNIQUE u WRITE_ONLY, REVERSE WRITE_ONLY, k IGNORE DELETE_ONLY NOT VALID, Backfill, ValidateUnique",
            "UNIQUE u WRITE_ONLY, REVERSE WRITE_ONLY, k IGNORE WRITE_ONLY NOT VALID");
    assertThat(applyChange(editor -> editor.dropForeignKey("k").dropIndex("t", "u")))
        .endsWith(
            "UNIQUE u WRITE_ONLY, REVERSE WRITE_ONLY, k IGNORE WRITE_ONLY",
            "UNIQUE u WRITE_ONLY, REVERSE WRITE_ONLY, k IGNORE DELETE_ONLY",
            "UNIQUE u DELETE_ONLY, REVERSE DELETE_ONLY, k IGNORE DELETE_ONLY",
            "");
  }

  @Test
  void rollbackRetracesTheStatesAndKeepsIdsReserved() {
    Catalog base = catalog;
    List<RolloutStep> steps =
        planChange(editor -> editor.addColumn("t", "c").addForeignKey("k", "t.c", "p.id", CASCADE));
    applySteps(steps.subList(0, 3));
    assertThat(applySteps(steps.get(2).createRollbackSteps()))
        .containsExactly(
            "c WRITE_ONLY, REVERSE WRITE_ONLY, k IGNORE WRITE_ONLY NOT VALID",
            "c WRITE_ONLY, REVERSE DELETE_ONLY, k IGNORE DELETE_ONLY NOT VALID",
            "c DROPPED");
    assertThat(catalog.nextId()).isEqualTo(base.nextId() + 2);
    assertThat(steps.get(3).rollback()).isEmpty();
  }

  @Test
  void rollbackOfAnActionChangeIsAnActionChange() {
    addKey(SET_NULL);
    List<RolloutStep> steps = planChange(editor -> editor.setNotNull("t", "a", true)).subList(0, 2);
    applySteps(steps);
    assertThat(applySteps(steps.getLast().createRollbackSteps()))
        .containsExactly("REVERSE, k SET_NULL after NOT_NULL_VIOLATION", "REVERSE, k SET_NULL");
  }

  @Test
  void droppedParentOutlivesTheKeyOfItsSurvivingChild() {
    addKey(CASCADE);
    assertThat(applyChange(editor -> editor.dropTable("p"))).hasSize(5).last().isEqualTo("");
    assertThat(catalog.tables()).extracting(Table::name).containsExactly("t");
  }

  private List<String> addKey(ReferentialAction action) {
    return applyChange(editor -> editor.addForeignKey("k", "t.a", "p.id", action));
  }

  private List<RolloutStep> planChange(UnaryOperator<CatalogEditor> edit) {
    return SchemaChangePlanner.planChange(
        catalog, edit.apply(new CatalogEditor(catalog)).toChange());
  }

  private List<String> applyChange(UnaryOperator<CatalogEditor> edit) {
    return applySteps(planChange(edit));
  }

  private List<String> applySteps(List<RolloutStep> steps) {
    var descriptions = new ArrayList<String>();
    for (RolloutStep step : steps) {
      catalog = step.delta().applyTo(catalog);
      descriptions.add(
          new Schema(catalog, 1)
              .getTables().stream()
                  .filter(table -> table.getTable().name().equals("t"))
                  .findFirst()
                  .map(table -> describeVersion(table, step))
                  .orElse("absent"));
    }
    return descriptions;
  }

  private static String describeVersion(TableSchema schema, RolloutStep step) {
    Table table = schema.getTable();
    var parts = new ArrayList<String>();
    if (table.state() != ElementState.PUBLIC) {
      parts.add("t " + table.state());
    }
    for (Column column : table.columns()) {
      String description =
          describeState(column.state())
              + (column.notNull() && column.id() > 0 ? " NOT NULL" : "")
              + (column.validatingNotNull() ? " NOT VALID" : "");
      if (!description.isEmpty()) {
        parts.add(column.name() + description);
      }
    }
    table
        .indexes()
        .forEach(
            index ->
                parts.add(
                    (index.kind() + " " + index.name()).strip() + describeState(index.state())));
    table.checks().forEach(check -> parts.add("CHECK" + describeState(check.state())));
    schema.getParentEdges().forEach(edge -> parts.add(describeEdge(edge)));
    step.works().forEach(work -> parts.add(work.getClass().getSimpleName()));
    return String.join(", ", parts);
  }

  private static String describeEdge(Edge edge) {
    ForeignKey key = edge.getForeignKey();
    return key.name()
        + " "
        + edge.getDeleteBehavior()
        + describeState(key.state())
        + (key.previousBehavior() == null ? "" : " after " + key.previousBehavior())
        + (key.validated() ? "" : " NOT VALID");
  }

  private static String describeState(Enum<?> state) {
    return state.name().equals("PUBLIC") ? "" : " " + state;
  }
}
