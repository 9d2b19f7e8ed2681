/** Reads of keys and key ranges at one snapshot (I6), under one catalog version (I13). */
package io.kindb.kvclient.read;
