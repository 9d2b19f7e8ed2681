package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COLUMN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMENT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONSTRAINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DATABASE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOMAIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FUNCTION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INDEX;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PUBLICATION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_comment_member_object;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_qualified_name;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SCHEMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRIGGER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TYPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VIEW;

import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.SetComment;
import io.kindb.sql.ast.DdlCommand.SetComment.ObjectKind;
import io.kindb.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts COMMENT ON, except that of a function, which {@link RoutineConverter} reads. */
final class CommentConverter {
  private CommentConverter() {}

  static DdlCommand convertComment(SyntaxNode node) {
    node.requireTokens(COMMENT, ON);
    ObjectKind kind = findKind(node.getNextToken());
    if (kind == null) {
      node.acceptRule(RULE_comment_member_object);
      readText(node);
      return new DdlCommand.Skipped(
          "COMMENT", "a comment on this kind of object is not stored, skipping");
    }
    return node.readRule(
        RULE_comment_member_object, object -> convertObject(object, kind, readText(node)));
  }

  private static @Nullable ObjectKind findKind(SqlToken keyword) {
    return switch (keyword.getType()) {
      case TABLE -> ObjectKind.TABLE;
      case VIEW -> ObjectKind.VIEW;
      case INDEX -> ObjectKind.INDEX;
      case SEQUENCE -> ObjectKind.SEQUENCE;
      case COLUMN -> ObjectKind.COLUMN;
      case CONSTRAINT -> ObjectKind.CONSTRAINT;
      case TRIGGER -> ObjectKind.TRIGGER;
      case TYPE -> ObjectKind.TYPE;
      case DOMAIN -> ObjectKind.DOMAIN;
      case SCHEMA -> ObjectKind.SCHEMA;
      case PUBLICATION -> ObjectKind.PUBLICATION;
      case DATABASE -> ObjectKind.DATABASE;
      case ROLE -> ObjectKind.ROLE;

      default -> null;
    };
  }

  private static String readText(SyntaxNode node) {
    node.requireTokens(IS);
    return node.acceptTokens(NULL) ? "" : node.readText();
  }

  private static SetComment convertObject(SyntaxNode node, ObjectKind kind, String text) {
    node.readToken();
    return switch (kind) {
      case TABLE, VIEW, INDEX, SEQUENCE, TYPE, DOMAIN ->
          new SetComment(kind, NameConverter.readQualifiedName(node), "", null, text);
      case SCHEMA, PUBLICATION, DATABASE, ROLE ->
          new SetComment(kind, QualifiedName.of(node.readText()), "", null, text);
      case COLUMN -> node.readRule(RULE_schema_qualified_name, name -> convertColumn(name, text));
      case CONSTRAINT, DOMAIN_CONSTRAINT, TRIGGER -> {
        String member = node.readText();
        node.requireTokens(ON);
        yield new SetComment(
            node.acceptTokens(DOMAIN) ? ObjectKind.DOMAIN_CONSTRAINT : kind,
            NameConverter.readQualifiedName(node),
            member,
            null,
            text);
      }
      case FUNCTION -> throw new IllegalArgumentException("kind=FUNCTION has another converter");
    };
  }

  private static SetComment convertColumn(SyntaxNode node, String text) {
    List<String> parts = NameConverter.convertNameParts(node);
    if (parts.size() == 1) {
      throw node.createSyntaxError("column name must be qualified");
    }
    var relation =
        new QualifiedName(parts.size() == 3 ? parts.getFirst() : null, parts.get(parts.size() - 2));
    return new SetComment(ObjectKind.COLUMN, relation, parts.getLast(), null, text);
  }
}
