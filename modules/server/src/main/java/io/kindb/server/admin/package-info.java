/**
 * The admin HTTP port: probes, Prometheus metrics and the status page. Requests run on virtual
 * threads, and reach the node's state only through tasks on its event loops.
 */
package io.kindb.server.admin;
