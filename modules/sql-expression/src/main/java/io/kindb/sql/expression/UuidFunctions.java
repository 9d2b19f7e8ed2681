package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** {@code gen_random_uuid}, and the functions of the extension {@code uuid-ossp} (RFC 9562). */
final class UuidFunctions {
  /** From 1582-10-15, when the time of version 1 begins, to the Unix epoch. */
  private static final long GREGORIAN_OFFSET_MICROS = 12_219_292_800_000_000L;

  private static final long MULTICAST_BIT = 1L << 40;

  private UuidFunctions() {}

  static void register(FunctionRegistry registry) {
    for (String name : List.of("gen_random_uuid", "uuid_generate_v4")) {
      registry.addVolatile(
          Signature.of(name, SqlType.UUID),
          arguments -> {
            RandomGenerator random = arguments.getContext().getRandom();
            return createUuid(/* version= */ 4, random.nextLong(), random.nextLong());
          });
    }
    for (String name : List.of("uuid_generate_v1", "uuid_generate_v1mc")) {
      registry.addVolatile(
          Signature.of(name, SqlType.UUID), arguments -> generateFromTime(arguments.getContext()));
    }
    registry.addImmutable(
        Signature.of("uuid_generate_v3", SqlType.UUID, SqlType.UUID, SqlType.TEXT),
        arguments -> hashName(/* version= */ 3, "MD5", arguments));
    registry.addImmutable(
        Signature.of("uuid_generate_v5", SqlType.UUID, SqlType.UUID, SqlType.TEXT),
        arguments -> hashName(/* version= */ 5, "SHA-1", arguments));
    addConstant(registry, "uuid_nil", "00000000-0000-0000-0000-000000000000");
    addConstant(registry, "uuid_ns_dns", "6ba7b810-9dad-11d1-80b4-00c04fd430c8");
    addConstant(registry, "uuid_ns_url", "6ba7b811-9dad-11d1-80b4-00c04fd430c8");
    addConstant(registry, "uuid_ns_oid", "6ba7b812-9dad-11d1-80b4-00c04fd430c8");
    addConstant(registry, "uuid_ns_x500", "6ba7b814-9dad-11d1-80b4-00c04fd430c8");
  }

  private static void addConstant(FunctionRegistry registry, String name, String text) {
    registry.addImmutable(Signature.of(name, SqlType.UUID), _ -> UUID.fromString(text));
  }

  /** The clock sequence and the node are random, so nodes need no coordination. */
  private static UUID generateFromTime(EvaluationContext context) {
    long ticks = 10 * (context.getWallClockMicros() + GREGORIAN_OFFSET_MICROS);
    long highBits = ticks << 32 | ((ticks >>> 16) & 0xFFFF_0000L) | ticks >>> 48;
    return createUuid(/* version= */ 1, highBits, context.getRandom().nextLong() | MULTICAST_BIT);
  }

  private static UUID hashName(int version, String algorithm, Arguments arguments) {
    var namespace = (UUID) arguments.getValue(0);
    byte[] name = arguments.getText(1).getBytes(StandardCharsets.UTF_8);
    ByteBuffer input =
        ByteBuffer.allocate(2 * Long.BYTES + name.length)
            .putLong(namespace.getMostSignificantBits())
            .putLong(namespace.getLeastSignificantBits())
            .put(name);
    ByteBuffer digest = ByteBuffer.wrap(BinaryFunctions.computeDigest(algorithm, input.array()));
    return createUuid(version, digest.getLong(), digest.getLong());
  }

  private static UUID createUuid(int version, long highBits, long lowBits) {
    return new UUID(
        (highBits & ~0xF000L) | (long) version << 12, (lowBits & (-1L >>> 2)) | Long.MIN_VALUE);
  }
}
