/** The logical plan, and the rewrites from one logical plan to another. */
package io.kindb.sql.logical;
