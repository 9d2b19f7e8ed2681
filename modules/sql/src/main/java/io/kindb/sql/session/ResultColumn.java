package io.kindb.sql.session;

import io.kindb.sql.type.SqlType;

/**
 * A column of a statement's result.
 *
 * @param tableId the table that the column is read from, or 0 for a computed column
 * @param columnNumber the column's number in that table, from 1, or 0 for a computed column
 */
public record ResultColumn(
    String name, SqlType type, int typeModifier, int tableId, int columnNumber) {
  public int typeOid() {
    return type.getOid();
  }
}
