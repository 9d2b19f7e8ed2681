package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table column. Its {@code id} is its index in {@link Table#columns} and in a row's value array.
 *
 * @param defaultExpression the SQL text of the default, if any
 * @param missingValue the encoded value for rows that were stored before the column existed
 * @param sequenceId the sequence that the column owns (serial or identity), or 0
 * @param hidden true for the generated key of a table that has no primary key
 * @param validatingNotNull true while writers enforce NOT NULL, but stored rows may violate it
 * @param defaultSemanticsVersion as {@link IndexExpressions#semanticsVersion}, for the default
 * @param generation null unless the column is generated
 * @param domain a copy of the catalog's domain whose base is {@code type}, or null
 * @param wasPublic whether DROP COLUMN has ended the public state, which a rollback does not
 */
public record Column(
    int id,
    String name,
    ColumnType type,
    boolean notNull,
    @Nullable String defaultExpression,
    byte @Nullable [] missingValue,
    Identity identity,
    int sequenceId,
    boolean hidden,
    ElementState state,
    boolean validatingNotNull,
    @Since(4) int defaultSemanticsVersion,
    @Since(5) @Nullable Generation generation,
    @Since(5) @Nullable Domain domain,
    @Since(6) boolean wasPublic) {

  /** The column's {@code GENERATED ... AS IDENTITY} clause. */
  public enum Identity {
    @Tag(0)
    NONE,
    @Tag(1)
    BY_DEFAULT,
    @Tag(2)
    ALWAYS
  }

  public Column {
    defaultSemanticsVersion = defaultExpression == null ? 0 : defaultSemanticsVersion;
    missingValue = missingValue == null ? null : SharedArrays.internArray(missingValue);
  }

  /** Creates a column whose stored rows satisfy {@code notNull} once it is public. */
  public Column(
      int id,
      String name,
      ColumnType type,
      boolean notNull,
      @Nullable String defaultExpression,
      byte @Nullable [] missingValue,
      Identity identity,
      int sequenceId,
      boolean hidden,
      ElementState state) {
    this(
        id,
        name,
        type,
        notNull,
        defaultExpression,
        missingValue,
        identity,
        sequenceId,
        hidden,
        state,
        false,
        0,
        null,
        null,
        false);
  }

  /** Returns a public column that has only a name and a type. */
  public static Column createPlain(int id, String name, ColumnType type) {
    return new Column(
        id, name, type, false, null, null, Identity.NONE, 0, false, ElementState.PUBLIC);
  }

  /** Returns the enum types of those of {@code columns} that are not dropped. */
  public static List<EnumType> listEnumTypes(List<Column> columns) {
    return columns.stream()
        .filter(column -> column.state != ElementState.DROPPED)
        .flatMap(column -> Stream.ofNullable(column.type.enumType()))
        .toList();
  }

  /** Returns the column while SET NOT NULL validates its rows. */
  public Column withUnvalidatedNotNull() {
    return new Column(
        id,
        name,
        type,
        true,
        defaultExpression,
        missingValue,
        identity,
        sequenceId,
        hidden,
        state,
        true,
        defaultSemanticsVersion,
        generation,
        domain,
        wasPublic);
  }

  public Column withType(ColumnType newType) {
    return new Column(
        id,
        name,
        newType,
        notNull,
        defaultExpression,
        missingValue,
        identity,
        sequenceId,
        hidden,
        state,
        validatingNotNull,
        defaultSemanticsVersion,
        generation,
        domain,
        wasPublic);
  }

  public Column withDefaultSemantics(int semanticsVersion) {
    return new Column(
        id,
        name,
        type,
        notNull,
        defaultExpression,
        missingValue,
        identity,
        sequenceId,
        hidden,
        state,
        validatingNotNull,
        semanticsVersion,
        generation,
        domain,
        wasPublic);
  }

  public Column withGenerationAndDomain(
      @Nullable Generation newGeneration, @Nullable Domain newDomain) {
    return new Column(
        id,
        name,
        type,
        notNull,
        defaultExpression,
        missingValue,
        identity,
        sequenceId,
        hidden,
        state,
        validatingNotNull,
        defaultSemanticsVersion,
        newGeneration,
        newDomain,
        wasPublic);
  }

  public Column withWasPublic(boolean newWasPublic) {
    return new Column(
        id,
        name,
        type,
        notNull,
        defaultExpression,
        missingValue,
        identity,
        sequenceId,
        hidden,
        state,
        validatingNotNull,
        defaultSemanticsVersion,
        generation,
        domain,
        newWasPublic);
  }

  /** Returns whether the block that added the column has taken effect in this catalog. */
  public boolean isOrWasPublic() {
    return state == ElementState.PUBLIC || wasPublic;
  }

  /** Returns the SQL text of the column's default, or else of its domain's. */
  public @Nullable String findEffectiveDefault() {
    return defaultExpression != null || domain == null
        ? defaultExpression
        : domain.defaultExpression();
  }

  /** Returns whether COPY without a column list, and logical replication, transfer the column. */
  public boolean isTransferred() {
    return isVisible() && generation == null;
  }

  public boolean mayHoldNull() {
    return !notNull || validatingNotNull || state != ElementState.PUBLIC;
  }

  /** Returns whether statements can name the column. */
  public boolean isVisible() {
    return state == ElementState.PUBLIC && !hidden;
  }

  /** Returns the enums that this column's default can name. Its own copy of one comes first. */
  public List<EnumType> listDefaultTypes(List<EnumType> databaseTypes) {
    return Stream.concat(Stream.ofNullable(type.enumType()), databaseTypes.stream()).toList();
  }
}
