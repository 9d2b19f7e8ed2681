package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CAST_EXPRESSION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_tokens_nonreserved_except_function_type;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_tokens_reserved;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_tokens_reserved_except_function_type;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** The grammar's keywords, in lower case. */
final class Keywords {
  /** The grammar numbers its keywords from 1, before all other tokens. */
  private static final int KEYWORD_TYPE_LIMIT = CAST_EXPRESSION;

  private static final Map<String, Integer> TYPES_BY_KEYWORD = new HashMap<>();
  private static final IntervalSet RESTRICTED_TYPES = new IntervalSet();

  static {
    for (int type = 1; type < KEYWORD_TYPE_LIMIT; type++) {
      String quoted = SQLParser.VOCABULARY.getLiteralName(type);
      TYPES_BY_KEYWORD.put(quoted.substring(1, quoted.length() - 1).toLowerCase(Locale.ROOT), type);
    }
    for (int rule :
        new int[] {
          RULE_tokens_reserved,
          RULE_tokens_reserved_except_function_type,
          RULE_tokens_nonreserved_except_function_type
        }) {
      RESTRICTED_TYPES.addAll(SQLParser._ATN.nextTokens(SQLParser._ATN.ruleToStartState[rule]));
    }
  }

  private Keywords() {}

  /** Returns the token type of a case-folded word: a keyword's own type, or that of identifiers. */
  static int getTokenType(String word) {
    return TYPES_BY_KEYWORD.getOrDefault(word, SQLParser.Identifier);
  }

  static List<String> listKeywords() {
    return TYPES_BY_KEYWORD.keySet().stream().sorted().toList();
  }

  static boolean isKeyword(int tokenType) {
    return tokenType > 0 && tokenType < KEYWORD_TYPE_LIMIT;
  }

  /** Returns whether {@code word} is a keyword that some context does not accept as a name. */
  static boolean isRestricted(String word) {
    return RESTRICTED_TYPES.contains(getTokenType(word));
  }
}
