/** Waits for conditions, which the control plane's event-driven code shares. */
package io.kindb.control.async;
