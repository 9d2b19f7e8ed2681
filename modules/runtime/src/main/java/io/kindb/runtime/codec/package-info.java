/** The implementation of {@link io.kindb.runtime.codec.RecordCodec}. */
package io.kindb.runtime.codec;
