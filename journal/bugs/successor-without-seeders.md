# A successor never got its seeders

Found by an independent test of the pool. In both cases the stream stopped for good at a takeover.

| script | cause | fix |
| --- | --- | --- |
| `restarted_publisher_ignores_relayed_seeders` | Seeders relayed only to the active publisher, and a publisher needs three to become active. | Without an active one, they relay to a publisher that says that under three reach it. That condition keeps an ordinary takeover free of relays. |
| `moved_standby_name_is_never_used` | An old address that still answered took the place of the new one, because two sessions with one publisher displaced each other. | They no longer do, so every listed address is used. |

**Tests.** `SplitTest.PublisherThatOnlyTwoSeedersReachTakesOver`, `UnfedClientTest.ContactsANewAddressWhileTheOldOneAnswers`.
