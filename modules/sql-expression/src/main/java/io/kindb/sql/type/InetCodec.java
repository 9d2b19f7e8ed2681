package io.kindb.sql.type;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The formats of {@code inet}. The JDK's parser would turn an IPv4-mapped address into an IPv4 one.
 */
final class InetCodec implements TypeCodec {
  private static final int IPV4_FAMILY = 2;
  private static final int IPV6_FAMILY = 3;
  private static final int MAX_TEXT_LENGTH = 64;
  private static final Pattern IPV4 =
      Pattern.compile("(0*\\d{1,3}(?:\\.0*\\d{1,3}){0,3})\\.?(?:/0*(\\d{1,2}))?");
  private static final Pattern IPV6 =
      Pattern.compile(
          "([\\p{XDigit}:]*?)((?<=:)(?:(?:0|[1-9]\\d{0,2})\\.){3}(?:0|[1-9]\\d{0,2}))?(?:/(0|[1-9]\\d{0,2}))?");
  private static final Pattern GROUPS = Pattern.compile("|\\p{XDigit}{1,4}(:\\p{XDigit}{1,4})*");

  @Override
  public Object parseText(String text, ZoneId zone) {
    Inet value =
        text.length() > MAX_TEXT_LENGTH
            ? null
            : text.contains(":") ? parseIpv6(text) : parseIpv4(text);
    if (value == null || value.prefixLength() > Byte.SIZE * value.address().length) {
      throw TypeErrors.createInvalidText(SqlType.INET, text);
    }
    return value.encodeValue();
  }

  /** The octets after the prefix may be omitted. */
  private static @Nullable Inet parseIpv4(String text) {
    Matcher matcher = IPV4.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int[] octets = Stream.of(matcher.group(1).split("\\.")).mapToInt(Integer::parseInt).toArray();
    int prefixLength = matcher.group(2) == null ? Integer.SIZE : Integer.parseInt(matcher.group(2));
    byte[] address = new byte[Inet.IPV4_BYTES];
    for (int index = 0; index < octets.length; index++) {
      address[index] = (byte) octets[index];
    }
    return prefixLength / Byte.SIZE > octets.length
            || IntStream.of(octets).anyMatch(octet -> octet > 0xFF)
        ? null
        : new Inet(address, prefixLength);
  }

  private static @Nullable Inet parseIpv6(String text) {
    Matcher matcher = IPV6.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    String groups = matcher.group(1);
    if (matcher.group(2) != null) {
      Inet embedded = parseIpv4(matcher.group(2));
      if (embedded == null) {
        return null;
      }
      groups += new StringBuilder(HexFormat.of().formatHex(embedded.address())).insert(4, ':');
    }
    List<String> parts = List.of(groups.split("::", -1));
    if (parts.size() > 2 || !parts.stream().allMatch(GROUPS.asMatchPredicate())) {
      return null;
    }
    String head = padGroups(parts.getFirst());
    String tail = parts.size() == 2 ? padGroups(parts.getLast()) : "";
    int omittedCount = 2 * Inet.IPV6_BYTES - head.length() - tail.length();
    if (parts.size() == 2 ? omittedCount <= 0 : omittedCount != 0) {
      return null;
    }
    return new Inet(
        HexFormat.of().parseHex(head + "0".repeat(omittedCount) + tail),
        matcher.group(3) == null
            ? Byte.SIZE * Inet.IPV6_BYTES
            : Integer.parseInt(matcher.group(3)));
  }

  private static String padGroups(String groups) {
    return groups.isEmpty()
        ? ""
        : Stream.of(groups.split(":"))
            .map(group -> "0".repeat(4 - group.length()) + group)
            .collect(Collectors.joining());
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    Inet inet = Inet.decodeValue((byte[]) value);
    return inet.prefixLength() == Byte.SIZE * inet.address().length
        ? inet.formatAddress()
        : inet.formatWithPrefix();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    int family = reader.readByte();
    int prefixLength = reader.readByte() & 0xFF;
    reader.readByte(); // The flag for cidr, which PostgreSQL ignores too.
    int length = reader.readByte();
    if (!((family == IPV4_FAMILY && length == Inet.IPV4_BYTES)
            || (family == IPV6_FAMILY && length == Inet.IPV6_BYTES))
        || prefixLength > Byte.SIZE * length) {
      throw TypeErrors.createInvalidBinary(SqlType.INET);
    }
    return new Inet(reader.readRaw(length), prefixLength).encodeValue();
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    Inet inet = Inet.decodeValue((byte[]) value);
    writer.writeByte(inet.isIpv4() ? IPV4_FAMILY : IPV6_FAMILY);
    writer.writeByte(inet.prefixLength());
    writer.writeByte(0);
    writer.writeByte(inet.address().length);
    writer.writeRaw(inet.address(), 0, inet.address().length);
  }
}
