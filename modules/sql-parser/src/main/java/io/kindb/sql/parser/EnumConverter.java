package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ADD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AFTER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BEFORE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ENUM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RENAME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_not_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_names_references;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_owner_member_object;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_sconst;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TYPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALUE;

import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.TypeCommand;
import io.kindb.sql.ast.QualifiedName;

/** Converts CREATE TYPE, ALTER TYPE and DROP TYPE. Of the kinds of types, only enums exist. */
final class EnumConverter {
  private EnumConverter() {}

  static DdlCommand convertCreate(SyntaxNode node) {
    node.requireTokens(TYPE);
    QualifiedName name = NameConverter.readQualifiedName(node);
    if (!node.acceptTokens(AS, ENUM)) {
      throw node.createUnsupportedError("a type other than an enum");
    }
    return new TypeCommand.Create(name, node.readRules(RULE_sconst, SyntaxNode::readText));
  }

  static DdlCommand convertAlter(SyntaxNode node) {
    node.requireTokens(TYPE);
    QualifiedName name = NameConverter.readQualifiedName(node);
    if (node.acceptTokens(ADD, VALUE)) {
      boolean ifNotExists = node.acceptRule(RULE_if_not_exists);
      String label = node.readText();
      boolean before = node.acceptTokens(BEFORE);
      return new TypeCommand.AddLabel(
          name,
          ifNotExists,
          label,
          before,
          before || node.acceptTokens(AFTER) ? node.readText() : null);
    }
    if (node.acceptTokens(RENAME, VALUE)) {
      String label = node.readText();
      node.requireTokens(TO);
      return new TypeCommand.RenameLabel(name, label, node.readText());
    }
    return new TypeCommand.RenameType(name, AlterConverter.readNewName(node));
  }

  static DdlCommand convertOwner(SyntaxNode node) {
    QualifiedName name =
        node.readRule(
            RULE_owner_member_object,
            object -> {
              object.requireTokens(TYPE);
              return NameConverter.readQualifiedName(object);
            });
    return AlterConverter.readRole(node, owner -> new TypeCommand.SetTypeOwner(name, owner));
  }

  static DdlCommand convertDrop(SyntaxNode node) {
    node.requireTokens(TYPE);
    return node.readNextRule(
        targets -> {
          boolean ifExists = targets.acceptRule(RULE_if_exists);
          return new TypeCommand.DropTypes(
              targets.readRule(RULE_names_references, NameConverter::readQualifiedNames),
              ifExists,
              NameConverter.readCascade(targets));
        });
  }
}
