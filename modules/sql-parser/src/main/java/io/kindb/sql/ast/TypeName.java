package io.kindb.sql.ast;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.EnumType;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.UserType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as a statement names it.
 *
 * @param name PostgreSQL's {@code pg_type.typname} for the types that have SQL keywords ({@code
 *     int2, int4, int8, bool, numeric, float4, float8, varchar, bpchar, timestamp, timestamptz,
 *     time, timetz, interval}), otherwise the identifier without {@code pg_catalog.} or {@code
 *     public.}, such as {@code text}, {@code regclass}, {@code serial}, or {@code char} for the
 *     quoted "char"
 * @param qualifiedName the name as it is written, if it has another schema than pg_catalog
 * @param modifiers the numbers in parentheses; CHARACTER without a length has the modifier 1
 */
public record TypeName(
    String name, @Nullable QualifiedName qualifiedName, List<Integer> modifiers, boolean array) {
  public TypeName(String name, List<Integer> modifiers, boolean array) {
    this(name, null, modifiers, array);
  }

  /** Returns the name of {@code name} in {@code schemaName}, as the parser gives it. */
  public static TypeName createQualified(
      String schemaName, String name, List<Integer> modifiers, boolean array) {
    var qualified = new QualifiedName(schemaName, name);
    return new TypeName(
        schemaName.equals(NamespaceKey.PUBLIC_NAME) ? name : qualified.toString(),
        qualified,
        modifiers,
        array);
  }

  public static TypeName of(UserType type) {
    return createQualified(type.getNamespace().schemaName(), type.name(), List.of(), false);
  }

  /** Returns the name without any schema. */
  public String getLocalName() {
    return qualifiedName == null ? name : qualifiedName.name();
  }

  /** Returns the schema of a user's type. Stored text omits only {@code public}. */
  public String getSchemaName() {
    return qualifiedName == null
        ? NamespaceKey.PUBLIC_NAME
        : requireNonNull(qualifiedName.schema());
  }

  /** Returns the form that stored text has. */
  public TypeName omitPublicSchema() {
    return getSchemaName().equals(NamespaceKey.PUBLIC_NAME)
        ? new TypeName(name, modifiers, array)
        : this;
  }

  /**
   * Returns whether this names {@code type} or its array type, if an omitted schema is {@code
   * public}.
   */
  public boolean refersTo(UserType type) {
    return getSchemaName().equals(type.getNamespace().schemaName())
        && (getLocalName().equals(type.name())
            || (type instanceof EnumType && getLocalName().equals("_" + type.name())));
  }

  /** Unlike {@link #equals}, this ignores whether {@code public} is written. */
  public boolean namesSameType(TypeName other) {
    return omitPublicSchema().equals(other.omitPublicSchema());
  }

  public static TypeName of(String name) {
    return new TypeName(name, List.of(), false);
  }
}
