package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.REAL;
import static io.kindb.sql.type.SqlType.REAL_ARRAY;
import static io.kindb.sql.type.SqlType.REGCONFIG;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;
import static io.kindb.sql.type.SqlType.TSQUERY;
import static io.kindb.sql.type.SqlType.TSVECTOR;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.search.QueryMatcher;
import io.kindb.sql.search.Ranking;
import io.kindb.sql.search.SearchConfiguration;
import io.kindb.sql.search.TsQuery;
import io.kindb.sql.search.TsQueryFormats;
import io.kindb.sql.search.TsQueryParser;
import io.kindb.sql.search.TsVector;
import io.kindb.sql.type.SqlType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The functions and operators of full-text search. */
public final class TextSearchFunctions {
  public static final String CONFIGURATION_SETTING = "default_text_search_config";

  private static final int MAX_CACHED_QUERY_LENGTH = 512;

  private interface Converter {
    Object convertText(SearchConfiguration configuration, String text, LongConsumer stepCounter);
  }

  private interface QueryConverter {
    TsQuery convertText(SearchConfiguration configuration, String text, LongConsumer stepCounter);
  }

  private TextSearchFunctions() {}

  static void register(FunctionRegistry registry) {
    addConversion(registry, "to_tsvector", TSVECTOR, SearchConfiguration::convertDocument);
    addQueryConversion(registry, "to_tsquery", SearchConfiguration::convertQuery);
    addQueryConversion(registry, "websearch_to_tsquery", SearchConfiguration::convertWebQuery);
    addQueryConversion(
        registry,
        "plainto_tsquery",
        (configuration, text, steps) ->
            configuration.convertWords(text, TsQuery.Operator.AND, steps));
    addQueryConversion(
        registry,
        "phraseto_tsquery",
        (configuration, text, steps) ->
            configuration.convertWords(text, TsQuery.Operator.PHRASE, steps));
    registry.addStable(
        Signature.of("get_current_ts_config", REGCONFIG),
        arguments -> getDefaultConfiguration(arguments).getSqlName());
    registerMatches(registry);
    registerVectorFunctions(registry);
    registerQueryFunctions(registry);
    addRanking(registry, "ts_rank", Ranking::rankByFrequency);
    addRanking(registry, "ts_rank_cd", Ranking::rankByCoverDensity);
  }

  /** A condition converts its parameter for each row, so short queries are cached. */
  private static void addQueryConversion(
      FunctionRegistry registry, String name, QueryConverter converter) {
    Cache<Map.Entry<SearchConfiguration, String>, String> cache =
        Caffeine.newBuilder().maximumSize(128).executor(Runnable::run).build();
    addConversion(
        registry,
        name,
        TSQUERY,
        (configuration, text, steps) ->
            text.length() <= MAX_CACHED_QUERY_LENGTH
                ? cache.get(
                    Map.entry(configuration, text),
                    _ ->
                        TsQueryFormats.formatText(
                            converter.convertText(configuration, text, _ -> {})))
                : TsQueryFormats.formatText(converter.convertText(configuration, text, steps)));
  }

  private static void addConversion(
      FunctionRegistry registry, String name, SqlType resultType, Converter converter) {
    registry.addImmutable(
        Signature.of(name, resultType, REGCONFIG, TEXT),
        LongCall.limitSteps(
            (arguments, steps) ->
                converter.convertText(
                    SearchConfiguration.parseName(arguments.getText(0)),
                    arguments.getText(1),
                    steps::addSteps)));
    registry.addStable(
        Signature.of(name, resultType, TEXT),
        useDefaultConfiguration(
            (configuration, arguments, steps) ->
                converter.convertText(configuration, arguments.getText(0), steps)));
  }

  private interface ConfiguredBody {
    Object invoke(SearchConfiguration configuration, Arguments arguments, LongConsumer stepCounter);
  }

  private static ScalarFunction.Body useDefaultConfiguration(ConfiguredBody body) {
    return arguments -> {
      SearchConfiguration configuration = getDefaultConfiguration(arguments);
      return LongCall.limitSteps(
              (_, steps) -> body.invoke(configuration, arguments, steps::addSteps))
          .invoke(arguments);
    };
  }

  private static SearchConfiguration getDefaultConfiguration(Arguments arguments) {
    return SearchConfiguration.parseName(
        requireNonNull(arguments.getContext().findSetting(CONFIGURATION_SETTING)));
  }

