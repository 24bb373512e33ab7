# Are the tests of the rebuilt channel layer as strict as those of 0.4.0?

**Problem.** The rebuild on [facts](facts.md) and [message identities](message-identity.md) changed or deleted over 100 tests, and the checkers. A pass means little if the check moved.

**Method.** A model that wrote none of the rebuild read the difference from 4d300bdd in the tests of `core`, `cli` and `replay`, the simulator, `tools/fault-test` and `scripts/check-planted-bugs`.
It put each doubtful limit or assertion of a unit test back, and ran that class. It only read the simulator, the fault test and the planted bugs. All classes below are model-labelled.

## Weaker, and the design requires it

| Change | Rule |
|---|---|
| About 40 tests expect a possible duplicate, where they expected a refusal or an ordinary delivery. The checkers accept a marked repeat | A restore causes no refusal |
| A message that is queued in a backup needs a resend | The same section |
| An invitation from a backup needs `contact accept` | GR60 |
| A contact is held whatever its name, also by a team that its owner has not accepted. A block covers the former user's next phone | Merge rules 4 and 6 |
| A stolen phone in the roster gets team messages after the owner's own replacement, which reopens [GR139](bugs/GR139.md) | Merge rule 5 |
| `InterruptedMergeTest` writes its messages a second apart | Two contacts' messages of one second are unordered |
| Old envelopes and peers of 0.3.0 have no tests. Resends of migrated messages are marked, also if the first send was lost | The wire break; the upgrade |
| The checkers allow a message from 2 days ahead, not 15 minutes | The hold served only the comparison of clocks |

## Weaker without need

| Change | Result with the former limit |
|---|---|
| `ReconnectionTest` waited 15 h for the report of a loss, not 4 | Passes; restored |
| `MigrationTest` accepted marks in all 7 stages of 0.2.0 | Restored for 10 of the 14 recipients. The others are restored nodes in the middle of a reset |
| `DeferredLeaveTest` accepted a mark on a new message | Passes; restored |
| `HistoryDataTest` did not compare an offered contact's safety number | Passes; compared |
| **[GR149](bugs/GR149.md).** `ContactIdentityTest` waited 54 h for a message that was lost before a merge, not 48 | Fixed |
| **[GR148](bugs/GR148.md).** `MessageIdentityTest` waited 72 h for the repeat of an expired cancellation, not 2. The recipient shows a false gap meanwhile | Fixed |
| **[GR150](bugs/GR150.md).** `RestoreRepeatTest` no longer restored within another clock's lead. The new team message then precedes those of the lost disk | Expected to fail; the price of the fix of PG43 |
| **V5.** `StoredDataTest` expected `connecting` after the upgrade, for an established contact with a connecting duplicate | Fixed |
| `assertChannelWorks` and `assertRecoversWithin` accepted marks in each of their 50 uses, also without a restore | Of the former's, only 4 need one. A further message after a recovery never does |

The simulator had gained five allowances that the design does not state; [its entry](reconciliation-checks.md) gives reasons for three: an empty contact name after damage; a send that is refused as "lost to damage"; a `contact replace` that a full store refuses for 15 days;
an owner who declines a team that a restored creator offers again after a leave; and `unconfirmed` for any message that precedes its sender's restore, not only a queued one.
The day's delay after a restore applied to more runs, and the planted bug `refusal-as-receipt` had become the cruder `departure-as-receipt`.

These changes show a cost or a choice that the design does not ask for:

- Both ends of an introduction send a handshake, and a list's removal takes two envelopes.
- An attempt that was resent lists the deliveries of the whole message, so an `unconfirmed` one can have recipients that are `delivered`.
- The operator's merge no longer combines two copies' settings, rows and routes, also if both files have a history. Eleven tests of it were deleted or rewritten, and one no longer checks the start of a pending key switch.
- The fountain code may need a sixtieth more symbols than blocks, not 20. `RadioRelayAirtimeTest` bounds the lost visits of 200 seeds, since its one seed had passed by chance.

## The known issues

"Same" is the test that was expected to fail at 4d300bdd, with the same history. "New" was seen to fail on the old layer. "Rewritten" has the bug's history, and the design's answer.
None keeps an expected failure. The README lists what remains of K25, GR112 and ST41.

