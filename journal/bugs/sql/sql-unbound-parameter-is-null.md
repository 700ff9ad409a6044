# A `?` without a value ran as NULL, so `UPDATE t SET price = ?` erased the column
Kind: loss. State: fixed.

**Found by** an independent test of clients.

**Showed.** On every protocol, a statement that was sent without its parameters was complete. Trino refuses it. The Python cursor also took NumPy's row `[0]` for no parameters, and so stored NULL.

**Cause.** The binder gives `?` the value NULL, for `DESCRIBE INPUT`, and only `EXECUTE` counted the marks. The cursor tested its parameters for truth.

**Fix.** Every statement that is carried out has its marks counted. A view that was stored with a `?` reads as it did.

**Test.** `tests/clients/test_parameters.py`.
