package io.kindb.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptReaderTest {
  @Test
  void splitsStatementsOnlyOutsideQuotes() throws IOException {
    ScriptReader reader =
        createReader("-- it's;\n\\restrict abc\nSELECT 'a;\r\n--''', \"b;\n\";\nTABLE t;");

    assertThat(reader.readStatement()).isEqualTo("SELECT 'a;\r\n--''', \"b;\n\"");
    assertThat(reader.readStatement()).isEqualTo("TABLE t");
    assertThat(reader.readStatement()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT E'\\';\n'",
        "SELECT e'a''\\';'",
        "SELECT date'\\'",
        "SELECT $$;\n'$$, $a$ $$; $a$",
        "SELECT a$b$, $1",
        "SELECT 1 /* ; /* ' */;\n*/ + 1",
        "SELECT 1 -- it's;\n+ 1"
      })
  void splitsAtTheSemicolonThatPostgresSees(String sql) throws IOException {
    ScriptReader reader = createReader("/* a\n*/ " + sql + ";; TABLE t; -- end");
    assertThat(
            Arrays.asList(reader.readStatement(), reader.readStatement(), reader.readStatement()))
        .containsExactly(sql, "TABLE t", null);
  }

  @Test
  void readsRowsThatResembleCommentsOrTheEndMarker() throws IOException {
    ScriptReader reader = createReader("--\n\n\\\\.\n\\.\n");

    assertThat(
            Arrays.asList(reader.readRow(), reader.readRow(), reader.readRow(), reader.readRow()))
        .containsExactly("--", "", "\\\\.", null);
    assertThatThrownBy(reader::readRow).hasMessage("the script is truncated after line 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1\n", "SELECT ';\n", DumpFormat.HEADER + "\n"})
  void refusesTruncatedScript(String script) {
    assertThatThrownBy(createReader(script)::readStatement).hasMessageContaining("truncated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\uFEFF", "\n", "-- KinDB d", "--\n-- PostgreSQL data"})
  void refusesScriptWithoutStatement(String script) {
    assertThatThrownBy(createReader(script)::readStatement).hasMessageContaining("no statement");
  }

  @Test
  void refusesPostgresDumpThatEndsAfterAStatement() throws IOException {
    String start = "--\n-- PostgreSQL database dump\n--\nSET statement_timeout = 0;\n";
    ScriptReader truncated = createReader(start);
    ScriptReader complete = createReader(start + "-- PostgreSQL database dump complete\n--\n");
    truncated.readStatement();
    complete.readStatement();

    assertThatThrownBy(truncated::readStatement).hasMessageContaining("truncated");
    assertThat(complete.readStatement()).isNull();
  }

  @Test
  void readsDumpWithByteOrderMarkAndCrlf() throws IOException {
    ScriptReader reader =
        createReader("\uFEFF" + DumpFormat.HEADER + "\r\nSELECT 'a\r\nb';\r\n\uFEFFx\r\n\\.\r\n");

    assertThat(reader.readStatement()).isEqualTo("SELECT 'a\nb'");
    assertThat(Arrays.asList(reader.readRow(), reader.readRow())).containsExactly("\uFEFFx", null);
    assertThatThrownBy(reader::readStatement).hasMessageContaining("truncated");
  }

  @Test
  void refusesLinesThatEndWithCrAlone() {
    assertThatThrownBy(createReader("-- comment\rTABLE t;\r")::readStatement)
        .hasMessageContaining("end with CR");
  }

  @Test
  void refusesUnknownFormat() {
    assertThatThrownBy(createReader(DumpFormat.HEADER_PREFIX + "2\n")::readStatement)
        .hasMessageContaining("cannot restore");
  }

  @Test
  void keepsTheCarriageReturnOfALiteralIfAnyLineEndsWithLf() throws IOException {
    assertThat(createReader("-- comment\r\nSELECT 'a\r\nb';\n").readStatement())
        .isEqualTo("SELECT 'a\r\nb'");
  }

  @Test
  void replacesTheEncodingSqlAscii() throws IOException {
    assertThat(createReader("SET client_encoding = 'SQL_ASCII';").readStatement())
        .isEqualTo("SET client_encoding = 'UTF8'");
  }

  @Test
  void refusesAnotherDeclaredEncoding() {
    assertThatThrownBy(() -> createReader("\nSET client_encoding = 'LATIN1';").readStatement())
        .hasMessageContaining("line 2 declares the encoding LATIN1");
  }

  @ParameterizedTest
  @CsvSource({"ISO-8859-1, 2", "UTF-16, 1", "UTF-16LE, 1"})
  void namesTheLineThatIsNotUtf8(Charset charset, int expectedLineNumber) {
    byte[] script = "-- comment\nSELECT 'é';\n".getBytes(charset);

    assertThatThrownBy(() -> createReader(script).readStatement())
        .hasMessageContaining("line %d is not UTF-8", expectedLineNumber);
  }

  @Test
  void readsGzipAndRefusesItsTruncation() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write("SELECT 'é';\n".getBytes(StandardCharsets.UTF_8));
    }
    ScriptReader complete = createReader(compressed.toByteArray());
    ScriptReader truncated =
        createReader(Arrays.copyOf(compressed.toByteArray(), compressed.size() - 1));
    truncated.readStatement();

    assertThat(Arrays.asList(complete.readStatement(), complete.readStatement()))
        .containsExactly("SELECT 'é'", null);
    assertThatThrownBy(truncated::readStatement).hasMessageContaining("gzip file is truncated");
  }

  private static ScriptReader createReader(String script) {
    return createReader(script.getBytes(StandardCharsets.UTF_8));
  }

  private static ScriptReader createReader(byte[] script) {
    try {
      return new ScriptReader(() -> new ByteArrayInputStream(script));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
