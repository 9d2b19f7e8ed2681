package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundArrayComparison;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.system.VirtualTable;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A condition that a key column of a system relation has one of {@code values}.
 *
 * @param isArray whether the only value is an array of them
 */
public record CatalogKeys(int columnIndex, List<BoundExpression> values, boolean isArray) {
  /** Their values have the same Java class, and are equal as SQL values if they are in Java. */
  private static final List<Set<SqlType>> KEY_TYPE_FAMILIES =
      List.of(
          Set.of(SqlType.NAME, SqlType.TEXT, SqlType.VARCHAR), Set.of(SqlType.OID, SqlType.BIGINT));

  /** Returns the conjuncts of {@code predicate} that an index of {@code table} can apply. */
  public static List<CatalogKeys> listConditions(
      VirtualTable table, BoundExpression predicate, Predicate<BoundExpression> isFixed) {
    var conditions = new ArrayList<CatalogKeys>();
    for (BoundExpression conjunct : BoundAnd.splitConjuncts(predicate)) {
      List<BoundExpression> operands = conjunct.operands();
      List<List<BoundExpression>> forms =
          switch (conjunct) {
            case BoundComparison(var operator, _, _) when operator == ComparisonOperator.EQUAL ->
                List.of(operands, operands.reversed());
            case BoundInList _ -> List.of(operands);
            case BoundArrayComparison(var operator, boolean requiresAll, _, _)
                when operator == ComparisonOperator.EQUAL && !requiresAll ->
                List.of(operands);
            default -> List.of();
          };
      for (List<BoundExpression> form : forms) {
        List<BoundExpression> values = form.subList(1, form.size());
        BoundColumn column = findColumn(form.getFirst(), values.getFirst().type().getScalarType());
        if (column != null
            && table.isKeyColumn(column.index())
            && values.stream().allMatch(isFixed)) {
          conditions.add(
              new CatalogKeys(column.index(), values, conjunct instanceof BoundArrayComparison));
        }
      }
    }
    return conditions;
  }

  private static @Nullable BoundColumn findColumn(BoundExpression operand, SqlType valueType) {
    BoundExpression source =
        operand instanceof BoundCast cast && cast.typeModifier() < 0 ? cast.operand() : operand;
    return source instanceof BoundColumn column
            && KEY_TYPE_FAMILIES.stream()
                .anyMatch(
                    family -> family.containsAll(List.of(column.type(), operand.type(), valueType)))
        ? column
        : null;
  }

  /** Returns the distinct values, without NULL. */
  List<Object> evaluateKeys(Frame frame) {
    var keys = new LinkedHashSet<Object>();
    for (BoundExpression expression : values) {
      Object value = expression.evaluate(Frame.EMPTY_ROW, frame);
      if (isArray && value instanceof List<?> elements) {
        elements.stream().filter(element -> element != null).forEach(keys::add);
      } else if (value != null) {
        keys.add(value);
      }
    }
    return List.copyOf(keys);
  }
}
