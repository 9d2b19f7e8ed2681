package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.interleaving.Step.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates reads and writes of a few contended rows. Each case uses only some of the operations,
 * so that a particular combination is frequent in it.
 */
final class RowStatementGenerator {
  private enum Operation {
    READ,
    LOCK_PARENT,
    LOCK_CHILD,
    LOCK_IN_ORDER,
    LOCK_JOIN,
    UPDATE_PARENT,
    UPDATE_CHILD,
    UPDATE_SEVERAL,
    CLAIM_ROW,
    CHANGE_PARENT_KEY,
    MOVE_CHILD,
    INSERT_PARENT,
    INSERT_CHILD,
    UPSERT_PARENT,
    DELETE_PARENT,
    DELETE_CHILD
  }

  /** Each case has one of these, so that most cases have waits. */
  private static final List<List<Operation>> CONFLICTING_PAIRS =
      List.of(
          List.of(Operation.LOCK_PARENT, Operation.UPDATE_PARENT),
          List.of(Operation.LOCK_PARENT, Operation.INSERT_CHILD),
          List.of(Operation.LOCK_IN_ORDER, Operation.CLAIM_ROW),
          List.of(Operation.LOCK_CHILD, Operation.UPDATE_CHILD),
          List.of(Operation.DELETE_PARENT, Operation.INSERT_CHILD),
          List.of(Operation.DELETE_PARENT, Operation.MOVE_CHILD),
          List.of(Operation.DELETE_PARENT, Operation.UPSERT_PARENT),
          List.of(Operation.DELETE_PARENT, Operation.UPDATE_CHILD),
          List.of(Operation.CHANGE_PARENT_KEY, Operation.UPDATE_CHILD),
          List.of(Operation.INSERT_PARENT, Operation.CHANGE_PARENT_KEY));

  private record RowStatement(Kind kind, String sql) {}

  private final Choices choices;
  private final TablePair tables;
  private final KeyRange keys;
  private final String parents;
  private final String children;
  private final List<Operation> operations;
  private final List<Integer> keyIndexes;
  private int uncontendedKeyCount;

  RowStatementGenerator(Choices choices, TablePair tables, KeyRange keys) {
    this.choices = choices;
    this.tables = tables;
    this.keys = keys;
    parents = tables.getParents();
    children = tables.getChildren();
    var drawn = new ArrayList<>(choices.drawElement(CONFLICTING_PAIRS));
    for (int count = choices.drawInteger(0, 4); count > 0; count--) {
      drawn.add(choices.drawElement(List.of(Operation.values())));
    }
    operations = drawn;
    keyIndexes =
        choices.drawElement(
            List.of(List.of(0), List.of(0, 1), List.of(0, 2), List.of(2, 3), List.of(0, 1, 2, 3)));
  }

  Step generateStep(int session) {
    RowStatement statement =
        switch (choices.drawElement(operations)) {
          case READ -> new RowStatement(Kind.LOCK_FREE, tables.formatScan(keys));
          case LOCK_PARENT -> generateLock(parents, generateParentCondition());
          case LOCK_CHILD -> generateLock(children, generateChildCondition());
          case LOCK_IN_ORDER -> generateLock(drawTable(), generateOrderedRange());
          case LOCK_JOIN -> generateJoinLock();
          case UPDATE_PARENT -> generateUpdate(Kind.WRITE, parents, generateParentCondition());
          case UPDATE_CHILD -> generateUpdate(Kind.WRITE, children, generateChildCondition());
          case UPDATE_SEVERAL -> generateUpdate(Kind.UNORDERED, drawTable(), generateRange());
          case CLAIM_ROW -> generateClaim();
          case CHANGE_PARENT_KEY -> generateKeyChange();
          case MOVE_CHILD -> generateMove();
          case INSERT_PARENT -> generateParentInsert("");
          case INSERT_CHILD -> generateChildInsert();
          case UPSERT_PARENT -> generateParentInsert(generateOnConflict());
          case DELETE_PARENT -> generateParentDelete();
          case DELETE_CHILD ->
              choices.drawPercent(70)
                  ? generateDelete(Kind.WRITE, children, generateChildCondition())
                  : generateDelete(Kind.UNORDERED, children, "parent_id = " + drawKey());
        };
    return new Step(session, statement.kind(), statement.sql());
  }

  private RowStatement generateLock(String table, String condition) {
    return new RowStatement(
        Kind.LOCK,
        "SELECT * FROM %s WHERE %s %s%s"
            .formatted(table, condition, drawStrength(), drawWaitPolicy()));
  }

  private RowStatement generateJoinLock() {
    return new RowStatement(
        Kind.UNORDERED,
        "SELECT * FROM %s c JOIN %s p ON p.id = c.parent_id WHERE c.id = %d %s%s"
            .formatted(
                children,
                parents,
                drawKey(),
                drawStrength(),
                choices.drawText("", " OF c", " OF p")));
  }

  private RowStatement generateUpdate(Kind kind, String table, String condition) {
    String value = choices.drawText("amount + 1", "amount + 1", "amount * 2 + 3", "1", "amount");
    return createWrite(
        kind, "UPDATE %s SET amount = %s WHERE %s".formatted(table, value, condition));
  }

