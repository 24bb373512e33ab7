# TU3: an office that was upgraded after its phones never got their reports

It has the cause and the fix of [TT10](TT10.md).
