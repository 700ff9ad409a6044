# A value that an error quoted reached the terminal with its escape sequences
Kind: hole. State: fixed.

**Found by** an independent test of the clients.

**Showed.** A failed cast cleared the screen and set the window's title. CSV on a terminal did too.

**Cause.** Only tables were escaped.

**Fix.** So is every error that the program prints, and every format on a terminal.

**Test.** `tests/test_shell.py::test_no_value_drives_the_terminal_from_an_error_or_from_csv`
