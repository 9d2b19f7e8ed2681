/** One seeded run: a random schema, clients, schema changes and faults, and then the checks. */
package io.kindb.simulator.run;
