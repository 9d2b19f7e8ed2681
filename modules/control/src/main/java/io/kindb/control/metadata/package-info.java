/**
 * The metadata group: its replicated state, the requests that its leader answers, and their client.
 * The leader's decisions are made in the packages {@code leader} and {@code job}.
 */
package io.kindb.control.metadata;
