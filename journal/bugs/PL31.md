# PL31: a new phone on Android 10 or 11 heard nobody for minutes

- **Found by:** a review of the platform code against Linux's and Android's sources, by a model. Nothing ran on a radio.
- **Symptom:** The first scan started before the location was permitted or on, and gave no result until the next token.
- **Cause:** Android checks both only at a scan's start, and reports no failure.
- **Fix:** Such a scan counts as stopped once the phone has both, so the transport restarts it. The permission screen and a provider change already wake the loop.
- **Cost:** Until then, each poll checks the permission.
- **Test:** `AndroidBleRadioTest.scanThatStartedWithoutTheLocationIsRestartedOnceItHasIt`
