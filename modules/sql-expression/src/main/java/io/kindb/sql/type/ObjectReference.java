package io.kindb.sql.type;

/**
 * A value of a {@code reg} type such as {@code regclass}. It compares by OID and prints by name.
 */
public record ObjectReference(long oid, String name) {
  /** Returns the reference to an object without a name, which prints as its OID. */
  public static ObjectReference createUnnamed(long oid) {
    return new ObjectReference(oid, oid == 0 ? "-" : Long.toString(oid));
  }
}
