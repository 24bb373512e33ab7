# FD111: the recipes forwarded an alarm as an ordinary text

**Found by.** The tester of other products' public reports.

**Symptom.** RapidPro and the application behind Kannel got neither the mark nor the position.

**Cause.** Both read only a sender and a text, and a template has no conditional.

**Fix.** Both recipes use the field `annotated_text`. `text` stays exact, for programs that have the other fields. Coordinates are plain decimals: through a daemon, 0.0005 was `5.0E-4`, also in `inbox --csv`.

**Cost.** An installation must change its template.

**Test.** `test_alarm_keeps_its_mark_and_position` in `tools/bridge-test`.
