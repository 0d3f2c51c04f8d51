# The fan's page lost the keyboard focus

Found by an independent test of the pages. It happened in 4 of 13 resumptions with Space.

**Cause.** The controls were removed while the element had no media, which made it unfocusable.

**Fix.** They stay once they are shown.

**Test.** `test_fan_page_retries_its_files_and_names_the_end_truly`.
