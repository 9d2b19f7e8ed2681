/** Finishes multi-partition transactions without their gateway. There is no coordinator log. */
package io.kindb.kvclient.recovery;
