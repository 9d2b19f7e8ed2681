/**
 * Text search and trigrams: the values, their formats, and the algorithms on them. Index entries
 * hold the lexemes and trigrams, so a change of them is a change of the stored format.
 */
@NullMarked
package io.kindb.sql.search;

import org.jspecify.annotations.NullMarked;
