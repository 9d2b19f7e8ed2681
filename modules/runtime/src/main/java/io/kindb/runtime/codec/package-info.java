/** The implementation of {@link io.kindb.runtime.RecordCodec}. */
package io.kindb.runtime.codec;
