package dev.mailrun.storage;

import dev.mailrun.engine.store.Table;

/** The RocksDB column families. Tables share one when they are accessed alike. */
enum ColumnFamily {
  /** Values of some hundred bytes that are read by key. */
  RECORDS("default"),
  /** Large values that are written once. */
  PAYLOADS("payloads"),
  /** Small, mostly short-lived keys that are scanned. */
  INDEXES("indexes");

  private final String storedName;

  ColumnFamily(String storedName) {
    this.storedName = storedName;
  }

  String getStoredName() {
    return storedName;
  }

  static ColumnFamily forTable(Table table) {
    return switch (table) {
      case RUNS, OVERFLOW -> RECORDS;
      case PAYLOADS -> PAYLOADS;
      default -> INDEXES;
    };
  }
}
