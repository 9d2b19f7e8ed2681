package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.catalog.TermEntries;
import io.kindb.catalog.TermFilter;
import io.kindb.catalog.TermSource;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.search.Trigrams;
import io.kindb.sql.search.TsQuery;
import io.kindb.sql.search.TsQueryParser;
import io.kindb.sql.search.TsVector;
import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.Numerics;
import io.kindb.sql.type.SqlType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one part of a GIN index's key: those of a stored value, and those that a condition
 * on it requires. They are part of the stored format.
 */
public record IndexTerms(int keyIndex, TermSource source, SqlType type) {
  private static final String JSON_KEY_MARKER = "k";
  private static final String JSON_VALUE_MARKER = "v";

  /** Each operator with the key on its right, and its equivalent with the key on its left. */
  private static final Map<String, String> COMMUTED_OPERATORS =
      Map.of("@@", "@@", "<@", "@>", "&&", "&&", "%", "%", "<%", "%>", "<<%", "%>>");

  /** Passes each term of {@code value} to {@code consumer}, possibly several times. */
  public void visitTerms(Object value, Consumer<byte[]> consumer) {
    Consumer<byte[]> contents =
        content -> consumer.accept(TermEntries.createTerm(keyIndex, content));
    switch (source) {
      case SCALAR -> {}
      case LEXEMES -> {
        var vector = new TsVector((byte[]) value);
        IntStream.range(0, vector.getLexemeCount()).mapToObj(vector::getLexeme).forEach(contents);
      }
      case TRIGRAMS ->
          LongStream.of(Trigrams.collectTrigrams((String) value))
              .mapToObj(IndexTerms::encodeTrigram)
              .forEach(contents);
      case ELEMENTS ->
          ((List<?>) value)
              .stream().filter(Objects::nonNull).map(this::encodeElement).forEach(contents);
      case JSON_VALUES, JSON_KEYS_AND_VALUES -> {
        JsonValue document = JsonText.parse((String) value);
        visitJsonValues(document, 0, contents);
        if (source == TermSource.JSON_KEYS_AND_VALUES) {
          JsonDocuments.collectKeys(document).stream()
              .map(IndexTerms::encodeJsonKey)
              .forEach(contents);
        }
      }
    }
  }

  /**
   * Returns the operator as {@link #createQuery} takes it, or null if the terms cannot serve it.
   */
  public @Nullable String findOperator(String name, boolean isKeyOnLeft) {
    String operator = isKeyOnLeft ? name : COMMUTED_OPERATORS.getOrDefault(name, "");
    List<String> operators =
        switch (source) {
          case SCALAR -> List.of();
          case LEXEMES -> List.of("@@");
          case TRIGRAMS -> List.of("~~", "~~*", "%", "%>", "%>>");
          case ELEMENTS -> List.of("@>", "&&");
          case JSON_VALUES -> List.of("@>");
          case JSON_KEYS_AND_VALUES -> List.of("@>", "?", "?|", "?&");
        };
    return operators.contains(operator) ? operator : null;
  }

  /** Returns what {@code key operator operand} requires of the key's terms. */
  public TermFilter createQuery(String operator, Object operand, EvaluationContext context) {
    return switch (operator) {
      case "@@" -> convertQuery(TsQueryParser.parseText((String) operand));
      case "~~", "~~*" ->
          TermFilter.requireAll(
              listTrigramTerms(Trigrams.collectRequiredTrigrams((String) operand)));
      case "@>" -> TermFilter.requireAll(listContainedTerms(operand));
      case "&&" -> TermFilter.requireAny(listContainedTerms(operand));
      case "?" -> createTerm(encodeJsonKey((String) operand));
      case "?|" -> TermFilter.requireAny(listKeyTerms((List<?>) operand));
      case "?&" -> TermFilter.requireAll(listKeyTerms((List<?>) operand));
      default ->
          requireSimilarity(
              Trigrams.collectTrigrams((String) operand),
              TrigramFunctions.getThreshold(operator, context));
    };
  }

