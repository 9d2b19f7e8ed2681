/** The object stores of real nodes: a directory, or S3. */
package io.kindb.backup.store;
