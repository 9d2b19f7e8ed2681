package io.kindb.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of the constraint graph. Each table has one reference column. */
class SchemaTest {
  private static final int TABLE_COUNT = 4;
  private static final int NOT_NULL_TABLE_ID = 4;

  private final List<ForeignKey> keys = new ArrayList<>();

  @Test
  void blockingEdgeIsReachedOnlyThroughCascades() {
    addKey(2, 1, ReferentialAction.SET_NULL);
    addKey(3, 2, ReferentialAction.CASCADE);
    addKey(4, 3, ReferentialAction.RESTRICT);
    assertThat(listTableIds(TableSchema::reachesBlockingEdge)).containsExactly(2, 3);
  }

  @Test
  void cycleOfCascadesNeedsNoProbeUntilItHasBlockingEdge() {
    addKey(1, 2, ReferentialAction.CASCADE);
    addKey(2, 1, ReferentialAction.CASCADE);
    assertThat(listTableIds(TableSchema::reachesBlockingEdge)).isEmpty();
    addKey(3, 2, ReferentialAction.NO_ACTION);
    assertThat(listTableIds(TableSchema::reachesBlockingEdge)).containsExactly(1, 2);
  }

  @Test
  void setNullOnNotNullColumnBlocks() {
    int keyId = addKey(NOT_NULL_TABLE_ID, 1, ReferentialAction.SET_NULL);
    Edge edge = createSchema().getEdge(keyId);
    assertThat(edge.getDeleteBehavior()).isEqualTo(DeleteBehavior.NOT_NULL_VIOLATION);
    assertThat(edge.isBlockingForWriters()).isTrue();
  }

  @Test
  void olderOfTwoEqualConstraintsActs() {
    int olderId = addKey(2, 1, ReferentialAction.CASCADE);
    int newerId = addKey(2, 1, ReferentialAction.RESTRICT);
    assertThat(createSchema().getEdge(olderId).getDeleteBehavior())
        .isEqualTo(DeleteBehavior.CASCADE);
    assertThat(createSchema().getEdge(newerId).getDeleteBehavior())
        .isEqualTo(DeleteBehavior.IGNORE);
    assertThat(listTableIds(TableSchema::reachesBlockingEdge)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE_ONLY, IGNORE, false, false",
    "WRITE_ONLY, IGNORE, true, true",
    "GUARDED, GUARD, true, true",
    "PUBLIC_STRICT, CASCADE, true, true",
    "PUBLIC, CASCADE, true, false"
  })
  void rolloutStateDecidesWhatDeletesAndWritersDo(
      ForeignKey.State state, DeleteBehavior behavior, boolean isEnforced, boolean isStrict) {
    int keyId = addKey(2, 1, ReferentialAction.CASCADE, state, null);
    Edge edge = createSchema().getEdge(keyId);
    assertThat(edge.getDeleteBehavior()).isEqualTo(behavior);
    assertThat(edge.isEnforcedOnWrites())
        .isEqualTo(edge.isCascadeForWriters())
        .isEqualTo(isEnforced);
    assertThat(edge.isBlockingForWriters())
        .isEqualTo(edge.allowsDanglingReferences())
        .isEqualTo(isStrict);
  }

  @Test
  void writersFollowBothActionsOfChangingEdge() {
    addKey(2, 1, ReferentialAction.CASCADE);
    int keyId =
        addKey(3, 2, ReferentialAction.CASCADE, ForeignKey.State.PUBLIC, DeleteBehavior.RESTRICT);
    Edge edge = createSchema().getEdge(keyId);
    assertThat(edge.isBlockingForWriters()).isTrue();
    assertThat(edge.isCascadeForWriters()).isTrue();
    assertThat(listTableIds(TableSchema::reachesChangingEdge)).containsExactly(1, 2);
  }

  private int addKey(int childId, int parentId, ReferentialAction action) {
    return addKey(childId, parentId, action, ForeignKey.State.PUBLIC, null);
  }

  private int addKey(
      int childId,
      int parentId,
      ReferentialAction action,
      ForeignKey.State state,
      @Nullable DeleteBehavior previous) {
    int id = 100 + keys.size();
    keys.add(
        new ForeignKey(
            id,
            "fk" + id,
            childId,
            List.of(1),
            parentId,
            List.of(0),
            parentId,
            TABLE_COUNT + childId,
            action,
            ReferentialAction.NO_ACTION,
            List.of(1),
            previous,
            false,
            ForeignKey.Timing.NOT_DEFERRABLE,
            true,
            state));
    return id;
  }

  private List<Integer> listTableIds(Predicate<TableSchema> predicate) {
    return createSchema().getTables().stream().filter(predicate).map(TableSchema::getId).toList();
  }

  private Schema createSchema() {
    List<Table> tables =
        IntStream.rangeClosed(1, TABLE_COUNT).mapToObj(SchemaTest::createTable).toList();
    return new Schema(new Catalog(1, 200, tables, keys, List.of(), List.of()), 8);
  }

  private static Table createTable(int id) {
    return TestTables.createTable(
        id,
        List.of(
            TestTables.createColumn(0, DataType.BIGINT, true, null),
            TestTables.createColumn(1, DataType.BIGINT, id == NOT_NULL_TABLE_ID, null)),
        List.of(TestTables.createIndex(TABLE_COUNT + id, Index.Kind.REVERSE, 1)));
  }
}
