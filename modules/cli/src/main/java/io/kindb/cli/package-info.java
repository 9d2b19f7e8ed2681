/** The {@code kindb} command line. */
package io.kindb.cli;
