/** The passwords and privileges of roles. */
package io.kindb.sql.role;
