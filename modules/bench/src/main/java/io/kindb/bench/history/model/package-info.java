/**
 * Requests, responses and the sequential specification. The data is divided into families of rows
 * that no request spans, so each family can be checked alone.
 */
package io.kindb.bench.history.model;
