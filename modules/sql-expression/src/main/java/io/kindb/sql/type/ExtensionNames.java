package io.kindb.sql.type;

import java.util.regex.Pattern;

/**
 * The objects of extensions that CREATE EXTENSION accepts and KinDB lacks. Unlike PostgreSQL's own
 * names, these are not reserved, so they matter only if no user's object has them.
 */
public final class ExtensionNames {
  private static final Pattern FUNCTIONS =
      Pattern.compile(
          "(.+\\.)?(digest|hmac|crypt|gen_salt|gen_random_bytes|(en|de)crypt(_iv)?|(de)?armor|pgp_\\w+"
              + "|hstore\\w*|[as]keys|[as]vals|each|slice|exist|defined|populate_record)");

  private ExtensionNames() {}

  public static boolean isFunctionName(String name) {
    return FUNCTIONS.matcher(name).matches();
  }

  static boolean isTypeName(String name) {
    return name.equals("hstore") || name.endsWith(".hstore");
  }
}
