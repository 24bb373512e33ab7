# RP13: the importer misreads headers with unknown names, and the ONE's interfaces

- **Found by:** an independent test of the upgrade, by a model.
- **Symptom:** Under `first,last,from,to`, times became devices. `contact_duration` was taken for the end. The first `down` of one interface ended the contact of both.
- **Cause:** Unknown names went by position without a check, and the sixth field of an event was ignored.
- **Fix:** Suffixes such as `_ts` are known. A name that contradicts its position, a duration or another unit is refused. Each interface has its own state. Refusing every unknown header was rejected: `first,second,t1,t2` is right by position.
- **Cost:** A header without any word for a time or a device still goes by position.
- **Test:** `TraceImporterTest`
