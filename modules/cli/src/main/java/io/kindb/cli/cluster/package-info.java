/** A cluster on one machine: its node processes, data directories and logs under one directory. */
package io.kindb.cli.cluster;
