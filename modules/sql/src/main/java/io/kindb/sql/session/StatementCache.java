package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.plan.Planner;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The statements that one event loop's sessions have used recently, by text. Its size is bounded by
 * the total length of the texts, and it evicts the least recently used.
 */
final class StatementCache {
  private static final int CAPACITY_CHARACTERS = 128 << 10;
  private static final int MAX_SQL_LENGTH = CAPACITY_CHARACTERS / 16;

  /** {@code signature} distinguishes the ways in which one text declares its parameters. */
  private record Key(String sql, String signature) {}

  private final Planner planner;
  private final LargeQueryParser largeQueryParser;
  private final SequencedMap<Key, List<CachedStatement>> entries =
      new LinkedHashMap<>(16, 0.75f, true);
  private int characterCount;

  StatementCache(Planner planner, LargeQueryParser largeQueryParser) {
    this.largeQueryParser = largeQueryParser;
    this.planner = planner;
  }

  /** Returns the statements of a simple query. */
  List<CachedStatement> getQuery(String sql) {
    return getEntry(new Key(sql, ""), () -> parseStatements(sql, null));
  }

  /**
   * Yields the statements of a Parse message or, without {@code parameterTypeOids}, of a simple
   * query. Those of a large text are created on each access, so that their plans are not retained.
   */
  Promise<List<CachedStatement>> loadStatements(String sql, int @Nullable [] parameterTypeOids) {
    if (sql.length() > MAX_SQL_LENGTH) {
      return largeQueryParser
          .parseStatements(sql)
          .map(statements -> createView(statements, parameterTypeOids));
    }
    return Promise.of(
        parameterTypeOids == null
            ? getQuery(sql)
            : getEntry(
                new Key(sql, Arrays.toString(parameterTypeOids)),
                () -> parseStatements(sql, parameterTypeOids)));
  }

  /** Returns the statement of {@code template}, or null if the template does not parse. */
  @Nullable CachedStatement findTemplate(StatementTemplate template) {
    List<CachedStatement> statements =
        getEntry(new Key(template.sql(), template.typeCodes()), () -> parseTemplate(template));
    return statements.isEmpty() ? null : statements.getFirst();
  }

  private List<CachedStatement> parseTemplate(StatementTemplate template) {
    try {
      return SqlParser.parseStatements(template.sql()).stream()
          .map(statement -> CachedStatement.createTemplate(planner, statement, template))
          .toList();
    } catch (SqlException _) {
      return List.of();
    }
  }

  private List<CachedStatement> parseStatements(String sql, int @Nullable [] parameterTypeOids) {
    return List.copyOf(createView(SqlParser.parseStatements(sql), parameterTypeOids));
  }

  private List<CachedStatement> createView(
      List<Statement> statements, int @Nullable [] parameterTypeOids) {
    return new AbstractList<>() {
      @Override
      public CachedStatement get(int index) {
        return new CachedStatement(planner, statements.get(index), parameterTypeOids);
      }

      @Override
      public int size() {
        return statements.size();
      }
    };
  }

  private List<CachedStatement> getEntry(Key key, Supplier<List<CachedStatement>> loader) {
    if (key.sql.length() > MAX_SQL_LENGTH) {
      return loader.get();
    }
    List<CachedStatement> statements = entries.get(key);
    if (statements == null) {
      statements = loader.get();
      entries.put(key, statements);
      characterCount += measureKey(key);
      while (characterCount > CAPACITY_CHARACTERS) {
        characterCount -= measureKey(entries.pollFirstEntry().getKey());
      }
    }
    return statements;
  }

  private static int measureKey(Key key) {
    return key.sql.length() + key.signature.length();
  }
}
