/** The interpreter of stored functions, triggers and DO blocks. */
package io.kindb.sql.routine;
