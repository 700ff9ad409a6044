"""Holdfast's client: results as Arrow, pandas or Polars, and DB-API 2.0. It carries on across coordinators by itself.

connection = holdfast.connect("http://127.0.0.1:8080")
connection.sql("SELECT * FROM shipments WHERE l_shipmode = ?", ["AIR"]).to_pandas()
"""

from .connection import Connection, connect
from .cursor import Cursor
from .errors import (
    DatabaseError,
    DataError,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    ProgrammingError,
    Warning,
)
from .query import Query
from .values import (
    BINARY,
    DATETIME,
    NUMBER,
    ROWID,
    STRING,
    Binary,
    Date,
    DateFromTicks,
    Time,
    TimeFromTicks,
    Timestamp,
    TimestampFromTicks,
)

apilevel = "2.0"
# Threads may share a connection, but not a cursor.
threadsafety = 2
paramstyle = "qmark"
