package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query: its body with the clauses that apply to the body's whole result. */
public record Query(
    List<CommonTable> with,
    Body body,
    List<SortKey> orderBy,
    @Nullable Expression limit,
    @Nullable Expression offset,
    @Nullable RowLock lock)
    implements Statement {

  public static Query of(Body body) {
    return new Query(List.of(), body, List.of(), null, null, null);
  }

  /**
   * One WITH item.
   *
   * @param columnNames empty if the statement lists none
   * @param statement a {@link Query} or a {@link DmlStatement}
   * @param recursive whether its clause is WITH RECURSIVE
   * @param materialized true for AS MATERIALIZED
   */
  public record CommonTable(
      String name,
      List<String> columnNames,
      Statement statement,
      boolean recursive,
      boolean materialized) {}

  /** {@code FOR strength [OF tableNames] [NOWAIT | SKIP LOCKED]}. */
  public record RowLock(Strength strength, List<String> tableNames, WaitOption waitOption) {
    /** The keywords at the end. */
    public enum WaitOption {
      WAIT,
      NOWAIT,
      SKIP_LOCKED
    }

    /** The keywords after FOR. */
    public enum Strength {
      UPDATE,
      NO_KEY_UPDATE,
      SHARE,
      KEY_SHARE
    }
  }

  /** The part of a query that produces rows. */
  public sealed interface Body {}

  /**
   * A SELECT block.
   *
   * @param distinct true for DISTINCT without ON
   * @param from the comma-separated items; empty without a FROM clause
   * @param groupingSets sets of indexes into {@code groupBy}; empty if all keys form the only set
   */
  public record Select(
      boolean distinct,
      List<Expression> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Expression where,
      List<Expression> groupBy,
      List<List<Integer>> groupingSets,
      @Nullable Expression having,
      List<NamedWindow> windows)
      implements Body {
    /** Returns a block without further clauses. */
    public static Select of(List<SelectItem> items, List<FromItem> from) {
      return new Select(false, List.of(), items, from, null, List.of(), List.of(), null, List.of());
    }
  }

  /** An item of a WINDOW clause. */
  public record NamedWindow(String name, Expression.FunctionCall.Window definition) {}

  /** A VALUES list. All rows have the same length. */
  public record Values(List<List<Expression>> rows) implements Body {}

  /** {@code left operator [ALL] right}. */
  public record SetOperation(Operator operator, boolean all, Query left, Query right)
      implements Body {
    /** The set operators. */
    public enum Operator {
      UNION,
      INTERSECT,
      EXCEPT
    }
  }
}
