package io.kindb.control.plan;

import io.kindb.catalog.Table;

/** Only decoded. Releases up to 0.5.0 stored it to repeat a rewrite that a partition had lost. */
public record RewriteDefinition(Table source, Table target, Work.CopyRows copy) {}
