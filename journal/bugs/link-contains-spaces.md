# `token` wrote the spaces of a seeder list into its links

Found by an independent test of the operator's tools, with `--seeders "a:1, b:2"`. A shell or a message splits such a link.

**Cause.** Only the validation stripped each address.

**Fix.** The link has the stripped addresses. **Test.** `test_link_omits_the_spaces_of_a_seeder_list`.
