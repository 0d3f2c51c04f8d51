# Full screen hid the pages' messages

Found by an independent test of the pages. The end of a stream or a revocation left a frozen picture.

**Cause.** The browser's button shows only the video element.

**Fix.** A passing state is a caption, and a lasting one leaves full screen.

**Test.** `test_fan_page_retries_its_files_and_names_the_end_truly`.
