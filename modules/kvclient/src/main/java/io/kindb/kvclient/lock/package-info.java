/** The gateway side of row locks: their order, waits, release and deadlock detection. */
package io.kindb.kvclient.lock;
