# PL8: a command was repeated after the daemon died

The same bug as [CL17](CL17.md), found by an independent review of the platforms, by a model.
