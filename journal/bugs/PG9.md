# PG9: a removed member's message shows "On its way" for good

See [K5](K5.md).
