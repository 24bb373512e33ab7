# K29: a refused `message resend --all` has changed the outbox

See [LD5](LD5.md).
