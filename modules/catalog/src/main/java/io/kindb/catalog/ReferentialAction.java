package io.kindb.catalog;

/** What happens to a child row when its parent key is deleted or updated. */
public enum ReferentialAction {
  NO_ACTION,
  RESTRICT,
  CASCADE,
  SET_NULL
}
