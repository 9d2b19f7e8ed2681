package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Names a part of the parse tree for a 0A000 error, such as "FOR UPDATE SKIP LOCKED". */
final class FeatureNames {
  private FeatureNames() {}

  /** Returns the run of keywords at a child's start or, if it has none, its rule's name. */
  static String describeChild(ParserRuleContext parent, int childIndex) {
    int index = childIndex;
    while (index > 0 && isKeyword(parent.getChild(index - 1))) {
      index--;
    }
    List<String> keywords = new ArrayList<>();
    while (index < parent.getChildCount() && collectKeywords(parent.getChild(index), keywords)) {
      index++;
    }
    if (keywords.isEmpty()) {
      return "this form of " + SQLParser.ruleNames[parent.getRuleIndex()].replace('_', ' ');
    }
    String words = String.join(" ", keywords).toUpperCase(Locale.ROOT);
    String context = findContext(parent);
    return switch (words) {
      case "INTO" -> "SELECT INTO";
      case "EXCLUDE", "EXCLUDE USING" ->
          context.isEmpty() ? "a frame with EXCLUDE" : "an exclusion constraint";
      default -> {
        if (words.startsWith(context)) {
          yield words;
        }
        yield context.endsWith(words) ? context : words + " in " + context;
      }
    };
  }

  /** Returns the leading keywords of the DDL statement around {@code node}, or "". */
  private static String findContext(ParserRuleContext node) {
    for (ParserRuleContext rule = node; rule != null; rule = rule.getParent()) {
      if (rule.getRuleIndex() == SQLParser.RULE_select_stmt) {
        return "";
      }
      if (rule.getRuleIndex() == SQLParser.RULE_schema_statement) {
        var keywords = new ArrayList<String>();
        collectKeywords(rule, keywords);
        return rule.equals(node.getParent())
            ? ""
            : String.join(" ", keywords).toUpperCase(Locale.ROOT);
      }
    }
    return "";
  }

  /** Appends the leading keywords of {@code tree}, and returns whether it has only keywords. */
  private static boolean collectKeywords(ParseTree tree, List<String> keywords) {
    if (!(tree instanceof ParserRuleContext rule)) {
      return isKeyword(tree) && keywords.add(tree.getText());
    }
    if (rule.getRuleIndex() == RULE_identifier || rule.getRuleIndex() == RULE_vex) {
      return false;
    }
    for (int index = 0; index < rule.getChildCount(); index++) {
      if (!collectKeywords(rule.getChild(index), keywords)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isKeyword(ParseTree tree) {
    return tree instanceof TerminalNode leaf && Keywords.isKeyword(leaf.getSymbol().getType());
  }
}
