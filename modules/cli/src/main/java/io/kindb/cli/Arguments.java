package io.kindb.cli;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.store.ObjectStores;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.ResourceBudget;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The limits and parsers of arguments that several commands take. */
final class Arguments {
  static final int DEFAULT_PORT = 5433;

  /** Leaves room for the ports at fixed offsets from the SQL port. */
  static final int MAX_PORT = 63_535;

  private Arguments() {}

  /** Parses {@code HOST}, {@code HOST:PORT} or {@code [IPV6]:PORT}. */
  static final class AddressConverter implements ITypeConverter<NodeAddress> {
    private static final Pattern ADDRESS =
        Pattern.compile("(?:\\[([^\\]]+)]|([^\\s:\\[\\]]+))(?::(\\d{1,5}))?");

    @Override
    public NodeAddress convert(String text) {
      Matcher matcher = ADDRESS.matcher(text.strip());
      if (matcher.matches()) {
        int port = matcher.group(3) == null ? DEFAULT_PORT : Integer.parseInt(matcher.group(3));
        if (port >= 1 && port <= MAX_PORT) {
          return new NodeAddress(
              Objects.requireNonNullElse(matcher.group(1), matcher.group(2)), port);
        }
      }
      throw new TypeConversionException(
          "expected HOST:PORT with a port up to %d, but found '%s'".formatted(MAX_PORT, text));
    }
  }

  /** Parses a size such as {@code 512M}, {@code 512MB} or {@code 4GiB} into bytes. */
  static final class MemoryConverter implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6})([MGT])(?:I?B)?");

    @Override
    public Long convert(String text) {
      Matcher matcher = SIZE.matcher(text.toUpperCase(Locale.ROOT));
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "expected a size such as 512M or 4G, but found '" + text + "'");
      }
      long sizeBytes =
          Long.parseLong(matcher.group(1)) << (20 + 10 * "MGT".indexOf(matcher.group(2)));
      if (sizeBytes < ResourceBudget.MIN_MEMORY_BYTES) {
        throw new TypeConversionException(
            "a node needs at least %dM, but found '%s'"
                .formatted(ResourceBudget.MIN_MEMORY_BYTES >> 20, text));
      }
      return sizeBytes;
    }
  }

  /** Checks the URL of a backup. Its error does not repeat the text, which may hold a password. */
  static final class UrlConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      try {
        return ObjectStores.normalizeUrl(text);
      } catch (BackupException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }

  /** Parses an ISO 8601 time with an offset, also as PostgreSQL prints it. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
      } catch (DateTimeParseException _) {
        throw new TypeConversionException(
            "expected a time with an offset, such as 2030-01-31T12:00:00Z, but found '"
                + text
                + "'");
      }
    }
  }

  /** Parses a duration such as {@code 90s}, {@code 30m}, {@code 12h} or {@code 7d} into seconds. */
  static final class DurationConverter implements ITypeConverter<Long> {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,5})([smhd])");
    private static final List<TimeUnit> UNITS =
        List.of(TimeUnit.SECONDS, TimeUnit.MINUTES, TimeUnit.HOURS, TimeUnit.DAYS);

    @Override
    public Long convert(String text) {
      Matcher matcher = DURATION.matcher(text.equals("0") ? "0s" : text);
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "expected a duration such as 30m, 12h or 7d, but found '" + text + "'");
      }
      return UNITS
          .get("smhd".indexOf(matcher.group(2)))
          .toSeconds(Long.parseLong(matcher.group(1)));
    }
  }
}
