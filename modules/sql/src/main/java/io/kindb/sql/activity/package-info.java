/** What sessions are doing and how long their statements take, as an operator sees it. */
package io.kindb.sql.activity;
