# K21: a revived message is shown after its resend

See [GR6](GR6.md).
