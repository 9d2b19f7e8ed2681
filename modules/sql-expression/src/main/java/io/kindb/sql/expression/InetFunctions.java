package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INET;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.sql.type.Inet;
import java.util.function.BiPredicate;

/** The functions and operators on {@code inet}. */
final class InetFunctions {
  private InetFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("host", TEXT, INET), arguments -> getInet(arguments, 0).formatAddress());
    registry.addImmutable(
        Signature.of("masklen", INTEGER, INET),
        arguments -> (long) getInet(arguments, 0).prefixLength());
    registry.addImmutable(
        Signature.of("family", INTEGER, INET),
        arguments -> getInet(arguments, 0).isIpv4() ? 4L : 6L);
    addOperator(registry, ">>=", Inet::containsNetwork);
    addOperator(registry, "<<=", (left, right) -> right.containsNetwork(left));
    addOperator(
        registry,
        ">>",
        (left, right) -> left.containsNetwork(right) && !right.containsNetwork(left));
    addOperator(
        registry,
        "<<",
        (left, right) -> right.containsNetwork(left) && !left.containsNetwork(right));
    addOperator(
        registry,
        "&&",
        (left, right) -> left.containsNetwork(right) || right.containsNetwork(left));
  }

  private static void addOperator(
      FunctionRegistry registry, String symbol, BiPredicate<Inet, Inet> predicate) {
    registry.addImmutable(
        Signature.of(symbol, BOOLEAN, INET, INET),
        arguments -> predicate.test(getInet(arguments, 0), getInet(arguments, 1)));
  }

  private static Inet getInet(Arguments arguments, int index) {
    return Inet.decodeValue(arguments.getBytes(index));
  }
}
