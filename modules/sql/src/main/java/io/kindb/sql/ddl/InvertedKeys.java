package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ColumnType;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TermEntries;
import io.kindb.catalog.TermSource;
import io.kindb.runtime.Bytes;
import io.kindb.sql.expression.IndexTerms;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Defines and evaluates the keys of GIN indexes. */
public final class InvertedKeys {
  private static final String TRIGRAM_CLASS = "gin_trgm_ops";
  private static final String JSON_PATH_CLASS = "jsonb_path_ops";

  private static final Map<String, TermSource> SOURCES_BY_CLASS =
      Map.of(
          TRIGRAM_CLASS,
          TermSource.TRIGRAMS,
          JSON_PATH_CLASS,
          TermSource.JSON_VALUES,
          "jsonb_ops",
          TermSource.JSON_KEYS_AND_VALUES,
          "tsvector_ops",
          TermSource.LEXEMES,
          "array_ops",
          TermSource.ELEMENTS);

  private InvertedKeys() {}

  /**
   * Returns the operator class of {@code source}, or the empty string if it is its type's default.
   */
  public static String formatOperatorClass(@Nullable TermSource source) {
    return source == TermSource.TRIGRAMS
        ? TRIGRAM_CLASS
        : source == TermSource.JSON_VALUES ? JSON_PATH_CLASS : "";
  }

  /** {@code className} is empty for the default class. */
  static TermSource resolveSource(String className, ColumnType columnType) {
    SqlType type = SqlType.of(columnType);
    ColumnTypes.checkKeyType(columnType);
    TermSource defaultSource =
        type.isArray()
            ? TermSource.ELEMENTS
            : type == SqlType.TSVECTOR
                ? TermSource.LEXEMES
                : type == SqlType.JSONB ? TermSource.JSON_KEYS_AND_VALUES : TermSource.SCALAR;
    TermSource source =
        className.isEmpty()
            ? defaultSource
            : SOURCES_BY_CLASS.get(className.replaceFirst("^public\\.", ""));
    if (source == null) {
      throw SqlException.createUnsupported("the GIN operator class " + className);
    }
    boolean acceptsType =
        switch (source) {
          case TRIGRAMS -> type == SqlType.TEXT || type == SqlType.VARCHAR;
          case JSON_VALUES -> type == SqlType.JSONB;
          default -> source == defaultSource;
        };
    if (!acceptsType) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "operator class \"%s\" does not accept data type %s"
              .formatted(className, type.getSqlName()));
    }
    return source;
  }

  /** Returns the terms of each part of the key. */
  public static List<IndexTerms> listTerms(IndexExpressions expressions) {
    return IntStream.range(0, expressions.keys().size())
        .mapToObj(
            index -> {
              IndexExpressions.Key key = expressions.keys().get(index);
              return new IndexTerms(
                  index, requireNonNull(key.termSource()), SqlType.of(key.type()));
            })
        .toList();
  }

  static IndexExpressions.KeyFunction compileKey(IndexExpressions expressions, BoundIndex parts) {
    List<IndexTerms> termsByPart = listTerms(expressions);
    int scopeIndex = expressions.findScopeIndex();
    return rowValues -> {
      @Nullable Object[] values = parts.computeKeyValues(rowValues);
      if (values == null) {
        return null;
      }
      List<byte[]> terms = collectTerms(termsByPart, values);
      return scopeIndex < 0 ? new Object[] {terms} : new Object[] {values[scopeIndex], terms};
    };
  }

  private static List<byte[]> collectTerms(
      List<IndexTerms> termsByPart, @Nullable Object[] values) {
    var terms = new TreeSet<byte[]>(Bytes.ORDER);
    for (IndexTerms part : termsByPart) {
      Object value = values[part.keyIndex()];
      if (value != null) {
        part.visitTerms(
            value,
            term -> {
              if (terms.size() <= TermEntries.MAX_TERM_COUNT) {
                terms.add(term);
              }
            });
      }
    }
    return terms.size() > TermEntries.MAX_TERM_COUNT
        ? List.of(TermEntries.createOverflowTerm())
        : List.copyOf(terms);
  }
}
