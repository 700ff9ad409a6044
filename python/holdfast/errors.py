"""The exceptions of DB-API 2.0, and which of them each of the engine's errors is."""

import contextlib
from collections.abc import Iterator


class Warning(Exception):
    pass


class Error(Exception):
    """`code` is the engine's, such as COLUMN_NOT_FOUND. `retryable` says that it is safe and worthwhile to run the same
    SQL again. `query_id` names the query, if the error is about one.
    """

    query_id: str | None = None
    # Only a request has failed, and its query may be going on.
    is_unsettled = False

    def __init__(self, message: str, code: str | None = None, retryable: bool = False):
        super().__init__(f"{code}: {message}" if code else message)
        self.code, self.retryable = code, retryable


class InterfaceError(Error):
    pass


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    pass


class OperationalError(DatabaseError):
    pass


class IntegrityError(DatabaseError):
    pass


class InternalError(DatabaseError):
    pass


class ProgrammingError(DatabaseError):
    pass


class NotSupportedError(DatabaseError):
    pass


_KINDS = {
    **dict.fromkeys(["DIVISION_BY_ZERO", "NUMERIC_OVERFLOW", "INVALID_VALUE", "CORRUPT_FILE"], DataError),
    **dict.fromkeys(["SYNTAX_ERROR", "INVALID_QUERY", "QUERY_TOO_COMPLEX"], ProgrammingError),
    **dict.fromkeys(["BAD_REQUEST", "BODY_TOO_LARGE", "ID_CONFLICT"], ProgrammingError),
    "NOT_SUPPORTED": NotSupportedError,
    "INTERNAL": InternalError,
}


def from_body(error: dict) -> Error:
    code = error["code"]
    kind = ProgrammingError if code.endswith("_NOT_FOUND") else _KINDS.get(code, OperationalError)
    return kind(error["message"], code, error["retryable"])


@contextlib.contextmanager
def about(query_id: str, may_write: bool) -> Iterator[None]:
    """Names the query in an error, and invites no second run of a write that may yet take effect."""
    try:
        yield
    except Error as error:
        error.query_id = query_id
        if error.is_unsettled:
            advice = f"if the query was accepted, connection.attach({query_id!r}) resumes it"
            error.args = (f"{error}; {advice}{'. A write may yet take effect' * may_write}",)
            error.retryable &= not may_write
        raise
