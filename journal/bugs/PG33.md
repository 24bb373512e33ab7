# PG33: "Enroll a colleague" reports the state of another code

- **Found by:** an independent test of the page, by a model.
- **Symptom:** The screen said "Finished" for an unused code after a later code was used.
- **Cause:** The status described only the newest code.
- **Fix:** A new code comes with an ID, and `issued_codes` in the status has the state of each.
- **Cost:** One key derivation for each stored code, at most 64, in a status.
- **Test:** `ColleagueScreenTest`
