package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ADD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALTER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COLUMN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CONSTRAINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CURRENT_ROLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CURRENT_USER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DATA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOMAIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DROP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXPRESSION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IDENTITY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INDEX;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OWNER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RENAME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_alter_index_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_alter_owner_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_alter_table_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_column_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_constraint_common;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_drop_constraint;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_drop_def;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_not_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_index_def_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_owner_member_object;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_owner_to;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_rename_to;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_sequence_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_set_def_column;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_action;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_validate_constraint;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SCHEMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SESSION_USER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TYPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.USING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALIDATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VIEW;

import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.AlterAction.AddColumn;
import io.kindb.sql.ast.AlterAction.AddConstraint;
import io.kindb.sql.ast.AlterAction.AddIdentity;
import io.kindb.sql.ast.AlterAction.DropColumn;
import io.kindb.sql.ast.AlterAction.DropConstraint;
import io.kindb.sql.ast.AlterAction.DropIdentity;
import io.kindb.sql.ast.AlterAction.RenameColumn;
import io.kindb.sql.ast.AlterAction.RenameConstraint;
import io.kindb.sql.ast.AlterAction.SetDefault;
import io.kindb.sql.ast.AlterAction.SetNotNull;
import io.kindb.sql.ast.AlterAction.SetStorageParameters;
import io.kindb.sql.ast.AlterAction.SetType;
import io.kindb.sql.ast.AlterAction.ValidateConstraint;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.AlterTable;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.DdlCommand.Rename;
import io.kindb.sql.ast.DdlCommand.SetOwner;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Converts ALTER TABLE, ALTER INDEX, ALTER SEQUENCE and ALTER SCHEMA. */
final class AlterConverter {
  private AlterConverter() {}

  static DdlCommand convertAlter(SyntaxNode node) {
    node.requireTokens(ALTER);
    return switch (node.getNextToken().getType()) {
      case TABLE -> node.readRule(RULE_alter_table_statement, AlterConverter::convertAlterTable);
      case INDEX -> node.readRule(RULE_alter_index_statement, AlterConverter::convertAlterIndex);
      case VIEW ->
          node.readNextRule(
              node.peekRule() == RULE_alter_owner_statement
                  ? AlterConverter::convertRelationOwner
                  : ViewConverter::convertAlter);
      case SEQUENCE ->
          node.readNextRule(
              node.peekRule() == RULE_alter_owner_statement
                  ? AlterConverter::convertRelationOwner
                  : AlterConverter::convertAlterSequence);
      case TYPE ->
          node.readNextRule(
              node.peekRule() == RULE_alter_owner_statement
                  ? EnumConverter::convertOwner
                  : EnumConverter::convertAlter);
      case DOMAIN ->
          node.readNextRule(
              node.peekRule() == RULE_alter_owner_statement
                  ? DomainConverter::convertOwner
                  : DomainConverter::convertAlter);
      case SCHEMA -> node.readRule(RULE_alter_owner_statement, AlterConverter::convertSchemaOwner);
      default -> throw node.createUnsupportedError();
    };
  }

  private static DdlCommand convertAlterTable(SyntaxNode node) {
    node.requireTokens(TABLE);
    boolean ifExists = node.acceptRule(RULE_if_exists);
    QualifiedName name = NameConverter.readTableName(node);
    if (node.peekRule() == RULE_rename_to) {
      return new Rename(RelationKind.TABLE, name, ifExists, readNewName(node));
    }
    if (node.getNextToken().getType() == OWNER) {
      return node.readRule(
          RULE_table_action, action -> readOwner(action, RelationKind.TABLE, name, ifExists));
    }
    return new AlterTable(
        name,
        ifExists,
        node.acceptTokens(RENAME)
            ? List.of(readRenameAction(node))
            : node.readRules(RULE_table_action, AlterConverter::convertTableAction));
  }

