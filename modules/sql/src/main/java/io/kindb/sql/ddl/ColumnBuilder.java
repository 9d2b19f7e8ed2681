package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Domain;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Generation;
import org.jspecify.annotations.Nullable;

/** A mutable copy of a {@link Column}. */
final class ColumnBuilder {
  String name;
  ColumnType type;
  boolean notNull;
  @Nullable String defaultExpression;
  int defaultSemanticsVersion;
  byte @Nullable [] missingValue;
  Column.Identity identity;
  int sequenceId;
  @Nullable Generation generation;
  @Nullable Domain domain;
  boolean wasPublic;
  private final Column original;
  private ElementState state;

  ColumnBuilder(Column column) {
    original = column;
    name = column.name();
    type = column.type();
    notNull = column.notNull();
    defaultExpression = column.defaultExpression();
    defaultSemanticsVersion = column.defaultSemanticsVersion();
    missingValue = column.missingValue();
    identity = column.identity();
    sequenceId = column.sequenceId();
    state = column.state();
    wasPublic = column.wasPublic();
    generation = column.generation();
    domain = column.domain();
  }

  void markDropped() {
    state = ElementState.DROPPED;
    notNull = false;
    defaultExpression = null;
    missingValue = null;
    identity = Column.Identity.NONE;
    sequenceId = 0;
    generation = null;
    domain = null;
  }

  Column buildColumn() {
    return new Column(
            original.id(),
            name,
            type,
            notNull,
            defaultExpression,
            missingValue,
            identity,
            sequenceId,
            original.hidden(),
            state)
        .withDefaultSemantics(defaultSemanticsVersion)
        .withGenerationAndDomain(generation, domain)
        .withWasPublic(wasPublic);
  }
}
