package io.kindb.sql.ast;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Lists the direct subexpressions of each kind of expression. */
final class ExpressionChildren {
  private ExpressionChildren() {}

  static List<Expression> listChildren(Expression expression) {
    return switch (expression) {
      case Expression.Literal _,
          Expression.Parameter _,
          Expression.ColumnReference _,
          Expression.Star _,
          Expression.Default _,
          Expression.Exists _,
          Expression.ScalarSubquery _,
          Expression.ArraySubquery _ ->
          List.of();
      case Expression.UnaryOperation unary -> List.of(unary.operand());
      case Expression.BinaryOperation binary -> List.of(binary.left(), binary.right());
      case Expression.And and -> and.operands();
      case Expression.Or or -> or.operands();
      case Expression.Not not -> List.of(not.operand());
      case Expression.Is is -> List.of(is.operand());
      case Expression.IsDistinct distinct -> List.of(distinct.left(), distinct.right());
      case Expression.Between between -> List.of(between.operand(), between.low(), between.high());
      case Expression.InList in ->
          Stream.concat(Stream.of(in.operand()), in.values().stream()).toList();
      case Expression.ArrayComparison comparison -> List.of(comparison.left(), comparison.array());
      case Expression.SubqueryComparison comparison -> List.of(comparison.left());
      case Expression.ArrayConstructor array -> array.elements();
      case Expression.RowConstructor row -> row.fields();
      case Expression.Subscript subscript -> List.of(subscript.array(), subscript.index());
      case Expression.FieldSelection selection -> List.of(selection.row());
      case Expression.NamedArgument argument -> List.of(argument.value());
      case Expression.Cast cast -> List.of(cast.operand());
      case Expression.Collate collate -> List.of(collate.operand());
      case Expression.Case conditional -> listCaseChildren(conditional);
      case Expression.FunctionCall call -> listCallChildren(call);
    };
  }

  private static List<Expression> listCaseChildren(Expression.Case conditional) {
    List<Expression> children = new ArrayList<>();
    if (conditional.operand() != null) {
      children.add(conditional.operand());
    }
    for (Expression.Case.When branch : conditional.branches()) {
      children.add(branch.condition());
      children.add(branch.result());
    }
    if (conditional.elseResult() != null) {
      children.add(conditional.elseResult());
    }
    return children;
  }

  private static List<Expression> listCallChildren(Expression.FunctionCall call) {
    List<Expression> children = new ArrayList<>(call.arguments());
    call.orderBy().forEach(key -> children.add(key.expression()));
    if (call.filter() != null) {
      children.add(call.filter());
    }
    if (call.window() != null) {
      children.addAll(call.window().partitionBy());
      call.window().orderBy().forEach(key -> children.add(key.expression()));
      if (call.window().frame() != null) {
        children.addAll(call.window().frame().listOffsets());
      }
    }
    return children;
  }
}
