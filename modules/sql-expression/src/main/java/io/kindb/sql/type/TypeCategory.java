package io.kindb.sql.type;

/** PostgreSQL's {@code typcategory}. Implicit conversions stay within one category. */
public enum TypeCategory {
  ARRAY('A'),
  BIT_STRING('V'),
  BOOLEAN('B'),
  DATETIME('D'),
  ENUM('E'),
  NETWORK('I'),
  NUMERIC('N'),
  PSEUDO('P'),
  STRING('S'),
  TIMESPAN('T'),
  USER('U'),
  UNKNOWN('X');

  private final char code;

  TypeCategory(char code) {
    this.code = code;
  }

  public char getCode() {
    return code;
  }
}
