/** The control plane's duties on every node, and {@code ControlNode}, which wires them together. */
package io.kindb.control.node;
