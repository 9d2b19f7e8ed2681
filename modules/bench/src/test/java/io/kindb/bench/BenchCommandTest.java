package io.kindb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class BenchCommandTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  private static final String SHORT_MIX = "mix --rate 2000 --duration 1 --warmup 0 --connections 8";

  private record Execution(int exitStatus, String output, String errors) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--layout scattered",
        "--layout tenant",
        "--layout scattered --probe",
        "--layout tenant --probe"
      })
  void mixRunsAfterLoadAndAfterAnEarlierMix(String schemaOptions) throws Exception {
    long loadedRowCount =
        runForJson("load --replace --verify --rows 7500 " + schemaOptions)
            .get("row_count")
            .asLong();

    JsonNode first = runForJson(SHORT_MIX);
    JsonNode second = runForJson(SHORT_MIX);

    assertThat(first.get("initial_row_count").asLong()).isEqualTo(loadedRowCount);
    assertThat(first.at("/trials/0/all_requests/count").asLong()).isPositive();
    assertThat(second.get("initial_row_count")).isEqualTo(first.at("/verification/row_count"));
  }

  @Test
  void sharesTogetherLoadAndCheckTheWholeDataSet() throws Exception {
    long wholeRowCount =
        runForJson("load --replace --rows 7500 --layout tenant").get("row_count").asLong();
    runForJson("load --replace --schema-only --rows 7500 --layout tenant");

    long firstRowCount = runForJson("load --verify --share 0/2").get("row_count").asLong();
    long secondRowCount = runForJson("load --verify --share 1/2").get("row_count").asLong();

    assertThat(firstRowCount + secondRowCount).isEqualTo(wholeRowCount);
    assertThat(runForJson(SHORT_MIX + " --share 1/2").get("initial_row_count").asLong())
        .isEqualTo(secondRowCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tree", "direct"})
  void giantDeletesItsWorkspaceUnderTraffic(String shape) throws Exception {
    POSTGRES.loadDataset(Layout.SCATTERED, false);

    JsonNode result =
        runForJson("giant --descendants 21000 --warmup 0 --connections 4 --shape " + shape);

    assertThat(result.at("/times/completion_ms").asDouble()).isPositive();
    assertThat(result.at("/verification/violation_count").asLong()).isZero();
  }

  @Test
  void loadKeepsExistingTablesUnlessAskedToReplaceThem() throws Exception {
    POSTGRES.loadDataset(Layout.SCATTERED, false);

    Execution execution = execute("load --rows 100");

    assertThat(execution.exitStatus()).isOne();
    assertThat(execution.errors()).contains("--replace");
  }

  @Test
  void mixWithoutDataSaysToLoadFirst() throws Exception {
    Dataset.dropSchema(POSTGRES.getDatabase());

    Execution execution = execute("mix");

    assertThat(execution.exitStatus()).isOne();
    assertThat(execution.errors()).contains("bench load");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mix --rate 0",
        "mix --share 2/2",
        "load --rows many",
        "load --share 0/2 --probe",
        "giant --shape round"
      })
  void invalidOptionsAreUsageErrors(String arguments) {
    assertThat(execute(arguments).exitStatus()).isEqualTo(CommandLine.ExitCode.USAGE);
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void giantSeriesDeletesWhatAnEarlierRunLoaded(Layout layout) throws Exception {
    POSTGRES.loadDataset(layout, false);
    String command = "giant-series --descendants 300 --count 2 --period 0 --phase ";

    assertThat(runForJson(command + "load").at("/deletes")).isEmpty();
    assertThat(runForJson(command + "delete").at("/deletes")).hasSize(2);
    assertThat(execute(command + "delete").errors()).contains("is not loaded");
  }

  @Test
  void modelFileCarriesTheModelToTheNextRun(@TempDir Path directory) throws Exception {
    POSTGRES.loadDataset(Layout.SCATTERED, false);
    Path timeline = directory.resolve("timeline.csv");
    String command =
        "mix --rate 500 --duration 1 --warmup 0 --connections 4 --unmodified --model-file "
            + directory.resolve("model");

    JsonNode first = runForJson(command + " --skip-scan --timeline " + timeline);
    JsonNode second = runForJson(command + " --seed 2");

    assertThat(first.at("/verification/row_count").asLong()).isZero();
    assertThat(second.at("/verification/row_count").asLong()).isPositive();
    assertThat(
            Files.readAllLines(timeline).stream()
                .skip(1)
                .filter(line -> !line.contains("cascade"))
                .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(',') + 1)))
                .sum())
        .isGreaterThanOrEqualTo(first.at("/trials/0/all_requests/count").asLong());
    assertThat(execute(command + " --share 1/2").errors()).contains("expected Share");
  }

  private static JsonNode runForJson(String arguments) throws IOException {
    Execution execution = execute(arguments + " --json");
    assertThat(execution.exitStatus()).as(execution.toString()).isZero();
    return new ObjectMapper().readTree(execution.output());
  }

  private static Execution execute(String arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitStatus =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute((arguments + " --hosts " + POSTGRES.getHost()).split(" "));
    return new Execution(exitStatus, output.toString(), errors.toString());
  }
}