| ID | Test | Kind | Gone |
|---|---|---|---|
| GR60 | `OwnerDecisionTest.replacedHolderOfARestoredInvitation…` | New | Yes |
| GR103 | `ReplacedMemberTest.nextHolderOfTheFirstDeviceKeepsIt…` | Rewritten | Yes; messages still wait for a decline |
| GR113 | `InactiveMemberDeviceTest.revokedDeviceGetsNoPrivateMessage` | Same | Yes |
| GR117 | `CompetingDeviceTest.competingDeviceIsOfferedForAContactWithAnotherName` | Same | Yes |
| GR136 | `OwnerDecisionTest.offeredDeviceThatIsReplacedAndThenRemoved…` | New | Yes |
| GR112 | `InactiveMemberDeviceTest.nextHolderOfA…`, two tests | Same | **In part:** not in a team that never had the former user |
| GR137 | `InactiveMemberDeviceTest.holdEndsWhenTheTeamAdds…` | Same | Yes |
| ST58 | `MessageIdentityTest.resendKeepsTheAcknowledgmentOfASendThatTheRetentionErased` | Same | Yes |
| K28 | `MessageIdentityTest.lostResendOfACancelledMessageIsAGap` | Rewritten: the void is repeated first | Yes, with GR148 |
| GR140 | `GroupResendStateTest.cancelledResendOfAQueuedListMessage…` | Same | Yes |
| GR32 | `OpenContactBugTest.mergeKeepsTheOrderOfWriting` | Same | Yes, but not within one second |
| GR95 | `SendStreamTest.keysGrowAcrossStreams…` | A unit test without handshakes | **By construction only** |
| GR110 | `InterruptedMergeTest` | Passed before too | **By construction only:** a merge moves no message |
| K25 | `RestoreRepeatTest.originalAndItsCopyHandA…`, two tests | Rewritten | Yes; for lists with [GR151](bugs/GR151.md) |
| K24 | `RestoreRepeatTest.messageThatArrivesAfterAClockHasCaughtUp…` | Rewritten | Yes |
| ST59 | `RestoreRepeatTest.…AfterTheClockWasTemporarilyBehind` | Rewritten | Yes |
| K22 | `MessageIdentityTest.messageWhoseReceiptTheLostDiskNeverSent…` | Rewritten | Yes |
| LD33 | `RestoreRepeatTest.newCursorBesideOneOfTheLostDisk…` | Rewritten | Yes, on request |
| LD34 | `RestoreRepeatTest.cursorBetweenTwoLostMessages…` | Rewritten | Yes, on request |
| K23 | `RestoreRepeatTest.messageThatWasCancelledAfterTheBackup…` | New | Yes |
| GR124 | `ReadmissionTest.teamMessageFromASlowClockIsShownIfTheRostersDiffer` | Same | Yes |
| GR146 | `RestoredCreatorRosterTest.memberThatAnswersAfterTheCatchUpTimeoutStays` | Same | Yes |
| GR120 | `RemovedGroupTest.creatorRepeatsTheEntryOfAReplacedDevice` | Same | Yes |
| GR144 | `RemovedGroupTest.memberAddedJustBeforeTheRemoval…` | New | Yes |
| GR121 | `RemovedGroupTest.sentMessageResumesOnceTheTeamIsAcceptedAgain` | Same | Yes |
| GR129 | `RemovedGroupTest.…AfterARejoinAndARestart` | Same | Yes |
| GR141 | `GroupResendStateTest.teamMessageCanBeResent…` | Same | Yes |
| GR143 | `GroupLossTest.messageThatExpiredOnlyForAFormerMember…` | Same | Yes |
| GR111 | `ExpectedEntryCountTest.messageIsDeliveredAfterTheCreatorHasLeft` | Same | Yes |
| GR25, GR12, GR69 | None | Each needs a peer of 0.3.0 | Yes |
| GR102 | `TeamMigrationTest.teamThatWasRemovedBeforeTheUpgrade…` | Same, and stricter | Yes |
| ST41 | `TeamMigrationTest.memberWhoseContactTheCreatorHadRemoved…` | Rewritten | **In part:** the team shows `unanswered` |
| ST46 | `ResendMigrationTest`, scenario `first-deleted-bob` | Rewritten | Yes |
| GR123 | `ResendMigrationTest`, scenario `first-deleted-list` | No list is removed in it, and no order is checked | **Not shown** for a list that 0.3.0 removed |
| ST55 | `ResendMigrationTest.resendAfterANewInvitation…` | Rewritten | Yes |
| ST45 | `ResendMigrationTest`, scenarios `cancelled` and `deleted-resend` | Rewritten | Yes |
| ST50 | `ResendMigrationTest.messageThatAnEarlierReleaseForgot…` | Rewritten | Yes |
| ST51 | `ResendMigrationTest.teamMessageThatWasDeletedWithoutItsTeam…` | Rewritten | Yes |
| PG41 | `OwnerDecisionTest.deviceThatIsDeclinedAndThenIntroduced…` | New | Yes |
| PG43 | `RestoreRepeatTest.newMembersMessageFollows…` | New | Yes, at the price of GR150 |
| PG44 | `UncertainMessageTest.messageOnAUsedInvitationNamesThatCause` | The page's text; only read | Yes |
| PG45 | `UncertainMessageTest.invitationUnderANameInUse…` | The page's text; only read | Yes |
| PG46 | `UncertainMessageTest.lastMemberOfATeam…` | The page's text; only read | **In part:** no conversation shows who joined or left |
| PG47 | `GroupInvitationTest.teamIsTheOnlyQuestionAboutItsMembers` | Written for the new rule | Yes |

