package dev.mailrun.storage;

/** The bytes of one entry of the record log. */
record RecordLocation(int segment, int offset, int sizeBytes) {}
