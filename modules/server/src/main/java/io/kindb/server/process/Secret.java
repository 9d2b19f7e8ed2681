package io.kindb.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A password or cluster secret. Every line of its file is an accepted value, so that it can be
 * changed while the cluster runs. A secret that is set never becomes unset. Thread-safe.
 */
public final class Secret {
  private static final Logger LOGGER = LoggerFactory.getLogger(Secret.class);

  private final @Nullable Path file;
  private volatile List<String> values;
  private boolean reloadFailed;
  private Runnable changeListener = () -> {};

  private Secret(@Nullable Path file, List<String> values) {
    this.file = file;
    this.values = values;
  }

  /** An empty {@code value} means that the secret is not set. */
  public static Secret create(String value) {
    return new Secret(null, List.of(value));
  }

  public static Secret readFile(Path file) {
    return new Secret(file, readValues(file));
  }

  public boolean isSet() {
    return !getValue().isEmpty();
  }

  /** Returns the value that this process presents to others. */
  public String getValue() {
    return values.getFirst();
  }

  public List<String> getAcceptedValues() {
    return values;
  }

  /** Runs {@code listener} now, and on the reloading thread after each change. */
  synchronized void setChangeListener(Runnable listener) {
    changeListener = listener;
    listener.run();
  }

  /** Reads the file again, if there is one. If it is unreadable or empty, the values remain. */
  synchronized void reloadFile() {
    if (file == null) {
      return;
    }
    try {
      List<String> newValues = readValues(file);
      reloadFailed = false;
      if (!newValues.equals(values)) {
        values = newValues;
        changeListener.run();
        LOGGER.info("reloaded {}: valueCount={}", file, newValues.size());
      }
    } catch (UncheckedIOException | IllegalArgumentException exception) {
      if (!reloadFailed) {
        LOGGER.warn("keeping the previous secret: {}", exception.getMessage());
      }
      reloadFailed = true;
    }
  }

  private static List<String> readValues(Path file) {
    try {
      List<String> lines =
          Files.readString(file)
              .replace("\uFEFF", "")
              .lines()
              .filter(line -> !line.isBlank())
              .toList();
      if (lines.isEmpty()) {
        throw new IllegalArgumentException(file + " is empty");
      }
      return lines;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read %s: %s".formatted(file, exception), exception);
    }
  }
}
