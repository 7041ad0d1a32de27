"""A carrier's system, in an SQLite file. It books one parcel for each idempotency key."""

import sqlite3
from contextlib import closing


def book_parcel(address: str, idempotency_key: str) -> str:
    """Returns the tracking number."""
    _execute_statement(
        "INSERT OR IGNORE INTO parcels (idempotency_key, tracking_number, address)"
        " VALUES (?, 'TRK-' || hex(randomblob(6)), ?)",
        idempotency_key,
        address,
    )
    query = "SELECT tracking_number FROM parcels WHERE idempotency_key = ?"
    return _execute_statement(query, idempotency_key)[0][0]


def recall_parcel(tracking_number: str) -> None:
    _execute_statement("UPDATE parcels SET recalled = 1 WHERE tracking_number = ?", tracking_number)


def _execute_statement(statement: str, *parameters: str) -> list[tuple[str]]:
    with closing(sqlite3.connect("carrier.db", timeout=30)) as database, database:
        database.execute(
            "CREATE TABLE IF NOT EXISTS parcels"
            " (idempotency_key PRIMARY KEY, tracking_number UNIQUE, address, recalled DEFAULT 0)"
        )
        return database.execute(statement, parameters).fetchall()
