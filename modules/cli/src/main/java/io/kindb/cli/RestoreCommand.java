package io.kindb.cli;

import io.kindb.cli.backup.Restore;
import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb restore}. */
@Command(
    name = "restore",
    description =
        "Load the plain SQL of 'kindb dump' or pg_dump, also from gzip, with tables of any size.")
final class RestoreCommand extends SqlClientCommand {
  private static final int MAX_JOB_COUNT = 256;

  @Option(names = "--file", paramLabel = "FILE", description = "The dump. Default: standard input.")
  @Nullable Path file;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Batches of rows that load in parallel. Default: ${DEFAULT-VALUE}.")
  int jobCount = 4;

  @Override
  protected void execute() throws InterruptedException {
    checkRange("--jobs", jobCount, 1, MAX_JOB_COUNT);
    if (file != null && Files.isDirectory(file)) {
      throw new CommandException(
          "%s is a directory. Convert an archive of pg_dump to SQL with pg_restore --file dump.sql",
          file);
    }
    try {
      if (file != null && Files.isRegularFile(file)) {
        Restore.runScript(this::openConnection, file, jobCount, this::printProgress);
      } else {
        restoreStream();
      }
    } catch (SQLException exception) {
      throw new CommandException("cannot restore through %s: %s", host, exception.getMessage());
    } catch (IOException exception) {
      throw new CommandException("cannot read the dump: %s", exception);
    }
  }

  /** The dump is read twice, so a pipe is first copied to a file that only this user can read. */
  private void restoreStream() throws IOException, SQLException, InterruptedException {
    Path copy = Files.createTempFile("kindb-restore", ".sql");
    copy.toFile().deleteOnExit();
    try (InputStream input = file == null ? System.in : Files.newInputStream(file);
        OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
    }
    Restore.runScript(this::openConnection, copy, jobCount, this::printProgress);
  }
}
