# PG36: `invite export` invites a repeated header

- **Found by:** an independent test of the CLI, by a model.
- **Symptom:** A second header row became the person "name". The guide's `send --to-file workers.csv` refused the repeated names that the export had numbered.
- **Cause:** Only empty rows were skipped, and the guide named the wrong file.
- **Fix:** A row that equals the header is skipped in every table. The guide and the refusal name the export's output. Numbering the rows again in `send` was rejected: a row that was copied by mistake would address another person.
- **Cost:** None.
- **Test:** `RepeatedRowTest`

A second independent test, by a model, found that a repeated header with a byte order mark was still invited. It is now skipped too.
