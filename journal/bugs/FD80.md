# FD80: `message resend --all` stops at the first refusal

See [LD5](LD5.md).
