# CL1: dials to peers that do not answer fill the encounter table

The same bug as [CA7](CA7.md).
