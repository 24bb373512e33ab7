# K14: a backup that holds only an invitation cannot recover its channel

**Found by.** the documents of 0.3.0, and the fault simulator.

**Symptom.** After such a restore the contact is `invited` again, and messages in both directions wait until `contact replace`.

**Cause.** The restored node knows neither the contact's key nor the channel's. The contact has erased the invitation's secret, for forward secrecy, so the two share nothing from which an address could derive.

**Fix.** The holder of an invitation keeps a permanent chain that derives from its secret. After a day without an answer it states its static key and zone there, once a day (`HolderKeys`). A restored inviter listens on that chain, and starts a pair handshake; messages then wait for the owner ([GR60](GR60.md)). A team also connects the two ([K20](K20.md)). Rejected: deriving the chain from the stored 64-bit hash of the secret, which would cover channels of 0.3.0, but is too short to authenticate a key.

**Cost.** One small envelope a day for each silent channel that this node began by an invitation or an introduction, while something is pending. Whoever has seen the invitation can recognize those envelopes and read that key. The restored node cannot start, because it knows neither the key nor the zone of its contact. Channels that an earlier release began lack the chain, and need `contact replace`.

**Test.** `CrossedHandshakeTest.backupWithOnlyAnInvitationRecoversItsChannel`, listMemberWhoseInvitationARestoreRevivedIsFoundByItsTerm (since 10dff41d: `ExclusionTest.listMemberWhoseInvitationARestoreRevivedIsOffered`).
