# PL2: the serial library was loaded from a world-writable path

- **Found by:** an independent review of the platforms, by a model.
- **Symptom:** `run --serial` left and later loaded `/tmp/jSerialComm/2.11.4/libjSerialComm.so` with mode 777, and deleted recursively there.
- **Cause:** jSerialComm extracts to a fixed name under `java.io.tmpdir` or `user.home`, and trusts what it finds.
- **Fix:** Both properties name new directories of mode 700 while the library initializes. They are deleted afterwards.
- **Cost:** One extraction for each start.
- **Test:** `SerialLibraryTest`
