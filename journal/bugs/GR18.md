# GR18: a team resend is shown twice after a short retention

See [GR6](GR6.md).