  private static DdlCommand convertAlterIndex(SyntaxNode node) {
    node.requireTokens(INDEX);
    boolean ifExists = node.acceptRule(RULE_if_exists);
    QualifiedName name = NameConverter.readQualifiedName(node);
    return new Rename(
        RelationKind.INDEX,
        name,
        ifExists,
        node.readRule(RULE_index_def_action, AlterConverter::readNewName));
  }

  private static DdlCommand convertAlterSequence(SyntaxNode node) {
    node.requireTokens(SEQUENCE);
    boolean ifExists = node.acceptRule(RULE_if_exists);
    QualifiedName name = NameConverter.readQualifiedName(node);
    if (node.peekRule() != RULE_sequence_body && node.peekToken() != SQLParser.RESTART) {
      return new Rename(RelationKind.SEQUENCE, name, ifExists, readNewName(node));
    }
    return SequenceConverter.readAlterOptions(node, name, ifExists);
  }

  private static DdlCommand convertRelationOwner(SyntaxNode node) {
    return node.readRule(
        RULE_owner_member_object,
        relation -> {
          RelationKind kind =
              relation.readToken().getType() == VIEW ? RelationKind.VIEW : RelationKind.SEQUENCE;
          boolean ifExists = relation.acceptRule(RULE_if_exists);
          return readOwner(node, kind, NameConverter.readQualifiedName(relation), ifExists);
        });
  }

  private static DdlCommand convertSchemaOwner(SyntaxNode node) {
    String name =
        node.readRule(
            RULE_owner_member_object,
            schema -> {
              schema.requireTokens(SCHEMA);
              return schema.readText();
            });
    return readRole(node, owner -> new DdlCommand.SetSchemaOwner(name, owner));
  }

  private static DdlCommand readOwner(
      SyntaxNode parent, RelationKind kind, QualifiedName name, boolean ifExists) {
    return readRole(parent, owner -> new SetOwner(kind, name, ifExists, owner));
  }

  /** Passes the role of OWNER TO to {@code factory}, or null for the current user. */
  static DdlCommand readRole(SyntaxNode parent, Function<@Nullable String, DdlCommand> factory) {
    return parent.readRule(
        RULE_owner_to,
        node -> {
          node.requireTokens(OWNER, TO);
          SqlToken role = node.readToken();
          boolean currentUser =
              role.getType() == CURRENT_USER
                  || role.getType() == CURRENT_ROLE
                  || role.getType() == SESSION_USER;
          return factory.apply(currentUser ? null : role.getText());
        });
  }

  static String readNewName(SyntaxNode parent) {
    return parent.readRule(
        RULE_rename_to,
        node -> {
          node.requireTokens(RENAME, TO);
          return node.readText();
        });
  }

  private static AlterAction readRenameAction(SyntaxNode node) {
    boolean constraint = node.acceptTokens(CONSTRAINT);
    node.acceptTokens(COLUMN);
    String name = node.readText();
    node.requireTokens(TO);
    return constraint
        ? new RenameConstraint(name, node.readText())
        : new RenameColumn(name, node.readText());
  }

  private static AlterAction convertTableAction(SyntaxNode node) {
    if (node.acceptTokens(ADD)) {
      return readAddAction(node);
    }
    if (node.acceptTokens(DROP)) {
      node.acceptTokens(COLUMN);
      boolean ifExists = node.acceptRule(RULE_if_exists);
      return new DropColumn(node.readText(), ifExists, NameConverter.readCascade(node));
    }
    if (node.acceptTokens(ALTER)) {
      node.acceptTokens(COLUMN);
      String columnName = node.readRule(RULE_identifier, SyntaxNode::readText);
      return node.readRule(RULE_column_action, action -> convertColumnAction(action, columnName));
    }
    boolean enablesTrigger = node.acceptTokens(SQLParser.ENABLE, SQLParser.TRIGGER);
    if (enablesTrigger || node.acceptTokens(SQLParser.DISABLE, SQLParser.TRIGGER)) {
      if (node.peekToken() == SQLParser.ALL) {
        throw node.createUnsupportedError(
            enablesTrigger ? "ENABLE TRIGGER ALL" : "DISABLE TRIGGER ALL");
      }
      return new AlterAction.SetTriggerState(
          node.acceptTokens(SQLParser.USER) ? null : NameConverter.readSimpleNames(node).getFirst(),
          enablesTrigger);
    }
    if (node.acceptTokens(SQLParser.REPLICA, SQLParser.IDENTITY)) {
      boolean isFull = node.acceptTokens(SQLParser.FULL);
      if (!isFull && !node.acceptTokens(SQLParser.DEFAULT)) {
        throw node.createUnsupportedError("a REPLICA IDENTITY other than DEFAULT or FULL");
      }
      return new AlterAction.SetReplicaIdentity(isFull);
    }
    if (node.acceptRule(SQLParser.RULE_set_logged)) {
      return new SetStorageParameters(List.of());
    }
    if (node.acceptTokens(SET)) {
      return new SetStorageParameters(DdlConverter.readStorageParameters(node));
    }
    return node.peekRule() == RULE_drop_constraint
        ? node.readNextRule(AlterConverter::convertDropConstraint)
        : node.readRule(RULE_validate_constraint, AlterConverter::convertValidateConstraint);
  }

