package io.kindb.sql.type;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An {@code inet} value: an address of 4 or 16 bytes, of which {@code prefixLength} bits name its
 * network.
 */
public record Inet(byte[] address, int prefixLength) {
  static final int IPV4_BYTES = 4;
  static final int IPV6_BYTES = 16;

  /** Reads the representation of {@link io.kindb.catalog.DataType#INET}. */
  public static Inet decodeValue(byte[] value) {
    int length = value[0];
    return new Inet(Arrays.copyOfRange(value, length + 2, value.length), value[length + 1] & 0xFF);
  }

  byte[] encodeValue() {
    byte[] value = new byte[2 * address.length + 2];
    value[0] = (byte) address.length;
    System.arraycopy(maskAddress(prefixLength), 0, value, 1, address.length);
    value[address.length + 1] = (byte) prefixLength;
    System.arraycopy(address, 0, value, address.length + 2, address.length);
    return value;
  }

  /** Returns whether the network of {@code other} is this one or a part of it. */
  public boolean containsNetwork(Inet other) {
    return prefixLength <= other.prefixLength
        && Arrays.equals(maskAddress(prefixLength), other.maskAddress(prefixLength));
  }

  public boolean isIpv4() {
    return address.length == IPV4_BYTES;
  }

  public String formatWithPrefix() {
    return formatAddress() + "/" + prefixLength;
  }

  /** Abbreviates the first of the longest runs of two or more zero groups. */
  public String formatAddress() {
    if (isIpv4()) {
      return formatLastOctets();
    }
    List<String> groups =
        IntStream.range(0, IPV6_BYTES / 2)
            .mapToObj(
                index ->
                    Integer.toHexString(
                        (address[2 * index] & 0xFF) << 8 | (address[2 * index + 1] & 0xFF)))
            .toList();
    for (int runLength = groups.size(); runLength >= 2; runLength--) {
      int runStart = Collections.indexOfSubList(groups, Collections.nCopies(runLength, "0"));
      if (runStart == 0 && (runLength == 6 || (runLength == 5 && groups.get(5).equals("ffff")))) {
        return (runLength == 6 ? "::" : "::ffff:") + formatLastOctets();
      }
      if (runStart >= 0) {
        return String.join(":", groups.subList(0, runStart))
            + "::"
            + String.join(":", groups.subList(runStart + runLength, groups.size()));
      }
    }
    return String.join(":", groups);
  }

  private String formatLastOctets() {
    return IntStream.range(address.length - IPV4_BYTES, address.length)
        .mapToObj(index -> Integer.toString(address[index] & 0xFF))
        .collect(Collectors.joining("."));
  }

  private byte[] maskAddress(int bitCount) {
    byte[] masked = new byte[address.length];
    for (int index = 0; index < masked.length; index++) {
      masked[index] = (byte) (address[index] & (0xFF00 >> Math.clamp(bitCount - 8L * index, 0, 8)));
    }
    return masked;
  }
}
