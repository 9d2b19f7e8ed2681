package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.text.Utf8;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongConsumer;
import org.tartarus.snowball.ext.EnglishStemmer;

/**
 * A value of {@code regconfig}: how text becomes lexemes. Each conversion reports its steps to a
 * counter, which may throw to stop it.
 */
public enum SearchConfiguration {
  SIMPLE,
  ENGLISH;

  private static final int MAX_STEMMED_BYTES = 1000;

  /** Stemming and sorting a token, in the steps of reading characters. */
  private static final int STEPS_PER_TOKEN = 8;

  private static final Set<String> OTHER_LANGUAGES =
      splitWords(
          """
      arabic armenian basque catalan danish dutch finnish french german greek hindi hungarian indonesian irish italian \
      lithuanian nepali norwegian portuguese romanian russian serbian spanish swedish tamil turkish yiddish""");

  private static final Set<String> ENGLISH_STOP_WORDS =
      splitWords(
          """
      a about above after again against all am an and any are as at be because been before being below between both \
      but by can did do does doing don down during each few for from further had has have having he her here hers \
      herself him himself his how i if in into is it its itself just me more most my myself no nor not now of off on \
      once only or other our ours ourselves out over own s same she should so some such t than that the their theirs \
      them themselves then there these they this those through to too under until up very was we were what when \
      where which while who whom why will with you your yours yourself yourselves""");

  private interface LexemeListener {
    void acceptLexeme(String lexeme, int position);
  }

  /** Throws unless {@code text} names a configuration, with or without its schema. */
  public static SearchConfiguration parseName(String text) {
    for (SearchConfiguration configuration : values()) {
      if (configuration.name().equalsIgnoreCase(text)) {
        return configuration;
      }
    }
    QualifiedName name = Identifiers.parseQualifiedName(text);
    if (name.schema() == null || name.schema().equals("pg_catalog")) {
      if (OTHER_LANGUAGES.contains(name.name())) {
        throw SqlException.createUnsupported("the text search configuration " + name.name());
      }
      if (name.name().matches("simple|english")) {
        return parseName(name.name());
      }
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "text search configuration \"%s\" does not exist".formatted(name));
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Implements {@code to_tsvector}. */
  public byte[] convertDocument(String document, LongConsumer stepCounter) {
    var builder = new TsVector.Builder();
    visitLexemes(
        document,
        stepCounter,
        (lexeme, position) -> {
          IntList occurrences = builder.addLexeme(lexeme.getBytes(StandardCharsets.UTF_8));
          if (occurrences.size() < TsVector.MAX_OCCURRENCE_COUNT - 1) {
            occurrences.add(position);
          }
        });
    return builder.encode();
  }

  /** Implements {@code to_tsquery}. */
  public TsQuery convertQuery(String text, LongConsumer stepCounter) {
    return TsQueryParser.parseText(
        text, operand -> convertOperand(operand, TsQuery.Operator.PHRASE, stepCounter));
  }

  /** Implements {@code websearch_to_tsquery}. */
  public TsQuery convertWebQuery(String text, LongConsumer stepCounter) {
    return WebQueryParser.parseText(
        text, words -> convertWords(words, TsQuery.Operator.PHRASE, stepCounter));
  }

  /** Implements {@code plainto_tsquery} and {@code phraseto_tsquery}. */
  public TsQuery convertWords(String text, TsQuery.Operator operator, LongConsumer stepCounter) {
    return convertOperand(new TsQuery.Operand(text, 0, false), operator, stepCounter);
  }

  private TsQuery convertOperand(
      TsQuery.Operand operand, TsQuery.Operator operator, LongConsumer stepCounter) {
    var chain =
        new LexemeListener() {
          TsQuery query = TsQuery.Empty.INSTANCE;
          int lastPosition;

          @Override
          public void acceptLexeme(String lexeme, int position) {
            query =
                TsQuery.combine(
                    operator,
                    operator == TsQuery.Operator.PHRASE ? position - lastPosition : 0,
                    query,
                    new TsQuery.Operand(lexeme, operand.weightMask(), operand.isPrefix()));
            lastPosition = position;
          }
        };
    visitLexemes(operand.lexeme(), stepCounter, chain);
    return chain.query;
  }

  /** A stop word takes a position, and an overlong token takes none. */
  private void visitLexemes(String text, LongConsumer stepCounter, LexemeListener listener) {
    var stemmer = new EnglishStemmer();
    int[] position = {0};
    DocumentTokenizer.splitText(
        text,
        stepCounter,
        (start, end, isWord) -> {
          stepCounter.accept(STEPS_PER_TOKEN);
          String token = Characters.convertToLowerCase(text.substring(start, end));
          int byteCount = Utf8.countBytes(token);
          if (byteCount > TsVector.MAX_LEXEME_BYTES) {
            return;
          }
          position[0] = Math.min(position[0] + 1, TsVector.MAX_POSITION);
          if (this == SIMPLE || !isWord || byteCount > MAX_STEMMED_BYTES) {
            listener.acceptLexeme(token, position[0]);
          } else if (!ENGLISH_STOP_WORDS.contains(token)) {
            stemmer.setCurrent(token);
            stemmer.stem();
            listener.acceptLexeme(stemmer.getCurrent(), position[0]);
          }
        });
  }

  private static Set<String> splitWords(String text) {
    return Set.of(text.split(" "));
  }
}
