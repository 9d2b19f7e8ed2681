/**
 * Turns a parsed statement into a plan for one catalog version: {@code sql.bind} produces a logical
 * plan, and {@code sql.optimize} chooses its operators.
 */
package io.kindb.sql.plan;
