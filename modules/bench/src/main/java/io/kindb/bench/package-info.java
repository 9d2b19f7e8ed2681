/**
 * The {@code kindb bench} commands. They use JDBC only, so they run unchanged against PostgreSQL.
 *
 * <p>Dependencies between the subpackages point one way: {@code giant} uses {@code mix} and {@code
 * load}, which use {@code model}, {@code schema} and {@code jdbc}. {@code differential} and {@code
 * interleaving} use {@code comparison}, which uses only {@code jdbc}.
 */
package io.kindb.bench;
