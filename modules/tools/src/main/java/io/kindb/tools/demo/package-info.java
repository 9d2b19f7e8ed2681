/**
 * The demonstration: the benchmark's traffic on a temporary cluster that grows, changes and fails.
 */
package io.kindb.tools.demo;
