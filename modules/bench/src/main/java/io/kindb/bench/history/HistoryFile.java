package io.kindb.bench.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A gzip file with a header line and then one JSON entry per line. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
  private static final String HEADER = "{\"format\":\"kindb-history\",\"version\":2}";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Writer writer;

  /** Creates the file, which must not exist. */
  public HistoryFile(Path path) throws IOException {
    OutputStream output = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW);
    writer = new OutputStreamWriter(new GZIPOutputStream(output), StandardCharsets.UTF_8);
    writer.write(HEADER + "\n");
  }

  public synchronized void appendEntry(HistoryEntry entry) {
    try {
      writer.write(MAPPER.writeValueAsString(entry) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Passes each entry to {@code consumer}.
   *
   * @return false if the file is truncated, as it is while a run is writing it
   */
  public static boolean readEntries(Path path, Consumer<HistoryEntry> consumer) throws IOException {
    try (InputStream input = Files.newInputStream(path);
        var reader =
            new BufferedReader(
                new InputStreamReader(new GZIPInputStream(input), StandardCharsets.UTF_8))) {
      if (!HEADER.equals(reader.readLine())) {
        throw new IOException(path + " does not start with the header " + HEADER);
      }
      for (String line; (line = reader.readLine()) != null; ) {
        consumer.accept(MAPPER.readValue(line, HistoryEntry.class));
      }
      return true;
    } catch (EOFException _) {
      return false;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
