# CL41: the jar and the packages lack the notices of bundled libraries

- **Found by:** an independent test of the packages, by a model.
- **Symptom:** No file named JTS, ICU, FastCSV, dbus-java, JLine and others.
- **Cause:** Shading kept only the first `META-INF/LICENSE` and `NOTICE`, and most libraries' jars have neither.
- **Fix:** Shading concatenates those files, `license-maven-plugin` lists the libraries, and `THIRD-PARTY-NOTICES.txt` has the MIT, BSD and Unicode notices that no jar has. Both packages install all of them, and the APK has them in `assets/licenses`.
  The plugin's `download-licenses` was not used: it needs other hosts during the build.
- **Cost:** A new library without a notice in its jar needs a manual entry. Upstream `NOTICE` files that Apache-licensed jars omit, and the notices of code inside Conscrypt's native libraries, are not included.
- **Test:** `packaging/check-relay-jar`, `ApkIT.apkContainsNoticesOfItsLibraries`
