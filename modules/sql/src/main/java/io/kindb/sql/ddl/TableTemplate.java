package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Comment;
import io.kindb.catalog.Generation;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.CreateIndex;
import io.kindb.sql.ast.DdlCommand.LikeClause;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.IndexKey;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SequenceOptions;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that a LIKE clause of CREATE TABLE stands for. Constraints and indexes are parsed
 * from the text that a dump has.
 */
record TableTemplate(CatalogDraft draft, LikeClause clause, Table source) {
  static TableTemplate resolveClause(CatalogDraft draft, LikeClause clause) {
    if (draft.resolveRelation(clause.source(), false) instanceof CatalogRelation.OfView) {
      throw SqlException.createUnsupported("CREATE TABLE with LIKE of a view");
    }
    return new TableTemplate(draft, clause, draft.resolveTable(clause.source()));
  }

  List<ColumnDefinition> listColumns() {
    return source.columns().stream().filter(Column::isVisible).map(this::copyColumn).toList();
  }

  private ColumnDefinition copyColumn(Column column) {
    boolean isIdentity = column.identity() != Column.Identity.NONE;
    String defaultText = includes("defaults") && !isIdentity ? column.defaultExpression() : null;
    Generation generation = includes("generated") ? column.generation() : null;
    return new ColumnDefinition(
        column.name(),
        column.domain() != null
            ? TypeName.of(column.domain())
            : ModifiedType.of(column.type()).toTypeName(),
        column.notNull() ? true : null,
        defaultText == null ? null : parseStoredText(defaultText),
        isIdentity && includes("identity") ? copyIdentity(column) : null,
        generation == null ? null : parseStoredText(generation.expression()));
  }

  private ColumnDefinition.Identity copyIdentity(Column column) {
    Sequence sequence = draft.getSequence(column.sequenceId());
    return new ColumnDefinition.Identity(
        column.identity() == Column.Identity.ALWAYS,
        null,
        new SequenceOptions(
            null,
            sequence.start(),
            sequence.increment(),
            sequence.minimum(),
            sequence.maximum(),
            sequence.cacheSize()));
  }

  /** A CHECK keeps its name, and a key gets a new one. No foreign key is copied. */
  List<TableConstraint> listConstraints() {
    return CatalogConstraint.streamConstraints(draft.getCatalog())
        .filter(constraint -> constraint.table().id() == source.id())
        .<TableConstraint>mapMulti(
            (constraint, sink) -> {
              String prefix = findConstraintPrefix(constraint);
              if (prefix != null) {
                String text =
                    DefinitionFormatter.formatConstraint(constraint, /* pretty= */ false)
                        .replaceFirst(" NOT VALID$", "");
                var alter =
                    (DdlCommand.AlterTable) parseCommand("ALTER TABLE t ADD " + prefix + text);
                sink.accept(
                    qualifyCasts(
                        ((AlterAction.AddConstraint) alter.actions().getFirst()).constraint()));
              }
            })
        .toList();
  }

  /** Returns the text before the definition, or null if the constraint is not copied. */
  private @Nullable String findConstraintPrefix(CatalogConstraint constraint) {
    return switch (constraint) {
      case CatalogConstraint.OfKey _ when includes("indexes") -> "";
      case CatalogConstraint.OfCheck check when includes("constraints") ->
          "CONSTRAINT " + Identifiers.quoteIdentifier(check.check().name()) + " ";
      default -> null;
    };
  }

  List<CreateIndex> listIndexes(QualifiedName target) {
    return CatalogRelation.streamIndexes(source)
        .filter(index -> includes("indexes") && !index.index().constraint())
        .map(index -> (CreateIndex) parseCommand(DefinitionFormatter.formatIndex(index, false)))
        .map(
            index ->
                new CreateIndex(
                    null,
                    target,
                    index.unique(),
                    false,
                    qualifyCasts(index.key()),
                    index.ginClasses(),
                    index.includedNames(),
                    index.nullsNotDistinct(),
                    index.storageParameters()))
        .toList();
  }

  /**
   * Gives the columns, checks and indexes that {@code copy} has got from the source their comments.
   */
  void copyComments(Table copy) {
    if (!includes("comments")) {
      return;
    }
    source.columns().stream()
        .filter(Column::isVisible)
        .forEach(column -> copyComment(Comment.Kind.COLUMN, column.name(), copy, column.name()));
    source.checks().stream()
        .filter(_ -> includes("constraints"))
        .forEach(check -> copyComment(Comment.Kind.CONSTRAINT, check.name(), copy, check.name()));
    var indexes =
        new ArrayList<>(
            CatalogRelation.streamIndexes(copy).filter(_ -> includes("indexes")).toList());
    for (CatalogRelation.OfIndex original : CatalogRelation.streamIndexes(source).toList()) {
      indexes.stream()
          .filter(index -> describeIndex(index).equals(describeIndex(original)))
          .findFirst()
          .ifPresent(
              index -> {
                indexes.remove(index);
                copyComment(Comment.Kind.INDEX, original.getName(), copy, index.getName());
              });
    }
  }

  private static List<Object> describeIndex(CatalogRelation.OfIndex index) {
    return List.of(
        index.isPrimaryKey(),
        index.index().constraint(),
        index.index().kind(),
        DefinitionFormatter.listKeyParts(index),
        String.valueOf(DefinitionFormatter.findPredicate(index.index())));
  }

  private void copyComment(Comment.Kind kind, String sourceName, Table copy, String name) {
    new CommentCommands(draft)
        .copyComment(
            new Comment.Target(kind, source.getOid(), sourceName),
            new Comment.Target(kind, copy.getOid(), name));
  }

  private static Expression parseStoredText(String text) {
    return UserTypes.qualifyStoredCasts(SqlParser.parseExpression(text));
  }

  private static TableConstraint qualifyCasts(TableConstraint constraint) {
    return switch (constraint) {
      case TableConstraint.Check check ->
          new TableConstraint.Check(
              check.name(), UserTypes.qualifyStoredCasts(check.condition()), check.notValid());
      case TableConstraint.Exclusion key ->
          new TableConstraint.Exclusion(
              key.name(), key.method(), qualifyCasts(key.key()), key.includedNames(), key.timing());
      default -> constraint;
    };
  }

  private static IndexKey qualifyCasts(IndexKey key) {
    return new IndexKey(
        key.parts().stream().map(UserTypes::qualifyStoredCasts).toList(),
        key.predicate() == null ? null : UserTypes.qualifyStoredCasts(key.predicate()));
  }

  private boolean includes(String option) {
    return clause.includedOptions().contains(option);
  }

  private static DdlCommand parseCommand(String text) {
    return ((DdlStatement) requireNonNull(SqlParser.parseStatements(text).getFirst())).command();
  }
}