**A failed attempt.** I looked for a test of GR95 through `Messenger`. Its seed 31013, a directed history and 2,500 random ones within one second all pass on 4d300bdd too, so none was added.

GR95, GR110 and GR123 have since got directed tests, and GR112, GR139, ST41 and PG46 their fixes. Their files in [bugs/](bugs/) name the tests.

## The checks that changed after f09c5adb

This is a review by a model that wrote none of these changes. "Read" means that it only read the difference.

| File | As strict as before? | How checked |
|---|---|---|
| `AlarmChecker`, `Post` | New. It skips a recipient without a name, and an author that no longer lists the recipient | Planted: no position, no acknowledgment, one for the first incarnation only, one for the wrong member, a single open alarm. All are reported |
| `ConversationRun` | **Weaker for alarms; repaired.** A missing acknowledgment got the day's delay of a restore, also without a restore. The rest is stricter: a restored creator must get all facts back | Planted: with no acknowledgments, 26 of 40 seeds took the delay, and now none does. 400 seeds of `alarms` and 1,000 of `dense` pass |
| `ConvergenceChecker.expectSurvivingEnd`, `StoredRoster` | **Weaker in one case.** After an addition that every disk has lost, it expects the earlier removal, by the product's own merge. Until its holder connects, either roster passes | Read. No test reached it, nor do its seed 51085095 and 1,000 of `dense`. `RosterWitnessTest.removalBeforeALostAddition…` now does |
| `DeliveryChecker`, `Message` | Stricter after damage. **Otherwise weaker; repaired:** a second handout needed only a new incarnation, which the node chooses. It now needs a loss of data too | Read. 1,500 seeds of `storage` pass |
| `OutboxChecker`, `Population` | **Weaker in one case** ([ST74](bugs/ST74.md)): a later send may remove a message that has expired by both its TTL and its sender's clock, also if the outbox is not full | Read. `OutboxCheckerTest` removes each condition in turn |
| `Owners` | **A narrower workload.** An owner who blocks a phone also removes its request on a second invitation ([GR180](bugs/GR180.md)) | Read. 500 seeds of `extended` pass without that step too |
| `LivenessPhase` | Stricter: it confirms fewer requests | Read |
| `FaultPhase`, `FaultyStorage`, `Simulator`, `Statistic`, `LinkEnd` | Yes. They add three kinds, and the old kinds keep their probabilities. The test of `damage` is expected to fail, so it would hide a new violation | Read. Its 4 failures in 200 seeds all have the symptoms of [ST71](bugs/ST71.md) |
| `duplicate_checks.py`, `message_checks.py` | Stricter: a mark before the first restore, and an ID that is listed twice, are violations | Read |
| `node_runner.py` | Yes; only the setup changed | Read |
| `DeliveryRegressionTest` | Yes. The expected airtime fell from 448 to 424 s; shares, tolerances and seeds are the same | Read |
| `WorkerLinkInvariantTest` | Stricter: two more secrets, and a request for the app's release | Planted: it fails for each of its 4 rules in `check-removed-rules` |
| `TimingLeakTest`, `RestoreSequenceTest`, `OfficeConvergenceTest`, `ContactCapacityTest`, `GatewayPlannerTest`, `SimulatorTest`, `RestoredCreatorRosterTest` | Stricter: expected failures now pass. The last lost one test, of a wait that no longer exists | Read |
| `SharedItemsTest`, `SimulatedDiskTest`, `EncounterSlicerTest`, `AlarmPageTest`, `UplinkTest`, `FirstWeightTest`, `StaffCommandsTest`, `PackagedLauncherTest`, `ContactDamageTest`, `ReplayOptionsTest`, `ReplayCommandTest`; the concurrent execution | Yes | Read |
| `PhoneRoundTest`, `DisclosureTest`, `OpenLeakTest`, `SaltedOfferTest`, `SaltedLookupTest` | Yes, for queries without zones and shorter offer values. The last two now allow those values to collide | Read. The first fails without private travel, as it must |
| `NetworkForecastCommandTest` | **A lighter workload:** five forecasts use only LoRa links. The assertions are the same | Read |
| `ArchitectureTest`, `WarningTest` | Their exception lists gain two classes of the app's update, and the warning that the alarm banner shows | Read |

**The planted bugs.** At 67a6c4ab, `check-planted-leaks` found all 16 leaks, and `check-planted-bugs` 40 of its 42 bugs. Two substitutions still changed their files, but no longer planted the bug:
`count-evicted-for-cache` matched a new method first, and half of `state-saved-only-by-close` matched nothing. After their repair, seeds 1 and 48 report them.
