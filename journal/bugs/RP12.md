# RP12: the importer misreads some headers, and refuses valid values

- **Found by:** independent tests of the owner's tools and of the store, by a model.
- **Symptom:** `# start end node peer` and `# columns: start end a b` were ignored, `time,tag1,tag2,i,j` took the tags, `start_ms` counted as seconds, and quoted rows with an unnamed last column lost their first. `T24:00:00Z` and a device named `Na` were refused.
- **Cause:** A comment had to name every column, the first matching name won, and any quoted first field passed for a row name. Missing values were matched in any letter case.
- **Fix:** A comment may have a label, and may call both devices by general names. One that would move several columns but leaves others open is refused. The format's own names win, and a name's unit counts. A row name must be the only quoted number.
- **Cost:** A short comment such as `# start and end times` is refused.
- **Test:** `TraceImporterTest`
