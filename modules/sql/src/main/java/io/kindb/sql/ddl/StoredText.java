package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.Generation;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An expression that the catalog stores as text, and that each use binds again. Every rename or
 * drop of something that such a text can name visits {@link #listTexts}. {@link ViewCommands}
 * adapts the queries of views.
 *
 * @param description names the owner in messages
 * @param probe binds variants of the text in the draft's present catalog
 * @param writer replaces the text in the draft. Null drops it, with an owner that needs it
 */
record StoredText(
    String description,
    String text,
    Function<StoredExpressions, StringLiterals.Probe> probe,
    Consumer<@Nullable String> writer) {

  /** A domain's checks are omitted, since they can name nothing but their value. */
  static List<StoredText> listTexts(CatalogDraft draft) {
    Catalog catalog = draft.getCatalog();
    return Stream.of(
            CatalogRelation.streamTables(catalog).flatMap(table -> streamTableTexts(draft, table)),
            catalog.streamObjects(Routine.class).flatMap(routine -> streamDefaults(draft, routine)),
            catalog.streamObjects(Domain.class).flatMap(domain -> streamDefault(draft, domain)))
        .flatMap(Function.identity())
        .toList();
  }

  boolean containsNode(Predicate<Expression> predicate) {
    return StoredExpressions.streamNodes(SqlParser.parseExpression(text)).anyMatch(predicate);
  }

  void replaceText(String newText) {
    if (!newText.equals(text)) {
      writer.accept(newText);
    }
  }

  void dropText() {
    writer.accept(null);
  }

  private static Stream<StoredText> streamTableTexts(CatalogDraft draft, Table table) {
    return Stream.of(
            table.columns().stream()
                .filter(Column::isVisible)
                .flatMap(column -> streamColumnTexts(draft, table, column)),
            table.checks().stream().map(check -> describeCheck(draft, table, check)),
            table.indexes().stream().flatMap(index -> streamIndexTexts(draft, table, index)),
            table.triggers().stream().flatMap(trigger -> streamCondition(draft, table, trigger)))
        .flatMap(Function.identity());
  }

  private static Stream<StoredText> streamColumnTexts(
      CatalogDraft draft, Table table, Column column) {
    String description = DropCommands.describeColumn(new TableColumn(table, column));
    Generation generation = column.generation();
    if (generation != null) {
      return Stream.of(
          new StoredText(
              description,
              generation.expression(),
              expressions ->
                  GeneratedColumns.createProbe(table, column, expressions.getFunctions()),
              text ->
                  draft.editColumn(
                      table.id(),
                      column.id(),
                      builder ->
                          builder.generation =
                              new Generation(
                                  requireText(text, description), generation.inputs()))));
    }
    return Stream.ofNullable(column.defaultExpression())
        .map(
            old ->
                new StoredText(
                    "default value for " + description,
                    old,
                    expressions -> expressions.createDefaultProbe(column),
                    text ->
                        draft.editColumn(
                            table.id(), column.id(), builder -> builder.defaultExpression = text)));
  }

  private static StoredText describeCheck(CatalogDraft draft, Table table, CheckConstraint check) {
    return new StoredText(
        DropCommands.describeConstraint(check.name(), table),
        check.expression(),
        expressions -> expressions.createRowProbe(table),
        text ->
            draft.editTable(
                table.id(),
                builder -> {
                  if (text == null) {
                    builder.checks.remove(check);
                  } else {
                    builder.replaceCheck(check, check.name(), text, check.validated());
                  }
                }));
  }

  private static Stream<StoredText> streamIndexTexts(CatalogDraft draft, Table table, Index index) {
    IndexExpressions parts = index.expressions();
    if (parts == null) {
      return Stream.empty();
    }
    String description = "index " + Identifiers.quoteIdentifier(index.name());
    return Stream.concat(
            parts.keys().stream().map(IndexExpressions.Key::text),
            Stream.ofNullable(parts.predicate()))
        .distinct()
        .map(
            old ->
                new StoredText(
                    description,
                    old,
                    expressions -> expressions.createRowProbe(table),
                    text ->
                        editIndex(
                            draft,
                            table.id(),
                            index.id(),
                            part -> part.equals(old) ? requireText(text, description) : part)));
  }

  private static void editIndex(
      CatalogDraft draft, int tableId, int indexId, UnaryOperator<String> mapper) {
    draft.editTable(
        tableId,
        builder ->
            builder.indexes.replaceAll(
                index ->
                    index.id() == indexId && index.expressions() != null
                        ? index.withExpressions(index.expressions().mapTexts(mapper))
                        : index));
  }

  private static Stream<StoredText> streamCondition(
      CatalogDraft draft, Table table, Trigger trigger) {
    Consumer<@Nullable String> writer =
        text ->
            draft.editTable(
                table.id(),
                builder -> {
                  int index = builder.triggers.indexOf(trigger);
                  builder.triggers.remove(index);
                  if (text != null) {
                    builder.triggers.add(
                        index, trigger.withExpressions(text, trigger.timestampColumnIds()));
                  }
                });
    return Stream.ofNullable(trigger.condition())
        .map(
            old ->
                new StoredText(
                    "trigger %s on table %s".formatted(trigger.name(), table.name()),
                    old,
                    expressions ->
                        TriggerConditions.createProbe(
                            expressions.getFunctions(),
                            table,
                            trigger.events(),
                            trigger.isForStatement()),
                    writer));
  }

  private static Stream<StoredText> streamDefaults(CatalogDraft draft, Routine routine) {
    return IntStream.range(0, routine.parameters().size())
        .boxed()
        .flatMap(
            index -> {
              Routine.Parameter parameter = routine.parameters().get(index);
              return Stream.ofNullable(parameter.defaultExpression())
                  .map(
                      old ->
                          new StoredText(
                              "function " + routine.name(),
                              old,
                              expressions -> expressions.createParameterProbe(parameter.typeOid()),
                              text -> replaceDefault(draft, routine.id(), index, text)));
            });
  }

  /** An earlier default of the function may have dropped it. */
  private static void replaceDefault(
      CatalogDraft draft, int routineId, int index, @Nullable String text) {
    if (text == null) {
      draft.removeObject(routineId);
      return;
    }
    Routine routine = Routine.getRoutine(draft.getCatalog(), routineId);
    var parameters = new ArrayList<>(routine.parameters());
    Routine.Parameter old = parameters.get(index);
    parameters.set(index, new Routine.Parameter(old.mode(), old.name(), old.typeOid(), text));
    draft.putObject(routine.withParameters(List.copyOf(parameters)));
  }

  private static Stream<StoredText> streamDefault(CatalogDraft draft, Domain domain) {
    String description = "default value for type " + Identifiers.quoteIdentifier(domain.name());
    return Stream.ofNullable(domain.defaultExpression())
        .map(
            old ->
                new StoredText(
                    description,
                    old,
                    expressions ->
                        expressions.createDefaultProbe(DomainCommands.createValueColumn(domain)),
                    text ->
                        DomainCommands.putDomain(
                            draft, domain.withDefault(requireText(text, description)))));
  }

  /** PostgreSQL would drop the whole owner: a domain with all its columns, a column or an index. */
  private static String requireText(@Nullable String text, String description) {
    if (text == null) {
      throw SqlException.createUnsupported(
          "dropping an object that %s names".formatted(description));
    }
    return text;
  }
}
