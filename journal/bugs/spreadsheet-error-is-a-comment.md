# A `#DIV/0!` row of a link trace became a comment

Found by a trial as a new operator. The row vanished without a message, so the previous rate lasted longer.

**Cause.** Any `#` began a comment. **Fix.** The error values of spreadsheets do not, so the row gets the usual error with its line number. Requiring a space after `#` would have broken traces with comments such as `#LTE`.

**Test.** `LinkTraceTest.ErrorNamesTheLineAndTheCause`.