  private static AlterAction readAddAction(SyntaxNode node) {
    if (node.peekRule() == RULE_constraint_common) {
      return new AddConstraint(ConstraintConverter.readConstraint(node, null));
    }
    node.acceptTokens(COLUMN);
    boolean ifNotExists = node.acceptRule(RULE_if_not_exists);
    List<TableConstraint> constraints = new ArrayList<>();
    ColumnDefinition column = ColumnConverter.readColumn(node, constraints);
    return new AddColumn(column, List.copyOf(constraints), ifNotExists);
  }

  static AlterAction convertDropConstraint(SyntaxNode node) {
    node.requireTokens(DROP, CONSTRAINT);
    boolean ifExists = node.acceptRule(RULE_if_exists);
    return new DropConstraint(node.readText(), ifExists, NameConverter.readCascade(node));
  }

  static AlterAction convertValidateConstraint(SyntaxNode node) {
    node.requireTokens(VALIDATE, CONSTRAINT);
    return new ValidateConstraint(NameConverter.readSimpleNames(node).getFirst());
  }

  static AlterAction convertColumnAction(SyntaxNode node, String columnName) {
    if (node.acceptTokens(SET, NOT, NULL)) {
      return new SetNotNull(columnName, true);
    }
    if (node.acceptTokens(DROP, NOT, NULL)) {
      return new SetNotNull(columnName, false);
    }
    if (node.acceptRule(SQLParser.RULE_set_statistics)
        || (node.acceptTokens(SET, SQLParser.STORAGE)
            && node.acceptRule(SQLParser.RULE_storage_option))) {
      return new AlterAction.SetColumnHint(columnName);
    }
    if (node.peekRule() == SQLParser.RULE_alter_identity) {
      return SequenceConverter.readIdentityChange(node, columnName);
    }
    if (node.acceptTokens(DROP, IDENTITY)) {
      return new DropIdentity(columnName, node.acceptRule(RULE_if_exists));
    }
    if (node.acceptTokens(DROP, EXPRESSION)) {
      return new AlterAction.DropExpression(columnName, node.acceptRule(RULE_if_exists));
    }
    if (node.acceptRule(RULE_drop_def)) {
      return new SetDefault(columnName, null);
    }
    if (node.acceptTokens(ADD)) {
      return new AddIdentity(columnName, SequenceConverter.readIdentity(node));
    }
    if (node.acceptTokens(TYPE) || node.acceptTokens(SET, DATA, TYPE)) {
      return readSetType(node, columnName);
    }
    return node.readRule(
        RULE_set_def_column,
        clause -> {
          clause.requireTokens(SET, DEFAULT);
          return new SetDefault(columnName, ExpressionConverter.readExpression(clause));
        });
  }

  private static AlterAction readSetType(SyntaxNode node, String columnName) {
    TypeName type = TypeConverter.readType(node);
    return new SetType(columnName, type, ExpressionConverter.readClause(node, USING));
  }
}
