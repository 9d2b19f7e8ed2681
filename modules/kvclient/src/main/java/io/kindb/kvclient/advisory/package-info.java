/** Cluster-wide exclusive locks on keys that applications choose, such as a migration tool's. */
package io.kindb.kvclient.advisory;
