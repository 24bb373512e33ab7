# CL51: an idle phone beside a relay spends its whole duty cycle on padding

- **Found by:** an independent test of the gateways and the radio, by a model.
- **Symptom:** At SF7 and 1%, the phone had used its hour's airtime after 45 minutes, and missed 3 of a contact's 4 visits.
- **Cause:** A link earned an upload every 5 minutes whatever its duty cycle: 44 s an hour, against a limit of 36 s.
- **Fix:** The interval grows until these uploads take a fifth of the duty cycle. It still depends only on the link's type.
- **Cost:** At SF7 and 1%, a message that is written on an open relay link waits up to 30 minutes for its upload.
  The phone now uses 18 s in its first hour, against 17 s beside an idle phone. The script still fails: the contact's visits add to that, and the fourth finds the phone above 4/5 of its limit.
- **Test:** `LongRelayLinkTest.idlePhoneAtARelayKeepsMostOfADutyCycleOfOnePercent`
- **Open:** `RadioRelayAirtimeTest` repeats the script on the simulated channel, and is expected to fail beside a relay. Its control beside an idle phone failed too, until [CA37](CA37.md) was fixed.
  That control passed by its seed: of seeds 1 to 200, 73 lose one visit in 0.4.0 and 62 in 0.5.0, and none loses two. It now allows 77, the binomial 99% quantile.
  The first 40 seeds (16 against 7) had suggested a gain that 200 do not show. A [backoff of the probes](../radio-probe-backoff.md) has since lowered the rate to 6%.
  Likewise the least served station of `RadioChannelTest` gets under 10 kB in 11 and 12 of 200 seeds at range 10, and nothing in 1 and 2 of them; at range 7 it gets under 10 kB in 2 and 1.
  So no floor holds for every seed. Over 40 seeds, the test bounds that count, the median, and the mean (20.5 and 20.1 kB at range 10; 32.9 and 32.8 kB at range 7).
