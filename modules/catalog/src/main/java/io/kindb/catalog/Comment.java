package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/** The text of a COMMENT ON. The statement that drops or renames its target adapts it. */
@Tag(26)
@Since(7)
public record Comment(int id, int databaseId, Target target, String text) implements CatalogObject {
  /** What {@link Target#ownerId} and {@link Target#member} hold. */
  public enum Kind {
    /** The OID of a table, view or sequence. */
    @Tag(0)
    RELATION,
    /** The OID of a table or view, and the column's name. */
    @Tag(1)
    COLUMN,
    /** The OID of a table, and the index's name. */
    @Tag(2)
    INDEX,
    /** The OID of a table or domain, and the constraint's name. */
    @Tag(3)
    CONSTRAINT,
    /** The OID of a table, and the trigger's name. */
    @Tag(4)
    TRIGGER,
    /** The id of a database, and the schema's name. */
    @Tag(5)
    SCHEMA,
    /** The id of an enum, domain, function or publication. */
    @Tag(6)
    OBJECT,
    /** The id of a database or role. Every database shows the comment. */
    @Tag(7)
    SHARED_OBJECT
  }

  /** A member is identified by its name, since a rewrite gives indexes and foreign keys new ids. */
  public record Target(Kind kind, int ownerId, String member) {}

  @Override
  public String name() {
    return target.member;
  }

  public boolean isShared() {
    return target.kind == Kind.SHARED_OBJECT;
  }
}
