package io.kindb.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  private static ScriptReader createReader(String script) {
    return new ScriptReader(new StringReader(script));
  }
}