  /** No measure exceeds the share of the operand's trigrams that the key has. */
  private TermFilter requireSimilarity(long[] trigrams, double threshold) {
    int count = 0;
    while (count <= trigrams.length
        && (count == 0 ? 0 : (float) count / (float) trigrams.length) < threshold) {
      count++;
    }
    return TermFilter.requireCount(count, listTrigramTerms(trigrams));
  }

  private TermFilter convertQuery(TsQuery query) {
    return switch (query) {
      case TsQuery.Empty _ -> TermFilter.AtLeast.NO_ROWS;
      case TsQuery.Operand operand ->
          new TermFilter.Term(
              TermEntries.createTerm(keyIndex, operand.encodeLexeme()), operand.isPrefix());
      case TsQuery.Not _ -> TermFilter.AtLeast.ALL_ROWS;
      case TsQuery.Binary binary -> {
        List<TermFilter> parts = List.of(convertQuery(binary.left()), convertQuery(binary.right()));
        yield binary.operator() == TsQuery.Operator.OR
            ? TermFilter.requireAny(parts)
            : TermFilter.requireAll(parts);
      }
    };
  }

  private List<TermFilter> listContainedTerms(Object operand) {
    var terms = new ArrayList<TermFilter>();
    new IndexTerms(keyIndex, source == TermSource.ELEMENTS ? source : TermSource.JSON_VALUES, type)
        .visitTerms(operand, term -> terms.add(new TermFilter.Term(term, false)));
    return terms;
  }

  private List<TermFilter> listTrigramTerms(long[] trigrams) {
    return LongStream.of(trigrams).mapToObj(trigram -> createTerm(encodeTrigram(trigram))).toList();
  }

  private List<TermFilter> listKeyTerms(List<?> keys) {
    return keys.stream()
        .filter(Objects::nonNull)
        .map(key -> createTerm(encodeJsonKey((String) key)))
        .toList();
  }

  private TermFilter createTerm(byte[] content) {
    return new TermFilter.Term(TermEntries.createTerm(keyIndex, content), false);
  }

  /**
   * Each scalar yields a hash of itself and of the keys above it. Arrays are no part of a path,
   * since containment ignores positions.
   */
  private static void visitJsonValues(JsonValue value, long pathHash, Consumer<byte[]> consumer) {
    switch (value) {
      case JsonValue.JsonObject object ->
          object
              .members()
              .forEach(
                  (key, member) -> visitJsonValues(member, extendHash(pathHash, key), consumer));
      case JsonValue.JsonArray array ->
          array.elements().forEach(element -> visitJsonValues(element, pathHash, consumer));
      case JsonValue.JsonString(String text) ->
          consumer.accept(encodeJsonValue(pathHash, "s" + text));
      case JsonValue.JsonNumber(BigDecimal number) ->
          consumer.accept(encodeJsonValue(pathHash, "n" + Numerics.stripTrailingZeros(number)));
      case JsonValue.JsonBoolean(boolean flag) ->
          consumer.accept(encodeJsonValue(pathHash, "b" + flag));
      case JsonValue.JsonNull _ -> consumer.accept(encodeJsonValue(pathHash, ""));
    }
  }

  private static byte[] encodeJsonValue(long pathHash, String text) {
    return ByteBuffer.allocate(1 + Long.BYTES)
        .put(JSON_VALUE_MARKER.getBytes(StandardCharsets.UTF_8))
        .putLong(extendHash(pathHash, text))
        .array();
  }

  private static long extendHash(long hash, String text) {
    return Hashing.komihash5_0(hash).hashCharsToLong(text);
  }

  private static byte[] encodeJsonKey(String key) {
    return (JSON_KEY_MARKER + key).getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] encodeTrigram(long trigram) {
    return Trigrams.formatTrigram(trigram).getBytes(StandardCharsets.UTF_8);
  }

  private byte[] encodeElement(Object element) {
    var writer = new ByteWriter();
    ValueCodec.writeKey(writer, requireNonNull(type.getElementType().findDataType()), element);
    return writer.toByteArray();
  }
}
