# One failed download stopped the fan's page for good

Found by an independent test of the pages. It said "Disconnected" after `braidcast.json` or `viewer.wasm` had
failed once.

**Cause.** Nothing was retried.

**Fix.** Both are. A failed script reloads the page once the web server answers, since browsers remember a failed
import.

**Test.** `test_fan_page_retries_its_files_and_names_the_end_truly`.