  private static void registerMatches(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("@@", BOOLEAN, TSVECTOR, TSQUERY),
        LongCall.limitSteps(
            (arguments, steps) ->
                QueryMatcher.matchesVector(
                    getVector(arguments, 0), getQuery(arguments, 1), steps::addSteps)));
    registry.addImmutable(
        Signature.of("@@", BOOLEAN, TSQUERY, TSVECTOR),
        LongCall.limitSteps(
            (arguments, steps) ->
                QueryMatcher.matchesVector(
                    getVector(arguments, 1), getQuery(arguments, 0), steps::addSteps)));
    for (SqlType queryType : List.of(TSQUERY, TEXT)) {
      registry.addStable(
          Signature.of("@@", BOOLEAN, TEXT, queryType),
          useDefaultConfiguration(
              (configuration, arguments, steps) ->
                  QueryMatcher.matchesVector(
                      new TsVector(configuration.convertDocument(arguments.getText(0), steps)),
                      queryType == TSQUERY
                          ? getQuery(arguments, 1)
                          : configuration.convertWords(
                              arguments.getText(1), TsQuery.Operator.AND, steps),
                      steps)));
    }
  }

  private static void registerVectorFunctions(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("setweight", TSVECTOR, TSVECTOR, INTERNAL_CHAR),
        arguments -> getVector(arguments, 0).setWeight(arguments.getText(1)));
    registry.addImmutable(
        Signature.of("strip", TSVECTOR, TSVECTOR),
        arguments -> getVector(arguments, 0).stripPositions());
    registry.addImmutable(
        Signature.of("length", INTEGER, TSVECTOR),
        arguments -> (long) getVector(arguments, 0).getLexemeCount());
    for (String name : List.of("||", "tsvector_concat")) {
      registry.addImmutable(
          Signature.of(name, TSVECTOR, TSVECTOR, TSVECTOR),
          arguments -> getVector(arguments, 0).concatenate(getVector(arguments, 1)));
    }
    registry.addImmutable(
        Signature.of("tsvector_to_array", TEXT_ARRAY, TSVECTOR),
        arguments -> {
          TsVector vector = getVector(arguments, 0);
          return Arrays.asList(
              IntStream.range(0, vector.getLexemeCount())
                  .mapToObj(index -> new String(vector.getLexeme(index), StandardCharsets.UTF_8))
                  .toArray());
        });
    registry.addImmutable(
        Signature.of("array_to_tsvector", TSVECTOR, TEXT_ARRAY),
        arguments -> convertLexemes(arguments.getArray(0)));
  }

  private static byte[] convertLexemes(List<?> lexemes) {
    var builder = new TsVector.Builder();
    for (Object lexeme : lexemes) {
      if (lexeme == null || lexeme.equals("")) {
        throw new SqlException(
            lexeme == null
                ? SqlState.NULL_VALUE_NOT_ALLOWED
                : SqlState.ZERO_LENGTH_CHARACTER_STRING,
            "lexeme array may not contain nulls or empty strings");
      }
      builder.addLexeme(((String) lexeme).getBytes(StandardCharsets.UTF_8));
    }
    return builder.encode();
  }

  private static void registerQueryFunctions(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("&&", TSQUERY, TSQUERY, TSQUERY),
        arguments -> combineQueries(arguments, TsQuery.Operator.AND, 0));
    registry.addImmutable(
        Signature.of("||", TSQUERY, TSQUERY, TSQUERY),
        arguments -> combineQueries(arguments, TsQuery.Operator.OR, 0));
    for (String name : List.of("<->", "tsquery_phrase")) {
      registry.addImmutable(
          Signature.of(name, TSQUERY, TSQUERY, TSQUERY),
          arguments -> combineQueries(arguments, TsQuery.Operator.PHRASE, 1));
    }
    registry.addImmutable(
        Signature.of("tsquery_phrase", TSQUERY, TSQUERY, TSQUERY, INTEGER),
        arguments ->
            combineQueries(
                arguments,
                TsQuery.Operator.PHRASE,
                TsQueryParser.checkDistance(arguments.getInt(2))));
    registry.addImmutable(
        Signature.of("!!", TSQUERY, TSQUERY),
        arguments -> TsQueryFormats.formatText(TsQuery.negate(getQuery(arguments, 0))));
    registry.addImmutable(
        Signature.of("numnode", INTEGER, TSQUERY),
        arguments -> (long) getQuery(arguments, 0).listNodes().size());
  }

  private static String combineQueries(
      Arguments arguments, TsQuery.Operator operator, int distance) {
    return TsQueryFormats.formatText(
        TsQuery.combine(operator, distance, getQuery(arguments, 0), getQuery(arguments, 1)));
  }

  private static void addRanking(
      FunctionRegistry registry, String name, ToDoubleFunction<Ranking> method) {
    ScalarFunction.Body body =
        LongCall.limitSteps(
            (arguments, steps) -> {
              int first = arguments.getType(0) == REAL_ARRAY ? 1 : 0;
              return method.applyAsDouble(
                  new Ranking(
                      first == 0 ? Ranking.DEFAULT_WEIGHTS : arguments.getArray(0),
                      getVector(arguments, first),
                      getQuery(arguments, first + 1),
                      arguments.getCount() > first + 2 ? arguments.getInt(first + 2) : 0,
                      steps::addSteps));
            });
    registry.addImmutable(Signature.of(name, REAL, TSVECTOR, TSQUERY), body);
    registry.addImmutable(Signature.of(name, REAL, TSVECTOR, TSQUERY, INTEGER), body);
    registry.addImmutable(Signature.of(name, REAL, REAL_ARRAY, TSVECTOR, TSQUERY), body);
    registry.addImmutable(Signature.of(name, REAL, REAL_ARRAY, TSVECTOR, TSQUERY, INTEGER), body);
  }

  private static TsVector getVector(Arguments arguments, int index) {
    return new TsVector(arguments.getBytes(index));
  }

  private static TsQuery getQuery(Arguments arguments, int index) {
    return TsQueryParser.parseText(arguments.getText(index));
  }
}
