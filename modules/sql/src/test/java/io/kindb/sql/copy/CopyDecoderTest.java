package io.kindb.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyDecoderTest {
  private static final List<String> COLUMNS = List.of("a", "b");
  private static final CopyFormat TEXT = createBuilder().build();
  private static final CopyFormat CSV = createCsvBuilder().build();

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r", "\r\n"})
  void acceptsEachLineTerminator(String terminator) {
    assertThat(decode(TEXT, "1\tx" + terminator + "2\t\\N" + terminator + "3\t"))
        .containsExactly(createRow("1", "x"), createRow("2", null), createRow("3", ""));
  }

  @Test
  void decodesTextEscapes() {
    assertThat(decode(TEXT, "\\101\\x42\\xg\\\\N\\t\\\t\té\\\n\n"))
        .containsExactly(createRow("ABxg\\N\t\t", "é\n"));
  }

  @Test
  void distinguishesQuotedEmptyFieldFromNull() {
    assertThat(decode(CSV, "\"\",\n\"x,\"\"\ny\"z, w\n"))
        .containsExactly(createRow("", null), createRow("x,\"\nyz", " w"));
  }

  @Test
  void appliesForceOptionsAndEscapeCharacter() {
    CopyFormat format =
        createCsvBuilder()
            .addOption("force_null", List.of("a"))
            .addOption("force_not_null", List.of("b"))
            .addOption("escape", List.of("\\"))
            .build();
    assertThat(decode(format, "\"\",\n\"\\\"\\\\\\x\",y\n"))
        .containsExactly(createRow(null, ""), createRow("\"\\\\x", "y"));
  }

  @Test
  void stopsAtEndMarker() {
    assertThat(decode(TEXT, "1\t2\n\\.\nignored")).containsExactly(createRow("1", "2"));
    assertThat(decode(CSV, "\\.x,2\r\n\\.\r\nignored")).containsExactly(createRow("\\.x", "2"));
  }

  @Test
  void matchesHeader() {
    CopyFormat format = createCsvBuilder().addOption("header", List.of("match")).build();
    assertThat(decode(format, "a,b\n1,2\n")).containsExactly(createRow("1", "2"));
    assertFails(format, "", "the header line is missing", "line 1");
    assertFails(format, "a,c\n", "column name mismatch in header line field 2", "line 1: \"a,c\"");
  }

  @Test
  void namesTheLineOfEachError() {
    assertFails(TEXT, "1\t2\n3\n", "missing data for column \"b\"", "line 2: \"3\"");
    assertFails(CSV, "1,2\n\"\n\",2\n1,2,3\n", "extra data", "line 4: \"1,2,3\"");
    assertFails(CSV, "1,\"2", "unterminated CSV quoted field", "line 1: \"1,\"2\"");
    assertFails(TEXT, "1\t2\n1\t2\r\n", "literal carriage return", "line 2");
    assertFails(CSV, "1,2\r\n1,2\n", "unquoted newline", "line 2");
    assertFails(TEXT, "1\t\\.x\n", "end-of-copy marker corrupt", "line 1");
    assertFails(TEXT, "1\t\\xff\n", "invalid byte sequence", "line 1: \"1\t\\xff\"");
  }

  @Test
  void refusesLineAboveLimit() {
    var decoder = new CopyDecoder(CSV, "t", COLUMNS, _ -> false);
    decoder.append(new byte[LineScanner.MAX_LINE_BYTES + 8]);
    assertThatThrownBy(decoder::readRow).hasMessageContaining("exceeds the limit");
  }

  @Property(seed = "1")
  void decodesWhatWasEncoded(
      @ForAll boolean csv,
      @ForAll @Chars({'\\', '.', 'N', '"', ',', '\t', '\r', '\n', 'é'}) String text,
      @ForAll @IntRange(min = 1, max = 9) int chunkSize) {
    CopyFormat format = csv ? CSV : TEXT;
    ByteWriter line = new CopyEncoder(format).encodeRow(new String[] {text, null});
    String data = new String(line.toByteArray(), StandardCharsets.UTF_8).repeat(2);
    assertThat(decode(format, data, chunkSize))
        .containsExactly(createRow(text, null), createRow(text, null));
  }

  private static void assertFails(CopyFormat format, String data, String message, String context) {
    assertThatThrownBy(() -> decode(format, data))
        .hasMessageStartingWith(message)
        .extracting(failure -> ((SqlException) failure).getFields().get(SqlException.Field.CONTEXT))
        .isEqualTo("COPY t, " + context);
  }

  private static List<List<String>> decode(CopyFormat format, String data) {
    return decode(format, data, 1);
  }

  private static List<List<String>> decode(CopyFormat format, String data, int chunkSize) {
    var decoder = new CopyDecoder(format, "t", COLUMNS, _ -> false);
    var input = new java.io.ByteArrayInputStream(data.getBytes(StandardCharsets.UTF_8));
    var rows = new ArrayList<List<String>>();
    byte[] chunk;
    do {
      chunk = new byte[Math.min(chunkSize, input.available())];
      input.readNBytes(chunk, 0, chunk.length);
      decoder.append(chunk);
      while (decoder.readRow()) {
        rows.add(createRow(decoder.getField(0), decoder.getField(1)));
      }
    } while (chunk.length > 0);
    return rows;
  }

  private static List<String> createRow(String first, String second) {
    return Arrays.asList(first, second);
  }

  private static CopyFormatBuilder createBuilder() {
    return new CopyFormatBuilder(true, COLUMNS);
  }

  private static CopyFormatBuilder createCsvBuilder() {
    return createBuilder().addOption("format", List.of("csv"));
  }
}
