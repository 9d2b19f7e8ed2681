package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ADD;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CHECK;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOMAIN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_collate_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_domain_constraint;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_drop_constraint;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_owner_member_object;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_rename_to;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_validate_constraint;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALID;

import io.kindb.catalog.Domain;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.DomainCommand;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Converts CREATE, ALTER and DROP of domains. */
final class DomainConverter {
  private DomainConverter() {}

  static DdlCommand convertCreate(SyntaxNode node) {
    node.requireTokens(DOMAIN);
    QualifiedName name = NameConverter.readQualifiedName(node);
    node.acceptTokens(AS);
    TypeName type = TypeConverter.readType(node);
    var actions = new ArrayList<AlterAction>();
    while (node.hasNext()) {
      if (node.peekRule() == RULE_collate_identifier) {
        ColumnConverter.readCollation(node, type);
      } else if (node.acceptTokens(DEFAULT)) {
        actions.add(
            new AlterAction.SetDefault(
                Domain.VALUE_NAME, ExpressionConverter.readExpression(node)));
      } else {
        actions.add(node.readRule(RULE_domain_constraint, DomainConverter::convertConstraint));
      }
    }
    if (actions.stream().filter(AlterAction.SetDefault.class::isInstance).count() > 1
        || actions.stream().filter(AlterAction.SetNotNull.class::isInstance).distinct().count()
            > 1) {
      throw node.createSyntaxError(
          "multiple default expressions or conflicting NULL/NOT NULL constraints");
    }
    return new DomainCommand.Create(name, type, List.copyOf(actions));
  }

  static DdlCommand convertAlter(SyntaxNode node) {
    node.requireTokens(DOMAIN);
    QualifiedName name = NameConverter.readQualifiedName(node);
    return node.peekRule() == RULE_rename_to
        ? new DomainCommand.RenameDomain(name, AlterConverter.readNewName(node))
        : new DomainCommand.Alter(name, readAction(node));
  }

  static DdlCommand convertOwner(SyntaxNode node) {
    QualifiedName name =
        node.readRule(
            RULE_owner_member_object,
            domain -> {
              domain.requireTokens(DOMAIN);
              return NameConverter.readQualifiedName(domain);
            });
    return AlterConverter.readRole(node, owner -> new DomainCommand.SetDomainOwner(name, owner));
  }

  static DdlCommand convertDrop(SyntaxNode node) {
    node.requireTokens(DOMAIN);
    DdlCommand.Drop drop =
        node.readNextRule(
            targets -> DdlConverter.convertDropTargets(targets, DdlCommand.RelationKind.TABLE));
    return new DomainCommand.Remove(drop.names(), drop.ifExists(), drop.cascade());
  }

  private static AlterAction readAction(SyntaxNode node) {
    if (node.acceptTokens(ADD)) {
      AlterAction action =
          node.readRule(RULE_domain_constraint, DomainConverter::convertConstraint);
      return action instanceof AlterAction.AddConstraint(TableConstraint.Check check)
              && node.acceptTokens(NOT, VALID)
          ? new AlterAction.AddConstraint(
              new TableConstraint.Check(check.name(), check.condition(), /* notValid= */ true))
          : action;
    }
    return switch (node.peekRule()) {
      case RULE_drop_constraint -> node.readNextRule(AlterConverter::convertDropConstraint);
      case RULE_validate_constraint -> node.readNextRule(AlterConverter::convertValidateConstraint);
      default -> AlterConverter.convertColumnAction(node, Domain.VALUE_NAME);
    };
  }

  private static AlterAction convertConstraint(SyntaxNode node) {
    String name = ConstraintConverter.readName(node);
    if (node.acceptTokens(CHECK)) {
      return new AlterAction.AddConstraint(
          new TableConstraint.Check(name, ExpressionConverter.readExpression(node), false));
    }
    boolean notNull = node.acceptTokens(NOT);
    node.requireTokens(NULL);
    return new AlterAction.SetNotNull(Domain.VALUE_NAME, notNull);
  }
}
