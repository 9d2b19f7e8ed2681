package io.kindb.cli;

import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.ResourceBudget;
import java.util.Locale;
import java.util.Objects;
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
}
