# GR145: a kept revocation leaves later team messages unconfirmed (open)

A cost of [GR120](GR120.md).
