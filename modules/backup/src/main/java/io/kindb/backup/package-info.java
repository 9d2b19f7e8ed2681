/**
 * Continuous backup, and the restore of a new cluster to any time. See
 * docs/internals/change-log.md.
 */
package io.kindb.backup;
