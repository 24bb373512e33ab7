# PL60, PL61, PL69: a received alarm was silent on Android, or stopped early

**Found by.** The reviewer of the platforms, by reading Android's source against the app.

**Symptom.** With the chat hidden, an alarm made one ordinary message tone (PL60). One that did ring stopped at the next sound of any app, or when the shade opened (PL61). Nothing warned of an alarm volume of 0, Do Not Disturb, or a blocked channel (PL69).

**Cause.** The sound belonged to the notification. `NotificationAttentionHelper` lets a package alert once a second, and "New message" was posted just before. All notifications share one player, and only a loop with the ringtone usage is protected from the next.

**Fix.** `AlarmRinger` plays and vibrates from the service while any alarm is open, and the notification has a new, silent channel. `Requirement.ALARM_SOUND` warns beforehand.

| Option | Why not |
|---|---|
| Post the alarm first, and no message notification while it is open | A message that came within the second before still mutes it, and other apps still end it |
| A `MediaPlayer` with the owner's alarm clock sound | That sound can be "None", or a file that the app may not read. Android's own `Ringtone` needs two fallbacks for this |
| A generated tone in a static, looping `AudioTrack` | Chosen. It has no input that can fail, and needs no audio focus |

**Cost.** The permission `VIBRATE`, which needs no question. The owner can no longer choose the sound. Nothing has run on a phone.

**Tests.** `AppAlarmTest`. Robolectric has no 16-bit write and no loop points, so the test's shadow supplies both, and Android's own `AudioTrack` checks the states.
