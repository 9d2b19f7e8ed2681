package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.TableSource;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ScalarFunction;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.expression.Volatility;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.SlotTable;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/** The GROUP BY keys of a query block, and the columns that may be read above its aggregation. */
final class Grouping {
  private static final ScalarFunction GROUPING =
      new ScalarFunction(
          Signature.ofVariadic("grouping", SqlType.INTEGER, SqlType.ANY),
          Volatility.STABLE,
          false,
          _ -> {
            throw createGroupingError();
          });

  private final Scope scope;
  private final List<BoundExpression> keys;
  private final int inputColumnCount;
  private final BitSet groupedColumns = new BitSet();

  private final List<BitSet> sets = new ArrayList<>();

  Grouping(
      FromBinder.Items from,
      int inputColumnCount,
      List<BoundExpression> keys,
      List<List<Integer>> keyIndexSets) {
    this.keys = keys;
    this.inputColumnCount = inputColumnCount;
    scope = from.scope();
    // Equal keys are one key, whichever of them a set names.
    var indexesByKey = new HashMap<BoundExpression, BitSet>();
    IntStream.range(0, keys.size())
        .forEach(
            index -> indexesByKey.computeIfAbsent(keys.get(index), _ -> new BitSet()).set(index));
    for (List<Integer> keyIndexes : keyIndexSets) {
      var set = new BitSet();
      keyIndexes.forEach(index -> set.or(indexesByKey.get(keys.get(index))));
      sets.add(set);
    }
    addKeyColumns(
        IntStream.range(0, keys.size())
            .filter(index -> sets.stream().allMatch(set -> set.get(index))));
    addDependentColumns(from.tree());
    addKeyColumns(IntStream.range(0, keys.size()));
  }

  /** Returns a call of GROUPING, which {@link #rewriteExpression} must replace. */
  static BoundExpression createGroupingCall(List<BoundExpression> arguments) {
    if (arguments.size() >= Integer.SIZE) {
      throw new SqlException(
          SqlState.TOO_MANY_ARGUMENTS, "GROUPING must have fewer than 32 arguments");
    }
    return new BoundCall(GROUPING, arguments, SqlType.INTEGER);
  }

  List<BitSet> getSets() {
    return sets;
  }

  private void addKeyColumns(IntStream keyIndexes) {
    keyIndexes.forEach(
        index -> {
          if (keys.get(index) instanceof BoundColumn column) {
            groupedColumns.set(column.index());
          }
        });
  }

  /** Grouping by a table's primary key determines all its columns. */
  private void addDependentColumns(JoinTree tree) {
    switch (tree) {
      case JoinTree.Stored(TableSource source, ColumnRange range) -> {
        if (source.table().getTable().primaryKeyColumnIds().stream()
            .allMatch(id -> groupedColumns.get(range.start() + id))) {
          groupedColumns.or(tree.getColumns());
        }
      }
      case JoinTree.Joined join -> {
        addDependentColumns(join.left());
        addDependentColumns(join.right());
      }
      case JoinTree.Derived _ -> {}
    }
  }

  /** Returns the columns of the FROM clause that are read above the aggregation. */
  BitSet getGroupedColumns() {
    BitSet columns = scope.environment().context().getSlots().collectColumns(keys);
    columns.or(groupedColumns);
    return columns;
  }

  /** Makes {@code expression} read the keys from the grouped row. Throws 42803 if it needs more. */
  BoundExpression rewriteExpression(BoundExpression expression) {
    BoundExpression rewritten = replaceKeys(expression);
    BitSet ungrouped =
        scope
            .environment()
            .context()
            .getSlots()
            .collectColumns(List.of(rewritten))
            .get(0, inputColumnCount);
    ungrouped.andNot(groupedColumns);
    if (!ungrouped.isEmpty()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(getColumnName(ungrouped.nextSetBit(0))));
    }
    return rewritten;
  }

  private BoundExpression replaceKeys(BoundExpression expression) {
    SlotTable slots = scope.environment().context().getSlots();
    return expression.rewrite(
        node -> {
          if (isGroupingCall(node)) {
            return bindGroupingCall(node.operands());
          }
          int keyIndex = keys.indexOf(node);
          if (keyIndex >= 0) {
            return new BoundColumn(inputColumnCount + keyIndex, node.type(), node.typeModifier());
          }
          return node instanceof BoundSlot slot && containsGroupingCall(slot)
              ? slots.copySlot(
                  slot, slots.getSlot(slot).operands().stream().map(this::replaceKeys).toList())
              : null;
        });
  }

  /** Also searches the operands of subqueries and of stored functions. */
  private boolean containsGroupingCall(BoundExpression expression) {
    return expression.containsMatch(
        node ->
            isGroupingCall(node)
                || (node instanceof BoundSlot slot
                    && scope.environment().context().getSlots().getSlot(slot).operands().stream()
                        .anyMatch(this::containsGroupingCall)));
  }

  /**
   * Checks an argument of a window or set-returning call. It reads the grouped columns and not the
   * keys, so it cannot see that a set omits a computed key.
   */
  void checkCallArgument(BoundExpression argument) {
    rewriteExpression(argument);
    if (containsGroupingCall(argument) || argument.containsMatch(this::isComputedKeyOfSets)) {
      throw SqlException.createUnsupported(
          "GROUPING or a computed key of grouping sets in a window or set-returning call");
    }
  }

  private boolean isComputedKeyOfSets(BoundExpression node) {
    return !sets.isEmpty() && !(node instanceof BoundColumn) && keys.contains(node);
  }

  private static boolean isGroupingCall(BoundExpression node) {
    return node instanceof BoundCall call && call.function().equals(GROUPING);
  }

  /** The column after the keys holds the index of a row's set. */
  private BoundExpression bindGroupingCall(List<BoundExpression> arguments) {
    if (!keys.containsAll(arguments)) {
      throw createGroupingError();
    }
    if (sets.isEmpty()) {
      return new BoundConstant(0L, SqlType.INTEGER);
    }
    int[] keyIndexes = arguments.stream().mapToInt(keys::indexOf).toArray();
    long[] masks =
        sets.stream()
            .mapToLong(
                set ->
                    IntStream.of(keyIndexes)
                        .reduce(0, (mask, index) -> 2 * mask + (set.get(index) ? 0 : 1)))
            .toArray();
    return new BoundCall(
        new ScalarFunction(
            GROUPING.signature(), Volatility.STABLE, true, setIndex -> masks[setIndex.getInt(0)]),
        List.of(new BoundColumn(inputColumnCount + keys.size(), SqlType.INTEGER, -1)),
        SqlType.INTEGER);
  }

  private static SqlException createGroupingError() {
    return new SqlException(
        SqlState.GROUPING_ERROR,
        "arguments to GROUPING must be grouping expressions of the associated query level");
  }

  private String getColumnName(int columnIndex) {
    return scope.relations().stream()
        .flatMap(
            relation ->
                relation.columns().stream()
                    .filter(
                        column ->
                            column.value() instanceof BoundColumn bound
                                && bound.index() == columnIndex)
                    .map(column -> relation.name() + "." + column.name()))
        .findFirst()
        .orElseThrow();
  }
}
