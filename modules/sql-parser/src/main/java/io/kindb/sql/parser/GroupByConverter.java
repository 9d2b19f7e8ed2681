package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readExpression;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CUBE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GROUP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GROUPING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROLLUP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_groupby_clause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_grouping_element;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_grouping_element_list;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SETS;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts one GROUP BY clause, and expands ROLLUP, CUBE and GROUPING SETS into sets of key
 * indexes.
 */
final class GroupByConverter {
  /** PostgreSQL's limit. */
  private static final int MAX_SET_COUNT = 4096;

  private static final int MAX_EXPANDED_KEY_COUNT = 1 << 18;

  private final List<Expression> keys = new ArrayList<>();
  private List<List<Integer>> sets = List.of();

  static GroupByConverter readClause(SyntaxNode select) {
    var converter = new GroupByConverter();
    if (select.peekRule() == RULE_groupby_clause) {
      select.visitRule(RULE_groupby_clause, converter::convertClause);
    }
    return converter;
  }

  List<Expression> getKeys() {
    return List.copyOf(keys);
  }

  /** See {@link Query.Select#groupingSets}. */
  List<List<Integer>> getSets() {
    return sets.size() == 1 && !keys.isEmpty() ? List.of() : sets;
  }

  private void convertClause(SyntaxNode node) {
    node.requireTokens(GROUP, BY);
    sets = multiplySets(readElements(node));
  }

  private List<List<List<Integer>>> readElements(SyntaxNode node) {
    return node.readRule(
        RULE_grouping_element_list,
        list -> list.readRules(RULE_grouping_element, this::convertElement));
  }

  /** The grammar takes ROLLUP and CUBE for function calls. */
  private List<List<Integer>> convertElement(SyntaxNode node) {
    if (!node.hasNext()) {
      return List.of(List.of());
    }
    if (node.acceptTokens(GROUPING, SETS)) {
      List<List<List<Integer>>> elements = readElements(node);
      checkSetCount(elements.stream().mapToLong(List::size).sum());
      return concatenate(elements);
    }
    int firstToken = node.getFirstToken().getType();
    Expression key = readExpression(node);
    if (!(key instanceof Expression.FunctionCall call
        && (firstToken == ROLLUP || firstToken == CUBE))) {
      return List.of(addKeys(node, key));
    }
    List<List<Integer>> units =
        call.arguments().stream().map(argument -> addKeys(node, argument)).toList();
    checkSetCount(units.size() + 1L);
    return firstToken == CUBE
        ? multiplySets(units.stream().map(unit -> List.of(unit, List.<Integer>of())).toList())
        : IntStream.rangeClosed(0, units.size())
            .mapToObj(omitted -> concatenate(units.subList(0, units.size() - omitted)))
            .toList();
  }

  private List<Integer> addKeys(SyntaxNode node, Expression key) {
    if (key instanceof Expression.RowConstructor(List<Expression> fields)) {
      if (node.containsToken(ROW)) {
        throw node.createUnsupportedError("ROW in GROUP BY");
      }
      return concatenate(fields.stream().map(field -> addKeys(node, field)).toList());
    }
    keys.add(key);
    return List.of(keys.size() - 1);
  }

  /** Returns each union of one set from each of {@code factors}. */
  private List<List<Integer>> multiplySets(List<List<List<Integer>>> factors) {
    List<List<Integer>> product =
        List.of(
            concatenate(
                factors.stream()
                    .filter(factor -> factor.size() == 1)
                    .map(List::getFirst)
                    .toList()));
    for (List<List<Integer>> factor : factors) {
      if (factor.size() > 1) {
        checkSetCount((long) product.size() * factor.size());
        product =
            product.stream()
                .flatMap(left -> factor.stream().map(right -> concatenate(List.of(left, right))))
                .toList();
      }
    }
    return product;
  }

  private static <T> List<T> concatenate(List<List<T>> lists) {
    return lists.stream().flatMap(List::stream).toList();
  }

  private void checkSetCount(long setCount) {
    if (setCount > MAX_SET_COUNT || setCount * keys.size() > MAX_EXPANDED_KEY_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets: %d sets of %d keys".formatted(setCount, keys.size()));
    }
  }
}
