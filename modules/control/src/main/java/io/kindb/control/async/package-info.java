/** Combinators for promises that the control plane's event-driven code shares. */
package io.kindb.control.async;
