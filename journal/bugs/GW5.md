# GW5: a search tested the same addresses again and again

**Found by.** The measurement of an office's longest calls, in stack samples of `scripts/run-benchmark office-load full-store`.

**Symptom.** With 9,000 staff, a visitor with a backlog of a few hundred reports blocked the office for up to 0.7 s.

**Cause.** A match adds its neighbours to the search, unless they are in the window's one tested range. Matches in two places of a burst moved that range back and forth, so each added addresses that matched again.
Only the search's limit ended that, at half as many tests again as it had addresses, which grows with the contacts. It also used up the tests that the rest of the burst needed.

**Fix.** Once the list of such addresses has 1,024 entries, it takes none twice.

**Cost.** A set of those addresses, until the next ranking.

**Test.** `AddressShardTest.searchThatMatchesABurstInTwoPlacesTestsFewAddressesTwice`. It first passed without the fix, because it took the matches in the order of their ranks, which keeps the range whole.
