package io.kindb.sql.logical;

import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.SetMembership;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundCoalesce;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundOr;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.logical.LogicalPlan.DistinctNode;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.logical.LogicalPlan.LimitNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.SortNode;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Converts between the two forms of a semi-join. The <em>set form</em>, {@code x IN (query)}, runs
 * its query once, and an index on {@code x} can look up the values. The <em>probe form</em>, {@code
 * EXISTS (query)}, runs it for each row, with {@code x} as a key. The forms are true for the same
 * rows, but one may be NULL where the other is false. One statement can use both, so a query whose
 * rows depend on its access path keeps its written form.
 */
public final class SemiJoinRewriter {
  private final SlotTable slots;
  private final Guards guards;
  private final Predicates predicates;
  private final Map<BoundSlot, List<BoundExpression>> formsBySlot = new HashMap<>();

  public SemiJoinRewriter(SlotTable slots, Guards guards) {
    this.guards = guards;
    this.slots = slots;
    predicates = new Predicates(slots);
  }

  /**
   * Returns the conditions with subqueries that only AND and OR separate from {@code conjuncts}.
   */
  public static Stream<BoundExpression> findConditions(List<BoundExpression> conjuncts) {
    return conjuncts.stream()
        .filter(conjunct -> conjunct.containsMatch(BoundSlot.class::isInstance))
        .flatMap(
            conjunct ->
                conjunct instanceof BoundAnd || conjunct instanceof BoundOr
                    ? findConditions(conjunct.operands())
                    : Stream.of(conjunct));
  }

  /**
   * Replaces {@code condition} where {@link #findConditions} finds it, since NULL is false there.
   */
  public static BoundExpression replaceCondition(
      BoundExpression predicate, BoundExpression condition, BoundExpression form) {
    if (!(predicate instanceof BoundAnd || predicate instanceof BoundOr)) {
      return predicate.equals(condition) ? form : predicate;
    }
    List<BoundExpression> operands =
        predicate.operands().stream()
            .map(operand -> replaceCondition(operand, condition, form))
            .toList();
    return predicate instanceof BoundAnd ? BoundAnd.combine(operands) : new BoundOr(operands);
  }

  /** Returns conditions that are true for the same rows of {@code block} as {@code condition}. */
  public List<BoundExpression> listOtherForms(BoundExpression condition, JoinBlock block) {
    if (condition instanceof BoundSlot slot) {
      return formsBySlot.computeIfAbsent(slot, this::createForms);
    }
    if (!(Predicates.findNegated(condition) instanceof BoundSlot slot)) {
      return List.of();
    }
    if (slots.getSlot(slot) instanceof Subquery query && query.kind() == Subquery.Kind.EXISTS) {
      // The set form can be NULL where EXISTS is false.
      return listOtherForms(slot, block).stream()
          .map(
              form ->
                  Predicates.negateCondition(new BoundCoalesce(List.of(form, BoundConstant.FALSE))))
          .toList();
    }
    // NOT IN is NOT EXISTS only if neither side has a NULL.
    if (slots.getSlot(slot) instanceof SetMembership membership
        && membership.value() instanceof BoundColumn column
        && excludesNull(block, column.index())
        && excludesNull(slots.getSubplan(membership.query()), 0)) {
      return listOtherForms(slot, block).stream().map(Predicates::negateCondition).toList();
    }
    return List.of();
  }

  /** Returns whether {@link #listOtherForms} has converted {@code query}, or has created it. */
  public boolean hasOtherForm(Subquery query) {
    return formsBySlot.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .flatMap(entry -> Stream.concat(Stream.of(entry.getKey()), entry.getValue().stream()))
        .anyMatch(form -> getSubquery(form).planIndex() == query.planIndex());
  }

  /** Returns the subquery of one form of a semi-join. */
  public Subquery getSubquery(BoundExpression form) {
    return slots.findSubqueries(form).findFirst().orElseThrow();
  }

  private List<BoundExpression> createForms(BoundSlot slot) {
    return switch (slots.getSlot(slot)) {
      case SetMembership membership
          when !DerivedTableRewriter.resolvesTies(slots.getSubplan(membership.query())) ->
          List.of(createProbeForm(membership));
      case Subquery query when query.kind() == Subquery.Kind.EXISTS ->
          createSetForms(slot, query, slots.getSubplan(query), /* isExact= */ true);
      default -> List.of();
    };
  }

  private BoundExpression createProbeForm(SetMembership membership) {
    BoundExpression value = membership.value();
    var equality =
        new BoundComparison(
            ComparisonOperator.EQUAL,
            new BoundColumn(0, value.type(), -1),
            slots.addArgument(0, value));
    var table =
        new JoinTree.Derived(
            slots.getSubplan(membership.query()), List.of(), new ColumnRange(0, 1));
    LogicalPlan rows =
        new DerivedTableRewriter(slots, table).planRows(List.of(equality), table.getColumns());
    return slots.addSlot(
        new Subquery(
            Subquery.Kind.EXISTS,
            slots.addSubplan(rows),
            SqlType.BOOLEAN,
            List.of(value),
            membership.query().effects()),
        SqlType.BOOLEAN,
        -1);
  }

