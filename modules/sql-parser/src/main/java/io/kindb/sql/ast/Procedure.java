package io.kindb.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement of PL/pgSQL. The SQL in it stays text until it first runs. */
public sealed interface Procedure {
  /** A statement's source. */
  sealed interface Source {}

  /** A statement. An expression is held as a query that yields its value. */
  record Sql(String text) implements Source {}

  /** EXECUTE: {@code command} yields the text, whose parameters are the {@code arguments}. */
  record Dynamic(Sql command, List<Sql> arguments) implements Source {}

  /** A variable, or a field of one, or either after a label. */
  record Target(List<String> names) {}

  /** What a name means if it is both a column and a variable. */
  enum Conflict {
    ERROR,
    USE_VARIABLE,
    USE_COLUMN
  }

  /** The body of a function or of DO, with all the SQL and the error conditions in it. */
  record Body(Conflict conflict, Block block, List<Sql> statements, List<String> conditions) {}

  /** The declared type of a variable. */
  sealed interface VariableType {
    /**
     * A type by its name. {@code qualifiedName} is set if that has a schema, and may be a table's.
     */
    record Named(TypeName name) implements VariableType {}

    /** {@code names%TYPE}, of a column or a variable. */
    record Copied(List<String> names) implements VariableType {}

    /** {@code table%ROWTYPE}. */
    record TableRow(QualifiedName table) implements VariableType {}

    /** {@code record}, which takes the type of each assigned row. */
    record AnyRow() implements VariableType {}

    /** {@code ALIAS FOR name}. */
    record Alias(String name) implements VariableType {}
  }

  /** One variable of a DECLARE section. */
  record Declaration(
      String name,
      VariableType type,
      boolean isConstant,
      boolean isNotNull,
      @Nullable Sql initializer) {}

  /** {@code conditions} are names or SQLSTATE codes. */
  record Handler(List<String> conditions, List<Procedure> statements) {}

  /** A WHEN, IF or ELSIF with its statements. */
  record Branch(Sql condition, List<Procedure> statements) {}

  /** DECLARE, BEGIN and EXCEPTION. */
  record Block(
      @Nullable String label,
      List<Declaration> declarations,
      List<Procedure> statements,
      List<Handler> handlers)
      implements Procedure {}

  /** {@code target := value}. */
  record Assignment(Target target, Sql value) implements Procedure {}

  /**
   * IF or CASE.
   *
   * @param operand that of a simple CASE, which the conditions name as {@link #OPERAND_NAME}
   * @param otherwise null for a CASE without ELSE
   */
  record Choice(@Nullable Sql operand, List<Branch> branches, @Nullable List<Procedure> otherwise)
      implements Procedure {
    public static final String OPERAND_NAME = "*case*";
  }

  /** A loop of any kind. */
  record Loop(@Nullable String label, Iteration iteration, List<Procedure> statements)
      implements Procedure {}

  /** What a {@link Loop} iterates over. */
  sealed interface Iteration {
    /** WHILE, or a plain LOOP if {@code condition} is null. */
    record While(@Nullable Sql condition) implements Iteration {}

    /** FOR over integers. */
    record Range(String name, boolean isReverse, Sql first, Sql last, @Nullable Sql step)
        implements Iteration {}

    /** FOR over the rows of a statement. */
    record Rows(List<Target> targets, Source source) implements Iteration {}

    /** FOREACH. */
    record Elements(List<Target> targets, Sql array) implements Iteration {}
  }

  /** EXIT or CONTINUE. */
  record Exit(boolean continues, @Nullable String label, @Nullable Sql condition)
      implements Procedure {}

  /** RETURN, or RETURN NEXT. */
  record Return(boolean isNext, @Nullable Sql value) implements Procedure {}

  /** RETURN QUERY. */
  record ReturnQuery(Source source) implements Procedure {}

  /**
   * RAISE, which repeats the handled error if it has no condition, format or options.
   *
   * @param condition a name or a SQLSTATE code
   */
  record Raise(
      String level,
      @Nullable String condition,
      @Nullable String format,
      List<Sql> arguments,
      Map<String, Sql> options)
      implements Procedure {}

  /** An SQL statement, PERFORM or EXECUTE. {@code targets} are those of INTO. */
  record Run(Source source, List<Target> targets, boolean isStrict, boolean discardsRows)
      implements Procedure {}

  /** One item of GET DIAGNOSTICS. */
  record Diagnostic(Target target, String item, boolean isStacked) implements Procedure {}
}
