package io.kindb.cli;

import static java.util.Objects.requireNonNull;

import io.kindb.cli.backup.Dump;
import io.kindb.cli.client.CommandException;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb dump}. */
@Command(
    name = "dump",
    description = "Write one snapshot of a live cluster as SQL that KinDB and PostgreSQL restore.")
final class DumpCommand extends SqlClientCommand {
  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "File to replace once the dump is complete. Default: standard output.")
  @Nullable Path file;

  @Override
  protected void execute() throws InterruptedException {
    try {
      if (file == null) {
        // System.out would hide a failed write.
        writeDump(new FileOutputStream(FileDescriptor.out));
      } else {
        replaceFile(resolveLinks(file.toAbsolutePath()));
      }
    } catch (SQLException exception) {
      throw new CommandException(
          "the dump through %s did not finish: %s", host, exception.getMessage());
    } catch (IOException exception) {
      throw new CommandException("cannot write the dump: %s", exception);
    }
  }

  /** Returns the file that {@code path} denotes, also through a link whose target is absent. */
  private static Path resolveLinks(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new CommandException("--file needs a regular file, but %s is not one", path);
    }
    try {
      return path.toRealPath();
    } catch (NoSuchFileException _) {
      return Files.isSymbolicLink(path)
          ? resolveLinks(path.resolveSibling(Files.readSymbolicLink(path)))
          : path;
    }
  }

  private void replaceFile(Path target) throws SQLException, IOException, InterruptedException {

    Path partialFile =
        Files.createTempFile(
            requireNonNull(target.getParent()), target.getFileName() + ".", ".partial");
    partialFile.toFile().deleteOnExit();
    try (var output = new FileOutputStream(partialFile.toFile())) {
      writeDump(output);
      output.getFD().sync();
      Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(requireNonNull(target.getParent()))) {
        directory.force(true);
      }
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private void writeDump(OutputStream output)
      throws SQLException, IOException, InterruptedException {
    Dump.writeDump(
        this::openConnection,
        new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8), 1 << 16),
        this::printProgress);
  }
}
