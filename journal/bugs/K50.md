# K50: private travel shows as a nearly empty store (open)

**Found by:** the replay's tracking attacks with `--adversary-keys every_zone`.

**Symptom:** In release 0.3.0, relays followed 36% of the phones with private travel, and 62% of the targeted ones. At 9a411a97 the figures are 34% and 66%.

**Cause:** Such a phone erases its store on leaving a zone, and is then the only one near the next relay that holds and uploads almost nothing.

**Fix:** None was adopted. A trial build let such a phone treat every resident as a peer without the zone key, except for its own envelopes. It passed the test. With private travel on 30% of the phones, delivery was 68.3%, against 83.6% without the trial and without private travel (three days of `highlands` 0.03, the app's hardware, one run each).
It ends all carrying between phones by these workers, and their uploads, which `every_zone` decrypts, would still be nearly empty. Its tracking figure was not measured.
For phones without private travel no fix exists: whoever holds two zones' keys can plant an envelope in one and find it in the other, and carrying it is the purpose.

**Cost:** None.

**Test:** `OpenLeakTest.answersHidePrivateTravelFromAResident`, which is expected to fail.
