package io.kindb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Each case has a type, and one value in the text and binary forms that PostgreSQL sends. */
class TypeCodecTest {
  private static final ZoneId ZONE = ZoneOffset.UTC;
  private static final int MUTATION_COUNT = 1000;

  @ParameterizedTest
  @CsvFileSource(resources = "/type-formats.txt", delimiter = '|', quoteCharacter = '`')
  void convertsBetweenFormats(String typeName, String text, String binaryHex) {
    TypeCodec codec = TypeCodec.of(SqlType.findByInternalName(typeName));
    var writer = new ByteWriter();
    codec.writeBinary(writer, codec.parseText(text, ZONE));
    assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo(binaryHex);
    assertThat(codec.formatText(codec.parseBinary(writer.toByteArray()), ZONE)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/type-formats.txt", delimiter = '|', quoteCharacter = '`')
  void acceptsOrRejectsMutatedInputCleanly(String typeName, String text, String binaryHex) {
    TypeCodec codec = TypeCodec.of(SqlType.findByInternalName(typeName));
    var random = new Random(text.hashCode());
    String alphabet = "0123456789+-.:/ ,{}\"\\eTZé";
    for (int iteration = 0; iteration < MUTATION_COUNT; iteration++) {
      var mutatedText = new StringBuilder(text);
      for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
        int start = random.nextInt(mutatedText.length() + 1);
        mutatedText.replace(
            start,
            start + random.nextInt(3),
            String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())))
                .repeat(random.nextInt(5)));
      }
      assertClean(
          codec, mutatedText.toString(), () -> codec.parseText(mutatedText.toString(), ZONE));
      byte[] bytes =
          Arrays.copyOf(
              HexFormat.of().parseHex(binaryHex),
              Math.max(1, binaryHex.length() / 2 + random.nextInt(-1, 2)));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      assertClean(codec, HexFormat.of().formatHex(bytes), () -> codec.parseBinary(bytes));
    }
  }

  private static void assertClean(TypeCodec codec, String input, Supplier<Object> parser) {
    Throwable failure = catchThrowable(() -> codec.formatText(parser.get(), ZONE));
    if (failure != null) {
      assertThat(failure).as("input=%s", input).isInstanceOf(SqlException.class);
    }
  }
}
