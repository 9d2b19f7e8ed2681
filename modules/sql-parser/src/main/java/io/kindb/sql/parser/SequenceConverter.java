package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALWAYS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CACHE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CYCLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GENERATED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IDENTITY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INCREMENT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTEGER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MAXVALUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINVALUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NAME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NO;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OWNED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RESTART;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_alter_identity;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_iconst;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identity_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_not_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_numericonly;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_sequence_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SMALLINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.START;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNLOGGED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.DdlCommand.AlterSequence;
import io.kindb.sql.ast.DdlCommand.CreateSequence;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SequenceChange;
import io.kindb.sql.ast.SequenceOptions;
import io.kindb.sql.ast.TypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the options of sequences and identity columns. */
final class SequenceConverter {
  private final Set<Integer> optionTokenTypes = new HashSet<>();
  private @Nullable QualifiedName sequenceName;
  private @Nullable TypeName type;
  private @Nullable Long start;
  private @Nullable Long increment;
  private @Nullable Long minimum;
  private @Nullable Long maximum;
  private @Nullable Long cacheSize;

  private AlterSequence.@Nullable Owner owner;
  private @Nullable Long restartValue;
  private @Nullable Boolean isAlways;

  private SequenceConverter() {}

  private SequenceConverter(SyntaxNode parent) {
    while (parent.peekRule() == RULE_sequence_body) {
      parent.visitRule(RULE_sequence_body, this::readOption);
    }
  }

  static AlterSequence readAlterOptions(SyntaxNode node, QualifiedName name, boolean ifExists) {
    var converter = new SequenceConverter();
    while (node.hasNext()) {
      converter.readChange(node);
    }
    return new AlterSequence(name, ifExists, converter.buildChange(node), converter.owner);
  }

  static AlterAction readIdentityChange(SyntaxNode node, String columnName) {
    var converter = new SequenceConverter();
    while (node.hasNext()) {
      node.visitRule(RULE_alter_identity, converter::readIdentityOption);
    }
    if (converter.owner != null || converter.type != null) {
      throw node.createSyntaxError("this sequence option is not supported for an identity column");
    }
    return new AlterAction.ChangeIdentity(
        columnName, converter.isAlways, converter.buildChange(node));
  }

  private void readIdentityOption(SyntaxNode node) {
    node.acceptTokens(SET);
    if (node.peekToken() == GENERATED) {
      checkFirstUse(node);
      node.requireTokens(GENERATED);
      isAlways = node.acceptTokens(ALWAYS);
      node.acceptTokens(BY, DEFAULT);
    } else {
      readChange(node);
    }
  }

  private void readChange(SyntaxNode node) {
    if (node.peekToken() != RESTART) {
      node.visitRule(RULE_sequence_body, this::readAlterOption);
      return;
    }
    checkFirstUse(node);
    node.requireTokens(RESTART);
    node.acceptTokens(WITH);
    if (node.peekRule() == RULE_numericonly || node.peekRule() == RULE_iconst) {
      restartValue = node.readNextRule(NameConverter::convertInteger);
    }
  }

  private SequenceChange buildChange(SyntaxNode node) {
    if (sequenceName != null) {
      throw node.createSyntaxError("invalid sequence option SEQUENCE NAME");
    }
    return new SequenceChange(
        buildOptions(),
        minimum == null && optionTokenTypes.contains(MINVALUE),
        maximum == null && optionTokenTypes.contains(MAXVALUE),
        optionTokenTypes.contains(RESTART),
        restartValue);
  }

  static CreateSequence convertCreateSequence(SyntaxNode node) {
    node.acceptTokens(UNLOGGED);
    node.requireTokens(SEQUENCE);
    boolean ifNotExists = node.acceptRule(RULE_if_not_exists);
    QualifiedName name = NameConverter.readQualifiedName(node);
    var converter = new SequenceConverter(node);
    if (converter.sequenceName != null) {
      throw node.createSyntaxError("invalid sequence option SEQUENCE NAME");
    }
    return new CreateSequence(name, ifNotExists, converter.buildOptions());
  }

  static ColumnDefinition.Identity readIdentity(SyntaxNode parent) {
    return parent.readRule(
        RULE_identity_body,
        node -> {
          node.requireTokens(GENERATED);
          boolean always = node.acceptTokens(ALWAYS);
          node.acceptTokens(BY, DEFAULT);
          node.requireTokens(AS, IDENTITY);
          var converter = new SequenceConverter(node);
          return new ColumnDefinition.Identity(
              always, converter.sequenceName, converter.buildOptions());
        });
  }

  private SequenceOptions buildOptions() {
    return new SequenceOptions(type, start, increment, minimum, maximum, cacheSize);
  }

  private void readAlterOption(SyntaxNode node) {
    if (node.peekToken() != OWNED) {
      readOption(node);
      return;
    }
    checkFirstUse(node);
    node.requireTokens(OWNED, BY);
    List<String> parts = node.readNextRule(NameConverter::convertNameParts);
    if (parts.size() == 1) {
      throw node.createUnsupportedError("OWNED BY without a table and column");
    }
    var table =
        new QualifiedName(parts.size() == 3 ? parts.getFirst() : null, parts.get(parts.size() - 2));
    owner = new AlterSequence.Owner(table, parts.getLast());
  }

  private void checkFirstUse(SyntaxNode node) {
    if (!optionTokenTypes.add(node.peekToken() == NO ? node.getTokenTypeAt(1) : node.peekToken())) {
      throw node.createSyntaxError("conflicting or redundant options");
    }
  }

  private void readOption(SyntaxNode node) {
    checkFirstUse(node);
    switch (node.peekToken()) {
      case START -> start = readNumber(node);
      case INCREMENT -> increment = readNumber(node);
      case MINVALUE -> minimum = readNumber(node);
      case MAXVALUE -> maximum = readNumber(node);
      case AS -> type = readType(node);
      case CACHE -> cacheSize = readNumber(node);
      case NO -> {
        node.requireTokens(NO);
        node.acceptAnyToken(MINVALUE, MAXVALUE, CYCLE);
      }
      default -> {
        node.requireTokens(SEQUENCE, NAME);
        sequenceName = NameConverter.readQualifiedName(node);
      }
    }
  }

  static TypeName readType(SyntaxNode node) {
    node.requireTokens(AS);
    return TypeName.of(
        switch (node.readToken().getType()) {
          case SMALLINT -> "int2";
          case INTEGER -> "int4";
          default -> "int8";
        });
  }

  static long readNumber(SyntaxNode node) {
    node.readToken();
    node.acceptAnyToken(WITH, BY);
    return node.readRule(RULE_numericonly, NameConverter::convertInteger);
  }
}
