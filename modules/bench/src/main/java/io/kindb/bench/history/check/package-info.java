/** Checks a recorded history in one pass, with a small constant state for each family. */
package io.kindb.bench.history.check;
