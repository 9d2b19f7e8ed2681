/** The encoding of text, on which both the parser and the types depend. */
package io.kindb.sql.text;
