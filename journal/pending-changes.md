# Pending changes

These commits are in the history, but their changes are not in the tree, because they have not passed `.ci/run` together.
Apply each with `git cherry-pick`, in this order, and delete its row.

| commit | change |
| --- | --- |
| 19f723fa | Compare Braidcast, SRT and HTTP over BBR on link traces |
| 0a77efa4 | Estimate the link with one estimator, and pace it with one controller |
| 5576ba6a | Spread gateways by stream, and reserve one copy among a seeder's peers |
| 9e4b2505 | Keep parts in the zero-copy arena for at least 4 s |
| 228a7e98 | Record the admission of streams and the cost of 50 |
| 6114cf91 | Test early release and the checker's rule for preroll |
| eb261b3e | Document switching, stream lists and startup times |
| 6fe2a403 | Open only the senders' sessions and two spares |
| f45ea1cd | Record the sessions at a join |
