/**
 * What the request handlers of one leader share: its log, fence, locks and pending mutations. The
 * handlers are in the subpackages. Each of {@code read}, {@code lock}, {@code cascade}, {@code
 * admission} and {@code commit} may use only those before it.
 */
package io.kindb.partition.leader;
