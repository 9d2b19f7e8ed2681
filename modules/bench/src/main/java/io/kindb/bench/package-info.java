/**
 * The {@code kindb bench} commands. They use JDBC only, so they run unchanged against PostgreSQL.
 *
 * <p>Dependencies between the subpackages point one way: {@code giant} uses {@code mix} and {@code
 * load}, which use {@code model}, {@code schema} and {@code jdbc}. {@code differential} uses only
 * {@code jdbc}.
 */
package io.kindb.bench;