  /** The statement with which a worker takes a job from a queue. */
  private RowStatement generateClaim() {
    return createWrite(
        Kind.WRITE,
        ("UPDATE %1$s SET amount = amount + 1 WHERE id = (SELECT id FROM %1$s WHERE %2$s AND amount < 2"
                + " ORDER BY id LIMIT 1 FOR UPDATE%3$s)")
            .formatted(parents, keys.formatCondition(), choices.drawText(" SKIP LOCKED", "")));
  }

  private RowStatement generateKeyChange() {
    String column = choices.drawText("id", "code");
    boolean isReferenced =
        column.equals("code") == (tables.layout() == TablePair.Layout.UNIQUE_REFERENCE);
    return createWrite(
        isReferenced ? Kind.UNORDERED : Kind.WRITE,
        "UPDATE %s SET %s = %d WHERE id = %d"
            .formatted(
                parents,
                column,
                choices.drawPercent(70) ? drawKey() : createUncontendedKey(),
                drawKey()));
  }

  private RowStatement generateMove() {
    // A co-located child gets a new primary key too.
    return createWrite(
        tables.layout() == TablePair.Layout.COLOCATED ? Kind.UNORDERED : Kind.WRITE,
        "UPDATE %s SET parent_id = %d WHERE %s"
            .formatted(children, drawKey(), generateChildCondition()));
  }

  private RowStatement generateParentInsert(String onConflict) {
    int contendedColumns = choices.drawInteger(1, 3);
    return createWrite(
        contendedColumns == 3 ? Kind.UNORDERED : Kind.WRITE,
        "INSERT INTO %s AS p VALUES (%d, %d, 5)%s"
            .formatted(
                parents,
                contendedColumns == 1 ? createUncontendedKey() : drawKey(),
                contendedColumns == 2 ? createUncontendedKey() : drawKey(),
                onConflict));
  }

  private String generateOnConflict() {
    String target = choices.drawText(" ON CONFLICT (id)", " ON CONFLICT (code)");
    return choices.drawText(
        " ON CONFLICT DO NOTHING",
        target + " DO NOTHING",
        target + " DO UPDATE SET amount = p.amount + 1",
        target + " DO UPDATE SET amount = excluded.amount WHERE p.amount < 1");
  }

  private RowStatement generateChildInsert() {
    boolean hasContendedId = choices.drawPercent(25);
    return createWrite(
        hasContendedId ? Kind.UNORDERED : Kind.WRITE,
        "INSERT INTO %s VALUES (%d, %d, 5)%s"
            .formatted(
                children,
                hasContendedId ? drawKey() : createUncontendedKey(),
                drawKey(),
                hasContendedId ? choices.drawText("", " ON CONFLICT DO NOTHING") : ""));
  }

  private RowStatement generateDelete(Kind kind, String table, String condition) {
    return createWrite(kind, "DELETE FROM %s WHERE %s".formatted(table, condition));
  }

  /** A cascade locks children in no defined order. KinDB locks them only if they are then read. */
  private RowStatement generateParentDelete() {
    if (!tables.changesChildrenOnDelete()) {
      return generateDelete(Kind.WRITE, parents, generateParentCondition());
    }
    String delete = generateDelete(Kind.UNORDERED, parents, generateParentCondition()).sql();
    String query = "; SELECT id FROM " + children + " WHERE id = " + drawKey();
    return new RowStatement(Kind.UNORDERED, delete + choices.drawText("", query));
  }

  private RowStatement createWrite(Kind kind, String sql) {
    return new RowStatement(kind, sql + choices.drawText("", " RETURNING *"));
  }

  private String generateParentCondition() {
    return choices.drawText("id", "id", "id", "code") + " = " + drawKey() + generateFilter();
  }

  private String generateChildCondition() {
    int index = choices.drawElement(keyIndexes);
    boolean namesParent = tables.layout() == TablePair.Layout.COLOCATED || choices.drawPercent(20);
    return (namesParent ? "parent_id = " + keys.getInitialParent(index) + " AND " : "")
        + "id = "
        + keys.getKey(index)
        + generateFilter();
  }

  private String generateRange() {
    return (choices.drawPercent(50)
            ? keys.formatCondition()
            : "id IN (" + choices.drawList(2, 3, () -> Long.toString(drawKey())) + ")")
        + generateFilter();
  }

  private String generateOrderedRange() {
    return generateRange()
        + " ORDER BY 1"
        + choices.drawText("", " DESC")
        + ", 2"
        + choices.drawText("", " LIMIT 1", " LIMIT 2");
  }

  /** A filter that a concurrent update can falsify, so that the row must be evaluated again. */
  private String generateFilter() {
    return choices.drawText("", "", "", " AND amount = 0", " AND amount < 2");
  }

  private String drawStrength() {
    return choices.drawText("FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE");
  }

  private String drawWaitPolicy() {
    return choices.drawText("", "", "", "", "", " NOWAIT", " SKIP LOCKED");
  }

  private String drawTable() {
    return choices.drawText(parents, children);
  }

  private long drawKey() {
    return keys.getKey(choices.drawElement(keyIndexes));
  }

  private long createUncontendedKey() {
    int index = uncontendedKeyCount++ % (KeyRange.SIZE - KeyRange.CONTENDED_KEY_COUNT);
    return keys.getKey(KeyRange.CONTENDED_KEY_COUNT + index);
  }
}