  /** {@code isExact} is true if {@code query} has a row whenever {@code plan} has one. */
  private List<BoundExpression> createSetForms(
      BoundSlot exists, Subquery query, LogicalPlan plan, boolean isExact) {
    return switch (plan) {
      case ProjectNode node -> createSetForms(exists, query, node.input(), isExact);
      case SortNode node -> createSetForms(exists, query, node.input(), isExact);
      case DistinctNode node -> createSetForms(exists, query, node.input(), isExact);
      case LimitNode node ->
          createSetForms(exists, query, node.input(), isExact && keepsFirstRow(node));
      case JoinBlock block -> decorrelateBlock(exists, query, block.hoistConditions(), isExact);
      default -> List.of();
    };
  }

  private boolean keepsFirstRow(LimitNode node) {
    var zero = new BoundConstant(0L, SqlType.BIGINT);
    return node.offset() instanceof BoundConstant(Object offset, _, _)
        && offset == null
        && guards.getOutcome(new BoundComparison(ComparisonOperator.GREATER, node.count(), zero))
            == Guards.Outcome.TRUE;
  }

  /**
   * Returns one form for each equality with the enclosing row. If its set omits a conjunct, it has
   * too many values, and the form still tests {@code exists}.
   */
  private List<BoundExpression> decorrelateBlock(
      BoundSlot exists, Subquery query, JoinBlock block, boolean isExact) {
    if (!block.tree().isSelfContained(slots) || DerivedTableRewriter.resolvesTies(block)) {
      return List.of();
    }
    List<BoundExpression> filters =
        block.conjuncts().stream()
            .filter(conjunct -> !slots.readsArgument(conjunct) && predicates.isInfallible(conjunct))
            .toList();
    var rows = new JoinBlock(block.tree(), filters, block.readColumns(), DesiredOrder.NONE);
    var forms = new ArrayList<BoundExpression>();
    for (BoundExpression conjunct : block.conjuncts()) {
      if (conjunct instanceof BoundComparison(var operator, var left, var right)
          && operator == ComparisonOperator.EQUAL
          && isSetElement(slots.readsArgument(left) ? right : left)
          && isSetKey(slots.readsArgument(left) ? left : right)) {
        BoundExpression element = slots.readsArgument(left) ? right : left;
        BoundExpression key = slots.readsArgument(left) ? left : right;
        BoundSlot membership =
            slots.addMembership(
                key.rewrite(
                    node ->
                        node instanceof BoundSlot slot
                                && slots.getSlot(slot) instanceof Slot.Argument argument
                            ? query.operands().get(argument.index())
                            : null),
                ProjectNode.of(rows, List.of(element)),
                element.type(),
                query.effects());
        forms.add(
            isExact && filters.size() + 1 == block.conjuncts().size()
                ? membership
                : new BoundAnd(List.of(membership, exists)));
      }
    }
    return forms;
  }

  private boolean isSetElement(BoundExpression value) {
    return !value.containsMatch(BoundSlot.class::isInstance)
        && value.containsMatch(BoundColumn.class::isInstance)
        && predicates.isInfallible(value);
  }

  /** The set form evaluates the key also if the subquery has no row, so it must not fail. */
  private boolean isSetKey(BoundExpression value) {
    return slots.readsOnlyOuterColumns(value)
        && predicates.isInfallible(
            value.rewrite(
                node -> node instanceof BoundSlot ? new BoundColumn(0, node.type(), -1) : null));
  }

  /** NOT NULL is no proof, because the snapshot may be older than that constraint. */
  private boolean excludesNull(LogicalPlan plan, int columnIndex) {
    return switch (plan) {
      case ProjectNode node ->
          node.expressions().get(columnIndex) instanceof BoundColumn column
              && excludesNull(node.input(), column.index());
      case DistinctNode node -> excludesNull(node.input(), columnIndex);
      case JoinBlock block ->
          isPrimaryKeyColumn(block.tree(), columnIndex)
              || predicates.rejectsNulls(
                  BoundAnd.combine(block.hoistConditions().conjuncts()),
                  new ColumnRange(columnIndex, columnIndex + 1));
      default -> false;
    };
  }

  /** Returns false also for a table that an outer join extends with NULL. */
  private static boolean isPrimaryKeyColumn(JoinTree tree, int columnIndex) {
    return switch (tree) {
      case JoinTree.Stored(var source, var range) ->
          source.table().getTable().primaryKeyColumnIds().contains(columnIndex - range.start());
      case JoinTree.Derived _ -> false;
      case JoinTree.Joined join ->
          (join.type() != FromItem.Join.Type.FULL && isPrimaryKeyColumn(join.left(), columnIndex))
              || (join.type() == FromItem.Join.Type.INNER
                  && isPrimaryKeyColumn(join.right(), columnIndex));
    };
  }
}
