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
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identity_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_if_not_exists;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_numericonly;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_sequence_body;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEQUENCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SMALLINT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.START;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.DdlCommand.AlterSequence;
import io.kindb.sql.ast.DdlCommand.CreateSequence;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SequenceOptions;
import io.kindb.sql.ast.TypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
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

  private SequenceConverter(SyntaxNode parent) {
    this(parent, SequenceConverter::readOption);
  }

  private SequenceConverter(
      SyntaxNode parent, BiConsumer<SequenceConverter, SyntaxNode> optionReader) {
    while (parent.peekRule() == RULE_sequence_body) {
      parent.visitRule(RULE_sequence_body, option -> optionReader.accept(this, option));
    }
  }

  static AlterSequence readAlterOptions(SyntaxNode node, QualifiedName name, boolean ifExists) {
    var converter = new SequenceConverter(node, SequenceConverter::readAlterOption);
    return new AlterSequence(name, ifExists, converter.type, converter.cacheSize, converter.owner);
  }

  static CreateSequence convertCreateSequence(SyntaxNode node) {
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
    if (node.peekToken() == AS || node.peekToken() == CACHE) {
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
