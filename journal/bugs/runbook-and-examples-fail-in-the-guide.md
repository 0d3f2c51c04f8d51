# The runbook and the examples did not fit the guide's pool

Found by a trial as a new operator.

| symptom | fix |
| --- | --- |
| The runbook's `watch` used the port of the guide's web server. | It uses 8090. Each page's test ran alone, so neither saw the collision. |
| It kept `--events` files that the guide never creates, and required a running publisher also with `--peers`. | Both statements have their conditions. |
| A pause of the encoder fired critical alerts, and there was no step for half-time or for the end of a network input. | Both have steps, with the alerts to silence. The skips are true: fans did miss that time, and no process can know that a pause was planned. |
| The examples for tokens and the C library named no stream, so they played nothing. | They name the guide's streams. |
| The packaged manual linked to files of the source tree. | It names them instead, which `test_manual_links_only_to_files_that_the_package_installs` checks. |
