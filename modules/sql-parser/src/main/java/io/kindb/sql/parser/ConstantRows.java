package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_PAREN;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Default;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One token that stands for the leading rows of a VALUES list that hold only literals, parameters
 * and DEFAULT. The grammar sees them as the single row {@code (DEFAULT)}, so a bulk INSERT needs no
 * parse tree.
 */
final class ConstantRows extends SqlToken {
  private static final long serialVersionUID = 1;

  private final transient List<List<Expression>> rows;

  private ConstantRows(List<List<Expression>> rows, SqlToken keyword) {
    super(DEFAULT, "default", keyword);
    this.rows = rows;
  }

  List<List<Expression>> getRows() {
    return rows;
  }

  /**
   * Scans the constant rows after the keyword VALUES, which is the last of {@code tokens}. Returns
   * the number of values, and stops once that exceeds {@code maxValueCount}.
   */
  static int foldLeadingRows(
      SourceCursor cursor, Tokenizer tokenizer, List<SqlToken> tokens, int maxValueCount) {
    SqlToken keyword = tokens.getLast();
    List<List<Expression>> rows = new ArrayList<>();
    int valueCount = 0;
    int endOffset = cursor.getOffset();
    for (List<Expression> row = scanRow(tokenizer); row != null; row = scanNextRow(tokenizer)) {
      rows.add(row);
      endOffset = cursor.getOffset();
      valueCount += row.size();
      if (valueCount > maxValueCount) {
        break;
      }
    }
    cursor.setOffset(endOffset);
    if (!rows.isEmpty()) {
      tokens.add(new SqlToken(LEFT_PAREN, "(", keyword));
      tokens.add(new ConstantRows(rows, keyword));
      tokens.add(new SqlToken(RIGHT_PAREN, ")", keyword));
    }
    return valueCount;
  }

  private static @Nullable List<Expression> scanNextRow(Tokenizer tokenizer) {
    return tokenizer.scanToken().getType() == COMMA ? scanRow(tokenizer) : null;
  }

  private static @Nullable List<Expression> scanRow(Tokenizer tokenizer) {
    if (tokenizer.scanToken().getType() != LEFT_PAREN) {
      return null;
    }
    List<Expression> row = new ArrayList<>();
    int delimiter;
    do {
      Expression value = scanValue(tokenizer);
      if (value == null || row.size() == StatementScanner.MAX_TOKEN_COUNT) {
        return null;
      }
      row.add(value);
      delimiter = tokenizer.scanToken().getType();
    } while (delimiter == COMMA);
    return delimiter == RIGHT_PAREN ? List.copyOf(row) : null;
  }

  private static @Nullable Expression scanValue(Tokenizer tokenizer) {
    SqlToken token = tokenizer.scanToken();
    if (token.getType() == MINUS) {
      Expression operand = Literals.convertToken(tokenizer.scanToken());
      return operand == null ? null : Literals.negateOperand(operand);
    }
    return token.getType() == DEFAULT ? new Default() : Literals.convertToken(token);
  }
}
