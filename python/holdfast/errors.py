"""The exceptions of DB-API 2.0, and which of them each of the engine's errors is."""


class Warning(Exception):
    pass


class Error(Exception):
    """`code` is the engine's, such as COLUMN_NOT_FOUND. `retryable` says that the same SQL may succeed later."""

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
