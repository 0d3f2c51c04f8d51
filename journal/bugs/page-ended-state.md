# The pages said "Ended" when they could not know it, and not when they could

Found by an independent test of the pages. A page without seeders said it throughout the next stream. One that was
opened after the end said "Starting", and then "No signal".

**Cause.** The state followed only the end that the viewer had played itself.

**Fix.** It needs an answering seeder, and a first commit that ends the stream sets it too.

**Test.** `StreamStatusTest`, whose expectation of "Ended" without contact was this bug, and
`test_fan_page_retries_its_files_and_names_the_end_truly`.
