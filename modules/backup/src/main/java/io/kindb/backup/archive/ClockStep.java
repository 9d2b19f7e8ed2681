package io.kindb.backup.archive;

/** Two cuts between which the wall clock has jumped, so that their times bound no other time. */
public record ClockStep(Cut before, Cut after) {}
