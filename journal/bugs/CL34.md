# CL34: a declined copy waits 20 h on a capped gateway link

- **Found by:** a lead of an independent test of the gateways, by a model.
- **Symptom:** A copy that the peer once could not store did not cross for most of a day.
- **Cause:** The fix of [CA16](CA16.md) withheld it for up to 32 rounds, and an idle link with a cap of 1 MB has a round every 40 minutes.
- **Fix:** It is withheld for at most an hour.
- **Cost:** A peer that keeps declining a copy gets it once an hour.
- **Test:** DeclinedCopyTest.cappedGatewayLinkRepeatsADeclinedCopyWithinHours (deleted in 2257983c)
